package org.harbinger.index.admin;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.harbinger.api.Refusal;
import org.harbinger.index.directory.DirectoryMachine;
import org.harbinger.index.metadata.Entries;
import org.harbinger.index.metadata.Recoveries;
import org.harbinger.index.metadata.Server;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.metadata.wire.ClusterEntry;
import org.harbinger.index.metadata.wire.Entry;
import org.harbinger.index.metadata.wire.Forced;
import org.harbinger.index.metadata.wire.GroupEntry;
import org.harbinger.index.placement.PlacementDraft;

/** The changes to the metadata by which a run of a {@link ForcedRecovery} gives up what the stuck groups may have lost. */
final class ForcedGroups {
    private ForcedGroups() {}

    /** The entries that let the groups be rebuilt from the replicas that are {@code left}. */
    static List<Entry> preparation(long epoch, Topology seen, List<GroupEntry> left, Diagnosis found) {
        List<Entry> entries = new ArrayList<>(List.of(Entries.of(Recoveries.heldBy(epoch, seen))));
        entries.addAll(endOfDrains(seen, found));
        entries.addAll(withHoldersFirst(seen, left, found));
        return entries;
    }

    /** No group gets a copy on a draining server, so drains are called off if they would leave it with one, or none. */
    private static List<Entry> endOfDrains(Topology seen, Diagnosis found) {
        List<Server> left = seen.servers().stream()
                .filter(server -> found.answers(server.name()))
                .toList();
        long staying = left.stream()
                .filter(server -> !server.draining() && found.hasRoom(server.name()))
                .count();
        return staying < 2
                ? left.stream()
                        .filter(Server::draining)
                        .map(server -> Entries.of(server.withDraining(false)))
                        .toList()
                : List.of();
    }

    /** Calls try a group's members in order, and a survivor may have left them, or have been on its way in. */
    private static List<Entry> withHoldersFirst(Topology seen, List<GroupEntry> groups, Diagnosis found) {
        return groups.stream()
                .map(group -> seen.group(group.getId()))
                .filter(Objects::nonNull)
                .map(group -> Entries.of(group.toBuilder()
                        .clearMembers()
                        .addAllMembers(Stream.concat(found.holders(group).stream(), group.getMembersList().stream())
                                .distinct()
                                .toList())))
                .toList();
    }

    /** Enters the stuck groups as forced, raises the floor of numbers, and replaces the groups that are wholly gone. */
    static List<Entry> writeOff(long epoch, Topology seen, Findings found, long civilMillis) {
        ClusterEntry.Builder cluster = Recoveries.heldBy(epoch, seen);
        for (GroupEntry group : found.stuck()) {
            GroupEntry now = seen.group(group.getId());
            if (found.isGone(group) && now != null && !now.equals(group)) {
                throw new Refusal(
                        Refusal.Code.UNAVAILABLE, title(group) + " changed while it was examined; run this again");
            }
            // A generation of 0 leaves the one that an earlier run entered.
            Recoveries.note(
                    cluster,
                    Forced.newBuilder()
                            .setGroup(group.getId())
                            .setHolds(Diagnosis.holds(group))
                            .setGeneration(
                                    Recoveries.isForced(group.getId(), seen)
                                            ? 0
                                            : found.last().generationOf(group))
                            .setGone(found.isGone(group))
                            .setIncomplete(found.last().hasNoWholeReplica(group))
                            .build());
        }
        if (!found.stuck().isEmpty()) {
            cluster.setSeqFloor(Recoveries.seqFloorAbove(cluster.getSeqFloor(), civilMillis));
        }
        PlacementDraft layout = new PlacementDraft(seen, Map.of(), found.last()::answers);
        List<Long> forced = cluster.getRepairs().getRecovery().getGroupsList().stream()
                .map(Forced::getGroup)
                .toList();
        layout.cutSplitsShort(forced);
        layout.callOffMerges(forced);
        layout.untangleRanges();
        layout.replaceLost(found.stuck().stream()
                .filter(found::isGone)
                .map(GroupEntry::getId)
                .toList());
        List<Entry> entries = new ArrayList<>(layout.changes());
        entries.add(Entries.of(cluster));
        return entries;
    }

    /** {@code survivors} is by group. */
    static List<Entry> withSurvivors(long epoch, Topology seen, Map<Long, String> survivors) {
        ClusterEntry.Builder cluster = Recoveries.heldBy(epoch, seen);
        survivors.forEach((group, server) -> Recoveries.note(
                cluster, Forced.newBuilder().setGroup(group).setSurvivor(server).build()));
        return survivors.isEmpty() ? List.of() : List.of(Entries.of(cluster));
    }

    /** What shuts out earlier changes before the group serves anything. */
    static ByteString firstCommand(GroupEntry group, Topology marked) {
        if (group.getId() == Topology.METADATA_GROUP) {
            throw new Refusal(Refusal.Code.UNAVAILABLE, "the metadata has lost its leader; run this again");
        }
        return group.hasShard()
                ? RecoveryFinalizer.hold(marked, group, true).build().toByteString()
                : DirectoryMachine.fenceOfAll(marked.version());
    }

    static String title(GroupEntry group) {
        return RecoveryReport.title(group.getId(), Diagnosis.holds(group));
    }
}
