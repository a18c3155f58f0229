package org.harbinger.index.placement;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.harbinger.cluster.Group;
import org.harbinger.cluster.Replicas;
import org.harbinger.index.metadata.Entries;
import org.harbinger.index.metadata.Recoveries;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.metadata.wire.Entry;
import org.harbinger.index.metadata.wire.GroupEntry;
import org.harbinger.index.metadata.wire.MergeEntry;
import org.harbinger.index.shard.ShardMachine;

/**
 * A server that missed a merge has the donor's sensors only in its replica of the donor, which the metadata has deleted. It keeps that
 * replica until its lower shard has caught up. If a forced recovery must go on from that lower shard, it brings the donor back.
 */
public final class MissedMerges {
    private MissedMerges() {}

    /** Whether this server's replica of a deleted group is a donor whose sensors its other replicas still lack. */
    static boolean isNeeded(long group, Topology metadata, Replicas replicas) {
        return metadata.mergedDonors().stream()
                .filter(donor -> donor.getId() == group)
                .anyMatch(donor -> isMissed(donor.getShard().getMerge(), metadata, replicas));
    }

    private static boolean isMissed(MergeEntry merge, Topology metadata, Replicas replicas) {
        Group lower = replicas.local(merge.getInto());
        if (lower == null || !(lower.machine() instanceof ShardMachine shard)) {
            return false;
        }
        // The lower shard may since have been a donor itself, or have gone with its kind.
        return shard.info().getAbsorbedVersion() < merge.getVersion()
                && (metadata.group(lower.id()) != null || isNeeded(lower.id(), metadata, replicas));
    }

    /**
     * The entry that brings back the last donor which began at {@code fromCell}, on the servers that still have it.
     *
     * @param holders gives the servers that answer, and have a replica of a group
     */
    public static Optional<GroupEntry> donorAt(
            String kind, long fromCell, Topology metadata, Function<GroupEntry, List<String>> holders) {
        return metadata.mergedDonors().stream()
                .filter(donor -> donor.getShard().getKind().equals(kind)
                        && donor.getShard().getFromCell() == fromCell
                        && !holders.apply(donor).isEmpty())
                .max(Comparator.comparingLong(
                        donor -> donor.getShard().getMerge().getVersion()))
                .map(donor -> donor.toBuilder()
                        .setShard(donor.getShard().toBuilder().clearMerge())
                        .clearMembers()
                        .addAllMembers(holders.apply(donor))
                        .clearWanted()
                        .addAllWanted(holders.apply(donor))
                        .build());
    }

    /** For the end of a recovery. A forced shard will never catch up with an earlier merge, so no server need wait for that. */
    public static List<Entry> settled(Topology metadata) {
        return metadata.mergedDonors().stream()
                .filter(donor -> Recoveries.isForced(donor.getShard().getMerge().getInto(), metadata))
                .map(donor -> Entries.deleted(Entries.of(
                        donor.toBuilder().setShard(donor.getShard().toBuilder().clearMerge()))))
                .toList();
    }
}
