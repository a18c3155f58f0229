package org.harbinger.index.metadata;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.harbinger.cluster.Replicas;
import org.harbinger.cluster.replica.Electorate;
import org.harbinger.index.metadata.wire.WatchReply;

/**
 * Decides which servers may go on as the cluster while the metadata has no leader. The <i>control seats</i> are the metadata voters.
 *
 * <p>The cluster may have gone on from its {@link MetadataHolders}, by a forced recovery or a rescue. So after a long stop, all of
 * them but one must answer. docs/internals/replication.md has the argument.
 *
 * @param newest the newest copy of the metadata on any server that answered
 * @param replies by server, from those that answered
 */
public record ControlSeats(Topology newest, Map<String, WatchReply> replies) {
    /** From this many servers on, a rescue needs the folders of two holders, so that one is left to tell of it. */
    public static final int SERVERS_THAT_SPARE_A_HOLDER = 4;

    /**
     * Why the metadata must not elect a leader yet, beyond what the restart gate asks of every group.
     *
     * @param wasAway whether this server was stopped for long enough to have been written off
     * @param isFinalized whether the cluster uses version 10. Before that, a recovery could go on from one server alone.
     */
    public Optional<String> doubt(boolean wasAway, boolean isFinalized) {
        if (newest.version() == 0) {
            return Optional.empty(); // The cluster is being created.
        }
        // The gate allows for one old disk. These majorities also catch most cases in which several were put back.
        for (List<String> servers : List.of(newest.serverNames(), newest.membersOf(Topology.METADATA_GROUP))) {
            if (!isMajority(replies.keySet(), servers)) {
                return Optional.of("no answer from " + String.join(", ", silent(servers))
                        + ", which may know of a later membership");
            }
        }
        return wasAway ? doubtOfHolders(isFinalized).or(this::doubtOfCount).or(this::doubtOfMarks) : doubtOfMarks();
    }

    /** Whether most of all servers have answered. It is quick to say no, which {@link #doubt} is not. */
    public boolean heardMost() {
        return 2 * replies.size() > newest.servers().size();
    }

    /**
     * How many of all servers must answer after a long stop: 3 of 3, 3 of 4, 4 of 5, 4 of 6. A recovery is saved by most of them, so
     * two of those answer, and at most one of the two is on an old copy of its folder.
     */
    static int answersNeeded(int servers) {
        return Math.min(servers, Math.ceilDiv(servers, 2) + 1);
    }

    /** Whether so few have answered that all may have missed a recovery. */
    public boolean mayAllHaveMissedRecovery() {
        int servers = newest.servers().size();
        return !hasSeatThatStayed()
                && !heardEveryVoter()
                && servers - silent(newest.serverNames()).size() < answersNeeded(servers);
    }

    /** The servers that answered with a whole replica of the metadata. */
    private List<String> intact() {
        return replies.keySet().stream()
                .filter(server -> replyOf(server).getMetadataVotersCount() > 0)
                .sorted()
                .toList();
    }

    /** The cluster's servers that answered from the folders that they had, unless a mark shows one to be an old copy or rescued. */
    public List<String> onOwnData() {
        List<String> intact = intact();
        long due = MarkedGeneration.of(newest).number();
        return newest.servers().stream()
                .filter(server -> replies.containsKey(server.name())
                        && (intact.contains(server.name()) || hasSameFolder(server))
                        && replyOf(server.name()).getMarkedGeneration() <= due)
                .map(Server::name)
                .toList();
    }

    private Optional<String> doubtOfMarks() {
        long due = MarkedGeneration.of(newest).number();
        return replies.keySet().stream()
                .filter(server -> replyOf(server).getMarkedGeneration() > due)
                .sorted()
                .findFirst()
                .map(
                        server -> server
                                + (replyOf(server).getMarkedGeneration() == RescueNote.GENERATION
                                        ? " has been rescued, so a new cluster may have taken this one's place"
                                        : " has been part of a later generation of the cluster, and is back on an older data folder"));
    }

    /** A seat that has been running all along would have answered a recovery, and so rules one out. */
    private boolean hasSeatThatStayed() {
        return intact().stream().anyMatch(seat -> !replyOf(seat).getWasAway());
    }

    /** Among three or more voters, two have stopped their replicas for any recovery, so the other servers could add nothing. */
    private boolean heardEveryVoter() {
        List<String> intact = intact();
        return !intact.isEmpty()
                && intact.stream()
                        .map(seat -> replyOf(seat).getMetadataVotersList())
                        .allMatch(voters -> voters.size() >= Replicas.SMALLEST_SIZE && intact.containsAll(voters));
    }

    private Optional<String> doubtOfCount() {
        return mayAllHaveMissedRecovery()
                ? Optional.of("no answer from " + String.join(", ", silent(newest.serverNames()))
                        + ", which may know of a forced recovery")
                : Optional.empty();
    }

    private Optional<String> doubtOfHolders(boolean isFinalized) {
        if (hasSeatThatStayed()) {
            return Optional.empty();
        }
        List<String> intact = intact();
        List<String> doubts = new ArrayList<>();
        for (Server server : MetadataHolders.of(newest)) {
            if (!replies.containsKey(server.name())) {
                doubts.add(server.name() + ", which does not answer");
            } else if (!intact.contains(server.name()) && mayHaveForgotten(server)) {
                doubts.add(server.name() + ", which has lost its data");
            }
        }
        return doubts.isEmpty() || (doubts.size() == 1 && isFinalized && canSpareAHolder())
                ? Optional.empty()
                : Optional.of("while its servers were stopped, a forced recovery may have gone on from "
                        + String.join(", or from ", doubts));
    }

    /**
     * Whether a recovery from one holder would show on the rest. It stops the replicas of most servers and of enough voters before
     * any takes over.
     */
    private boolean canSpareAHolder() {
        int servers = newest.servers().size();
        if (servers < SERVERS_THAT_SPARE_A_HOLDER) {
            return false;
        }
        Map<String, ByteString> outlooks = new HashMap<>();
        newest.serverNames().stream()
                .filter(server -> !replyOf(server).getOutlook().isEmpty())
                .forEach(server -> outlooks.put(server, replyOf(server).getOutlook()));
        Electorate electorate = new Electorate(outlooks, replies::containsKey);
        return electorate.hasQuorumToSpare() || 2 * (electorate.wholeReplicas().size() - 1) >= servers;
    }

    /**
     * Without a replica of the metadata, a folder that took part in a recovery shows it by its copy of the metadata, or its epoch.
     * Without that folder, only the server's {@link GenerationMark} can.
     */
    private boolean mayHaveForgotten(Server server) {
        WatchReply reply = replyOf(server.name());
        boolean markVouches = reply.getMarkedGeneration() > 0
                && reply.getMarkedGeneration() == MarkedGeneration.of(newest).number();
        return !(hasSameFolder(server) || markVouches) || reply.getEpoch() > newest.epoch();
    }

    private boolean hasSameFolder(Server server) {
        return server.folder() == 0
                ? !newest.membersOf(Topology.METADATA_GROUP).contains(server.name())
                : server.folder() == replyOf(server.name()).getServer().getFolder();
    }

    private WatchReply replyOf(String server) {
        return replies.getOrDefault(server, WatchReply.getDefaultInstance());
    }

    private List<String> silent(List<String> servers) {
        return servers.stream().filter(server -> !replies.containsKey(server)).toList();
    }

    private static boolean isMajority(Collection<String> some, List<String> all) {
        return 2 * some.size() > all.size()
                && 2 * all.stream().filter(some::contains).count() > all.size();
    }
}
