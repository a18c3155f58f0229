package org.harbinger.index.placement;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.harbinger.index.metadata.Server;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.metadata.wire.GroupEntry;

/**
 * Finds, in one version of the metadata, the groups that wait for a returning server: those that count on its vote, and those that are
 * {@linkplain Survival exposed} until a copy has moved to a server such as this one.
 */
final class AwaitedGroups {
    private final Topology topology;
    private final String self;
    private final VoterPolicy policy;
    private final Survival survival;

    /** The servers that can be given a copy. */
    private final List<String> takers;

    /** Groups share few sets of servers, even in a large cluster. */
    private final Map<List<String>, List<String>> mendersByVoters = new HashMap<>();

    AwaitedGroups(Topology topology, String self) {
        this.topology = topology;
        this.self = self;
        this.policy = new VoterPolicy(topology);
        this.survival = policy.survival();
        Set<String> full = Set.copyOf(topology.cluster().getFullServersList());
        this.takers = topology.servers().stream()
                .filter(server -> server.isAvailable() && !full.contains(server.name()))
                .map(Server::name)
                .toList();
    }

    /**
     * @param votes whether this server is known to vote in a group
     * @param kept whether it still has a replica of a group from before its absence
     */
    List<GroupEntry> find(LongPredicate votes, LongPredicate kept) {
        boolean awaitsMoves = awaitsMoves();
        return topology.groups().stream()
                .filter(group -> (!votes.test(group.getId()) && countsOnVote(group, kept.test(group.getId())))
                        || (awaitsMoves
                                && exposedSeats(group)
                                        .anyMatch(seats -> menders(seats).contains(self))))
                .toList();
    }

    /** A group that shrank while this server was away counts too, if it is to grow onto the replica that was kept here. */
    private boolean countsOnVote(GroupEntry group, boolean isKept) {
        List<String> members = group.getMembersList();
        if (!group.getCreated()) {
            return false;
        } else if (!members.contains(self)) {
            return isKept && members.size() < policy.votersOf(group);
        }
        return group.getWantedList().contains(self)
                || survival.isExposed(
                        group,
                        members,
                        members.stream().filter(member -> !member.equals(self)).toList());
    }

    /**
     * Moves can take minutes, and all servers may have returned together. So at most half of them wait for moves, which is enough to
     * keep an orchestrator from going on. Nothing moves during a forced recovery.
     */
    private boolean awaitsMoves() {
        return !topology.isRecovering()
                && topology.groups().stream()
                        .flatMap(this::exposedSeats)
                        .distinct()
                        .flatMap(seats -> menders(seats).stream())
                        .distinct()
                        .sorted()
                        .limit(topology.servers().stream()
                                        .filter(Server::isAvailable)
                                        .count()
                                / 2)
                        .anyMatch(self::equals);
    }

    /** The servers that a group is on, and those that it is moving to, if it is exposed there. */
    private Stream<List<String>> exposedSeats(GroupEntry group) {
        return Stream.<List<String>>of(group.getMembersList(), group.getWantedList())
                .filter(seats -> survival.isExposed(group, seats));
    }

    private List<String> menders(List<String> seats) {
        return mendersByVoters.computeIfAbsent(seats, _ -> survival.menders(seats, takers));
    }
}
