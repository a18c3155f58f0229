package org.harbinger.index.metadata;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.harbinger.api.Refusal;
import org.harbinger.index.metadata.wire.ClusterEntry;
import org.harbinger.index.metadata.wire.ClusterEntryOrBuilder;
import org.harbinger.index.metadata.wire.Entry;
import org.harbinger.index.metadata.wire.Forced;
import org.harbinger.index.metadata.wire.GroupEntry;
import org.harbinger.index.metadata.wire.Outset;
import org.harbinger.index.metadata.wire.Recovery;
import org.harbinger.index.metadata.wire.Repairs;

/** How a forced recovery begins in the metadata, and how far it makes each kind of number leap. */
public final class Recoveries {
    /** Sequence numbers must stay exact in JSON. */
    public static final long MAX_SEQ = 1L << 52;

    /** More readings than a sensor's budget allows in 60 years. */
    private static final long SEQ_LEAP = 1L << 24;

    /** As far as a shard moves each sensor's own numbers at a new floor: four years of charges. */
    private static final long SEQ_STEP = 1L << 20;

    /** Just after a recovery, some sensors' numbers are a few steps ahead of a true clock. */
    private static final long MOST_SEQ_LEAD = 4 * SEQ_STEP;

    /** An epoch is at least a second, in which no sensor or shard has this many changes. */
    private static final long VERSIONS_AN_EPOCH = 1L << 20;

    private static final long GROUPS_AN_EPOCH = 1_000;

    /** A clock that says more is wrong, and would make versions inexact in JSON. */
    private static final long MAX_WALL_SECONDS = 1L << 32;

    private Recoveries() {}

    /** The versions of sensors, and a forced shard's change numbers, are above this from {@code epoch} on. */
    public static long versionFloor(long epoch) {
        return epoch * VERSIONS_AN_EPOCH;
    }

    /** Each change to a sensor gets a version above this: past all that a recovery lost, or a backed-up cluster gave out. */
    public static long versionFloorOfWrites(Topology topology) {
        return Math.max(versionFloor(topology.epoch()), restoredVersionFloor(topology.cluster()));
    }

    /** When a restore last began, or 0. Resuming a gateway loses no reading, so from cluster version 11 it does not count. */
    public static long lastRestoreMillis(ClusterEntryOrBuilder cluster) {
        Repairs repairs = cluster.getRepairs();
        return repairs.hasLoadedAtMs() ? repairs.getLoadedAtMs() : repairs.getRestoredAtMs();
    }

    /** 0 unless the backup of another cluster has been restored. */
    public static long restoredVersionFloor(ClusterEntryOrBuilder cluster) {
        return versionFloor(cluster.getRepairs().getRestoredEpoch());
    }

    /**
     * Makes versions leap past those of another cluster, whose backup has {@code highestVersion}, unless they have already. A cluster
     * that {@code takesOver} always leaps, since the one that it follows may have leapt after it did.
     */
    public static void leapPastVersion(
            ClusterEntry.Builder cluster, long highestVersion, boolean takesOver, long wallMillis) {
        long floor = restoredVersionFloor(cluster);
        if (takesOver || highestVersion > floor) {
            cluster.getRepairsBuilder()
                    .setRestoredEpoch(epochAfter(epochOf(Math.max(highestVersion, floor)), wallMillis));
        }
    }

    private static long epochAfter(long epoch, long wallMillis) {
        return Math.max(epoch + 1, Math.min(wallMillis / 1_000, MAX_WALL_SECONDS));
    }

    /** The epoch in which a sensor got {@code version}. */
    public static long epochOf(long version) {
        return version / VERSIONS_AN_EPOCH;
    }

    /** The first id of the groups that are added in {@code epoch}. */
    public static long groupFloor(long epoch) {
        return epoch * GROUPS_AN_EPOCH;
    }

    /**
     * Whether a replica may be deleted: the metadata has given its group up, or has forgotten it. A recovery may yet find that
     * it holds a range, so none is while one runs.
     */
    public static boolean isAbandoned(long group, Topology topology) {
        return topology.group(group) == null
                && !topology.isRecovering()
                && (topology.hasKnownGroup(group) || group < groupFloor(topology.epoch()));
    }

    /** Whether the last recovery has forced a group, or put it in the place of one. */
    public static boolean isForced(long group, Topology topology) {
        Recovery recovery = topology.cluster().getRepairs().getRecovery();
        return group >= groupFloor(recovery.getEpoch())
                || recovery.getGroupsList().stream().anyMatch(forced -> forced.getGroup() == group);
    }

    /**
     * A floor above any number that can have followed {@code highestSeq}.
     *
     * <p>Two clusters that restore one backup share nothing but the time. So a floor is the time in microseconds, which pass
     * faster than readings are taken, and no cluster may let its numbers run ahead of that. If they are far ahead all the same, a
     * clock has been wrong, and only a long leap is safe.
     */
    public static long seqFloorAbove(long highestSeq, long wallMillis) {
        return highestSeq > seqAt(wallMillis) + MOST_SEQ_LEAD
                ? highestSeq + SEQ_LEAP
                : seqFloorAfter(highestSeq, wallMillis);
    }

    /** The floor that follows {@code seqFloor} where no numbers were lost. Wait for {@link #nanosUntilNextFloor} first. */
    public static long seqFloorAfter(long seqFloor, long wallMillis) {
        return Math.max(seqFloor + SEQ_STEP, seqAt(wallMillis));
    }

    /** How long to wait, so that the next floor gains nothing on the clock. It is at most 1.05 s. */
    public static long nanosUntilNextFloor(long seqFloor, long wallMillis) {
        return TimeUnit.MICROSECONDS.toNanos(Math.clamp(seqFloor + SEQ_STEP - seqAt(wallMillis), 0, SEQ_STEP));
    }

    private static long seqAt(long wallMillis) {
        return Math.min(MAX_SEQ, wallMillis * 1_000);
    }

    /** A cluster without an id is from 0.1.0, whose directory and shards may disagree until its first recovery. */
    public static boolean mayDisagreeAnywhere(ClusterEntry cluster) {
        return cluster.getId() == 0 && cluster.getEpoch() == 0;
    }

    /** No earlier than the start of the recovery of {@code epoch}, which is at least the second in which that began. */
    public static long startMillis(long epoch) {
        return 1_000 * (epoch + 1);
    }

    /** The entries that begin a run in a new epoch, and close the {@code stuck} groups. It takes over from any run that is unfinished. */
    public static List<Entry> outset(Topology seen, Outset outset, List<GroupEntry> stuck) {
        ClusterEntry.Builder cluster = cluster(seen, outset);
        new ClosedParts(seen).widen(cluster, stuck);
        return entries(seen, outset, cluster);
    }

    /** As {@link #outset}, for the entry that revives the metadata itself. Logs hold its input, so it must never change. */
    static List<Entry> outsetOfMetadata(Topology seen, Outset outset) {
        ClusterEntry.Builder cluster = cluster(seen, outset);
        cluster.getRepairsBuilder().getRecoveryBuilder().clearScope();
        // The lost servers have been stopped for longer than this leap stands for, so it does not pass a true clock.
        cluster.setSeqFloor(Math.max(cluster.getSeqFloor() + SEQ_LEAP, seqAt(outset.getWallMs())));
        note(
                cluster,
                Forced.newBuilder()
                        .setGroup(Topology.METADATA_GROUP)
                        .setHolds("map")
                        .build());
        if (!outset.getHistory().isEmpty()) {
            cluster.setHistory(Forks.complete(outset.getHistory(), seen, cluster.getEpoch()));
        }
        if (outset.getReplacesToken()) {
            cluster.getRepairsBuilder().getRecoveryBuilder().setTokenDue(true);
        }
        return entries(seen, outset, cluster);
    }

    /** Enters a group as forced, or adds to what is known of it. */
    public static void note(ClusterEntry.Builder cluster, Forced news) {
        Recovery.Builder recovery = cluster.getRepairsBuilder().getRecoveryBuilder();
        recovery.getGroupsBuilderList().stream()
                .filter(known -> known.getGroup() == news.getGroup())
                .findFirst()
                .orElseGet(recovery::addGroupsBuilder)
                .mergeFrom(news);
    }

    /** The cluster's entry, to be changed by the run of {@code epoch}, unless another run has taken over. */
    public static ClusterEntry.Builder heldBy(long epoch, Topology seen) {
        if (seen.epoch() != epoch) {
            throw overtaken();
        }
        return seen.cluster().toBuilder();
    }

    public static Refusal overtaken() {
        return new Refusal(Refusal.Code.CONFLICT, "a later run of the recovery has taken over; see status");
    }

    private static ClusterEntry.Builder cluster(Topology seen, Outset outset) {
        long epoch = epochAfter(epochOf(versionFloorOfWrites(seen)), outset.getWallMs());
        ClusterEntry.Builder cluster =
                seen.cluster().toBuilder().setEpoch(epoch).setRecovering(true);
        StatedGeneration.noteRecovery(cluster);
        outset.getLostServersList().forEach(name -> cluster.putWrittenOff(name, epoch));
        if (!seen.isRecovering()) {
            Repairs.Builder repairs = cluster.getRepairsBuilder();
            repairs.setEarlier(repairs.getRecovery())
                    .setRecovery(Recovery.newBuilder().setEpoch(epoch));
        }
        return cluster;
    }

    private static List<Entry> entries(Topology seen, Outset outset, ClusterEntry.Builder cluster) {
        List<Entry> entries = new ArrayList<>(List.of(Entries.of(cluster)));
        seen.servers().stream()
                .filter(server -> outset.getLostServersList().contains(server.name()))
                .forEach(server -> entries.add(Entries.of(server.withDown(true))));
        return entries;
    }
}
