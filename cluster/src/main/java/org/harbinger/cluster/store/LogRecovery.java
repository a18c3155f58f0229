package org.harbinger.cluster.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.harbinger.cluster.Versions;
import org.harbinger.cluster.wire.Checkpoint;
import org.harbinger.cluster.wire.Entry;
import org.harbinger.cluster.wire.EntryRun;
import org.harbinger.cluster.wire.LogBlock;
import org.harbinger.cluster.wire.LogRecord;
import org.harbinger.cluster.wire.ReplicaState;
import org.harbinger.runtime.Disk;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the shared log at a start.
 *
 * <p>Bad bytes at the very end are a torn write, which nobody was told of, and are cut off. Bad bytes with an intact
 * block or a {@link SyncMarks mark} after them are damage, as are a read error and a segment that is missing or shorter
 * than the next one says. Any group may have had a record there, so each keeps what it had up to that point and ignores
 * what follows until its next checkpoint. A replica that ends so, or whose snapshot is damaged, is marked incomplete, and
 * its peers repair it.
 */
public final class LogRecovery {
    private static final Logger LOG = LoggerFactory.getLogger(LogRecovery.class);

    /** One group's state as far as the log has been read. */
    private static final class Replay {
        ReplicaState state;
        final List<Entry> entries;
        final @Nullable Checkpoint predecessor;
        boolean broken;

        Replay(Checkpoint checkpoint) {
            state = checkpoint.getState();
            entries = new ArrayList<>(checkpoint.getEntriesList());
            predecessor = checkpoint.hasPredecessor() ? checkpoint.getPredecessor() : null;
        }

        void add(EntryRun run) {
            long kept = run.getFirstIndex() - state.getSnapshot().getIndex() - 1;
            broken = kept < 0 || kept > entries.size();
            if (!broken) {
                entries.subList((int) kept, entries.size()).clear();
                entries.addAll(run.getEntriesList());
            }
        }
    }

    private final Map<Long, Replay> replays = new TreeMap<>();
    private final List<Checkpoint> replicas = new ArrayList<>();
    private final Segments segments = new Segments();
    private final Set<String> everNamed = new HashSet<>();
    private final List<String> replaced = new ArrayList<>();
    private long lastSegment = 1;
    private byte[] lastBytes = new byte[0];
    private int lastIntactBytes;
    private int lastMarksBytes;
    private int previousSegmentBytes;
    private int highestVersion = Versions.UNKNOWN;
    private boolean damaged;

    private LogRecovery() {}

    /** Reads and checks everything, and clears away snapshot files that no record names. Blocks. */
    public static LogRecovery read(Disk disk, SnapshotFiles snapshots, boolean hasPeers) throws IOException {
        LogRecovery recovery = new LogRecovery();
        List<Long> numbers = Segments.on(disk);
        for (long segment : numbers) {
            if (segment != numbers.getFirst() && segment != recovery.lastSegment + 1) {
                recovery.noteDamage(segment - 1, 0);
            }
            FileContents contents = FileContents.read(disk, Segments.name(segment), hasPeers);
            recovery.readSegment(segment, contents, SyncMarks.read(disk, segment), segment == numbers.getLast());
        }
        for (Replay replay : recovery.replays.values()) {
            recovery.replicas.add(finish(replay, snapshots, hasPeers));
        }
        recovery.replays.clear();
        List<String> unused = new ArrayList<>(snapshots.list());
        recovery.replicas.forEach(replica -> unused.removeAll(Checkpoints.files(replica)));
        for (String file : unused) {
            if (recovery.everNamed.contains(file)) {
                recovery.replaced.add(file);
            } else {
                snapshots.clearAway(file, recovery.damaged); // At once, since it may be what fills the disk.
            }
        }
        recovery.everNamed.clear();
        return recovery;
    }

    /**
     * Clears away the snapshots that later records replace. Call it only once {@link SharedLog#RECOVERED} is durable: until
     * then a loss of power can take those records.
     */
    public void clearReplaced(SnapshotFiles snapshots) {
        replaced.forEach(file -> snapshots.clearAway(file, damaged));
    }

    /** Hands over the stored replicas, in order of group. An incomplete one must write a checkpoint before all else. */
    public List<Checkpoint> takeReplicas() {
        List<Checkpoint> taken = List.copyOf(replicas);
        replicas.clear();
        return taken;
    }

    /** The highest cluster version of any entry on the disk, even one that a snapshot has replaced. */
    public int highestVersion() {
        return highestVersion;
    }

    Segments segments() {
        return segments;
    }

    long lastSegment() {
        return lastSegment;
    }

    int lastMarksBytes() {
        return lastMarksBytes;
    }

    /** Where the last intact block of the segment before the last one ends. */
    int previousSegmentBytes() {
        return previousSegmentBytes;
    }

    /** Hands over what the last segment must hold from now on: no torn write, but a gap where there is damage. */
    byte[] takeLastSegment() {
        byte[] taken = lastBytes;
        lastBytes = new byte[0];
        return taken;
    }

    private void readSegment(long segment, FileContents contents, SyncMarks marks, boolean last) throws IOException {
        byte[] bytes = contents.bytes();
        lastSegment = segment;
        int intactBytes = 0;
        previousSegmentBytes = lastIntactBytes;
        lastMarksBytes = marks.fileBytes();
        segments.resize(segment, (long) bytes.length + marks.fileBytes());
        int offset = 0;
        while (offset < bytes.length) {
            int length = Blocks.payloadLength(bytes, offset, segment);
            if (length == Blocks.INVALID) {
                offset++;
                continue;
            }
            if (offset > intactBytes) {
                noteDamage(segment, intactBytes);
            }
            LogBlock block = LogBlock.parser().parseFrom(bytes, offset + Blocks.HEADER_BYTES, length);
            if (previousSegmentBytes > 0 && previousSegmentBytes < block.getPreviousSegmentBytes()) {
                noteDamage(segment - 1, previousSegmentBytes);
            }
            for (LogRecord record : block.getRecordsList()) {
                segments.note(segment, record);
                noteVersions(record.getRun().getEntriesList());
                noteVersions(record.getCheckpoint().getEntriesList());
                apply(record);
            }
            offset += Blocks.HEADER_BYTES + length;
            intactBytes = offset;
        }
        lastIntactBytes = intactBytes;
        boolean endIsLost = contents.unreadable()
                || marks.showLoss(intactBytes, bytes.length)
                || (!last && intactBytes < Math.max(1, bytes.length));
        if (endIsLost) {
            noteDamage(segment, intactBytes);
        }
        if (last) {
            // The gap keeps the damage known until each group has a checkpoint that says that it is incomplete.
            lastBytes = Arrays.copyOf(bytes, endIsLost ? Math.max(intactBytes + 1, marks.markedBytes()) : intactBytes);
        }
    }

    private void noteVersions(List<Entry> entries) {
        entries.forEach(entry -> highestVersion = Math.max(highestVersion, entry.getVersion()));
    }

    private void noteDamage(long segment, int offset) {
        LOG.warn(
                "{} is damaged or missing from byte {}; other replicas must make that good",
                Segments.name(segment),
                offset);
        damaged = true;
        replays.values().forEach(replay -> replay.broken = true);
    }

    private void apply(LogRecord record) {
        Replay replay = replays.get(record.getGroup());
        if (record.hasCheckpoint()) {
            replays.put(record.getGroup(), new Replay(record.getCheckpoint()));
            everNamed.addAll(Checkpoints.files(record.getCheckpoint()));
        } else if (record.hasDropped()) {
            replays.remove(record.getGroup());
        } else if (replay != null && !replay.broken) {
            if (record.hasState()) {
                // After a deleted segment, what follows may belong to a checkpoint that is gone.
                replay.broken = !record.getState().getSnapshot().equals(replay.state.getSnapshot());
                replay.state = replay.broken ? replay.state : record.getState();
            } else {
                replay.add(record.getRun());
            }
        }
    }

    private static Checkpoint finish(Replay replay, SnapshotFiles snapshots, boolean hasPeers) throws IOException {
        ReplicaState state = replay.state;
        Checkpoint.Builder contents = Checkpoint.newBuilder();
        if (hasItsSnapshot(state, snapshots, hasPeers)) {
            contents.setState(state.toBuilder().setIncomplete(state.getIncomplete() || replay.broken))
                    .addAllEntries(replay.entries);
        } else {
            contents.setState(Checkpoints.empty(state.getCharter(), state.getMemberId(), true).getState().toBuilder()
                    .setSupersededBy(state.getSupersededBy()));
        }
        if (replay.predecessor != null && hasItsSnapshot(replay.predecessor.getState(), snapshots, hasPeers)) {
            contents.setPredecessor(replay.predecessor);
        }
        return contents.build();
    }

    private static boolean hasItsSnapshot(ReplicaState state, SnapshotFiles snapshots, boolean hasPeers)
            throws IOException {
        boolean intact = false;
        try {
            intact = snapshots.isIntact(state.getSnapshot());
        } catch (IOException failure) {
            FileContents.passOver(state.getSnapshot().getFile(), failure, hasPeers);
        }
        if (!intact) {
            LOG.warn(
                    "{} is damaged or missing; other replicas must make that good",
                    state.getSnapshot().getFile());
        }
        return intact;
    }
}
