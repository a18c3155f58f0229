package org.harbinger.cluster.replica;

import io.microraft.impl.log.RaftLog;
import org.harbinger.cluster.Group;
import org.harbinger.cluster.StateMachine;
import org.harbinger.cluster.wire.SnapshotInfo;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a replica takes a snapshot, and sees it to the disk.
 *
 * <p>In the long run the tail stays under the configured size, or an eighth of the last snapshot if that is more. During a bulk load
 * it may grow as large as that snapshot. So what a write costs in snapshots does not grow with the state. A loop holds one capture at a time, which bounds
 * the heap that captures take.
 */
final class Compaction {
    /** A tail this large refuses more entries until a snapshot has shortened it. */
    private static final long MAX_TAIL_BYTES = 4L * Group.MAX_COMMAND_BYTES;

    private static final int SNAPSHOT_BYTES_PER_LOG_BYTE = 8;
    private static final int SETTLE_TICKS = 75;
    private static final int RETRY_TICKS = 10;
    private static final int STUCK_TICKS = 50;
    private static final int KEEP_COVERED_TICKS = 15;
    private static final int KEEP_COVERED_ENTRIES = 256;

    private record Capture(SnapshotInfo place, StateMachine.Snapshot contents) {}

    private final Replica replica;
    private @Nullable Capture unwritten;
    private int writing;
    private long lastTick;
    private long releasedIndex;
    private boolean wanted;
    private boolean failing;
    private volatile int fullTicks;

    Compaction(Replica replica) {
        this.replica = replica;
        this.lastTick = replica.lane.tick();
    }

    /** Whether the tail has room. A leader stops first, so that its followers can always take what it has. */
    boolean hasRoom(boolean leading) {
        int quarters = leading ? 3 : 4;
        return replica.store.tailEntries() < replica.core.maxTailEntries / 4 * quarters
                && (!leading || replica.store.tailBytes() < MAX_TAIL_BYTES);
    }

    /** Whether the tail has long been full, for want of a snapshot that the disk does not take. Thread-safe. */
    boolean isStuck() {
        return fullTicks == STUCK_TICKS;
    }

    /** Whether the disk refused the last snapshot. */
    boolean isFailing() {
        return failing && unwritten != null;
    }

    /** Asks for a snapshot whatever the size of the tail. */
    void renew() {
        wanted = true;
    }

    void tick() {
        boolean waitsForDisk = !hasRoom(true) && (unwritten != null || replica.lane.isSnapshotting());
        fullTicks = waitsForDisk ? Math.min(fullTicks + 1, STUCK_TICKS) : 0;
        long ticksSince = replica.lane.tick() - lastTick;
        if (ticksSince >= KEEP_COVERED_TICKS) {
            releaseCovered();
        }
        if (writing > 0 || replica.lane.isSnapshotting()) {
            return;
        }
        if (unwritten != null) {
            if (ticksSince >= RETRY_TICKS) {
                write(unwritten);
            }
        } else if (isDue(ticksSince)
                && replica.driver.isAt(replica.core.state.lastApplied())
                && replica.core.state.lastApplied() > replica.core.state.log().snapshotIndex()) {
            snapshot(replica.core.state.lastApplied());
        }
    }

    private boolean isDue(long ticksSince) {
        ReplicaStore store = replica.store;
        if (wanted
                || store.tailEntries() >= replica.core.maxTailEntries / 2
                || store.tailBytes() >= MAX_TAIL_BYTES / 2) {
            return true;
        }
        long limitBytes = Math.max(
                replica.server.config().tailBytes(), store.snapshot().getSizeBytes() / SNAPSHOT_BYTES_PER_LOG_BYTE);
        if (ticksSince < SETTLE_TICKS) {
            limitBytes = Math.max(2 * limitBytes, store.snapshot().getSizeBytes());
        }
        // A server that is away for a few seconds should find the entries that it missed, and not need the whole state.
        if (store.tailBytes() >= limitBytes && replica.core.isLeader() && isAnyAway()) {
            limitBytes *= 2;
        }
        // A new snapshot would delete the one that a follower is fetching.
        return store.tailBytes() >= limitBytes && !replica.followers.isAnyFetching();
    }

    /** A voter that stays silent is dropped, and then leaves the group short of one. */
    private boolean isAnyAway() {
        return !replica.core.latest().isFull()
                || !replica.core.otherVoters().stream().allMatch(replica.followers::keepsUp);
    }

    /**
     * Call as each entry is applied. MicroRaft would take a snapshot itself at these indexes, and when that closely
     * follows another it moves the start of its log backwards, onto entries that are gone. So this one comes first.
     */
    void applied(long index) {
        if (index % replica.core.maxTailEntries == 0) {
            snapshot(index);
        }
    }

    private void snapshot(long index) {
        wanted = false;
        SnapshotInfo place = SnapshotInfo.newBuilder()
                .setIndex(index)
                .setTerm(replica.core.termAt(index))
                .setMembers(replica.core.committed().stored())
                .build();
        RaftLog log = replica.core.state.log();
        log.setSnapshot(RaftModels.snapshotEntry(place), Math.max(log.snapshotIndex(), index - KEEP_COVERED_ENTRIES));
        write(new Capture(place, replica.driver.capture()));
    }

    /** Writes in the background. Until that is done, the stored log still starts at the snapshot before. */
    private void write(Capture capture) {
        lastTick = replica.lane.tick();
        unwritten = capture;
        writing++;
        replica.lane.countSnapshot(1);
        replica.server
                .files()
                .write(replica.id(), capture.place, capture.contents)
                .whenComplete((snapshot, _) -> replica.loop().execute(() -> written(capture, snapshot)));
    }

    private void written(Capture capture, @Nullable SnapshotInfo snapshot) {
        writing--;
        replica.lane.countSnapshot(-1);
        lastTick = replica.lane.tick();
        failing = snapshot == null;
        if (snapshot == null) {
            return;
        }
        if (capture.equals(unwritten)) {
            unwritten = null;
        }
        if (replica.isClosed()) {
            replica.server.files().delete(snapshot.getFile());
        } else {
            replica.store.compact(snapshot);
        }
    }

    /** Entries outlive their snapshot briefly, for a follower that is only a little behind. */
    private void releaseCovered() {
        RaftLog log = replica.core.state.log();
        for (long index = log.snapshotIndex(); index > releasedIndex && log.containsLogEntry(index); index--) {
            if (log.getLogEntry(index).getOperation() instanceof EntryHolder command) {
                command.release();
            }
        }
        releasedIndex = log.snapshotIndex();
    }
}
