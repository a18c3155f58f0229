package org.harbinger.cluster.store;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.harbinger.cluster.wire.Checkpoint;
import org.harbinger.cluster.wire.Entry;
import org.harbinger.cluster.wire.EntryRun;
import org.harbinger.cluster.wire.LogBlock;
import org.harbinger.cluster.wire.LogRecord;
import org.harbinger.cluster.wire.ReplicaState;
import org.harbinger.runtime.Disk;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the shared log at a start.
 *
 * <p>Bad bytes at the very end are a torn write, which nobody was told of, and are cut off. Bad bytes with an intact
 * block after them are damage. Any group may have had a record there, so each keeps what it had up to that point and
 * ignores what follows until its next checkpoint. A replica that ends so, or whose snapshot is damaged, is marked
 * incomplete, and its peers repair it.
 */
public final class LogRecovery {
    private static final Logger LOG = LoggerFactory.getLogger(LogRecovery.class);

    /** One group's state as far as the log has been read. */
    private static final class Replay {
        ReplicaState state;
        final List<Entry> entries;
        boolean broken;

        Replay(Checkpoint checkpoint) {
            state = checkpoint.getState();
            entries = new ArrayList<>(checkpoint.getEntriesList());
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
    private long lastSegment = 1;
    private int intactBytes;
    private boolean damaged;

    private LogRecovery() {}

    /** Reads and checks everything, and clears away snapshot files that no replica uses. Blocks. */
    public static LogRecovery read(Disk disk, SnapshotFiles snapshots) throws IOException {
        LogRecovery recovery = new LogRecovery();
        List<Long> numbers = Segments.on(disk);
        for (long segment : numbers) {
            try (InputStream in = disk.read(Segments.name(segment))) {
                recovery.readSegment(segment, in.readAllBytes(), segment == numbers.getLast());
            }
        }
        for (Replay replay : recovery.replays.values()) {
            recovery.replicas.add(finish(replay, snapshots));
        }
        recovery.replays.clear();
        snapshots.keepOnly(
                recovery.replicas.stream()
                        .map(replica -> replica.getState().getSnapshot().getFile())
                        .toList(),
                recovery.damaged);
        return recovery;
    }

    /** Hands over the stored replicas, in order of group. An incomplete one must write a checkpoint before all else. */
    public List<Checkpoint> takeReplicas() {
        List<Checkpoint> taken = List.copyOf(replicas);
        replicas.clear();
        return taken;
    }

    Segments segments() {
        return segments;
    }

    long lastSegment() {
        return lastSegment;
    }

    /** Where the last segment's last intact block ends. */
    int intactBytes() {
        return intactBytes;
    }

    private void readSegment(long segment, byte[] bytes, boolean last) throws IOException {
        lastSegment = segment;
        intactBytes = 0;
        segments.resize(segment, bytes.length);
        int offset = 0;
        while (offset < bytes.length) {
            int length = Blocks.payloadLength(bytes, offset, segment);
            if (length == Blocks.INVALID) {
                offset++;
                continue;
            }
            if (offset > intactBytes) {
                noteDamage(segment);
            }
            LogBlock block = LogBlock.parser().parseFrom(bytes, offset + Blocks.HEADER_BYTES, length);
            for (LogRecord record : block.getRecordsList()) {
                segments.note(segment, record);
                apply(record);
            }
            offset += Blocks.HEADER_BYTES + length;
            intactBytes = offset;
        }
        if (!last && intactBytes < bytes.length) {
            noteDamage(segment);
        }
    }

    private void noteDamage(long segment) {
        LOG.warn("{} is damaged at byte {}; peers will repair what was lost", Segments.name(segment), intactBytes);
        damaged = true;
        replays.values().forEach(replay -> replay.broken = true);
    }

    private void apply(LogRecord record) {
        Replay replay = replays.get(record.getGroup());
        if (record.hasCheckpoint()) {
            replays.put(record.getGroup(), new Replay(record.getCheckpoint()));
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

    private static Checkpoint finish(Replay replay, SnapshotFiles snapshots) throws IOException {
        ReplicaState state = replay.state;
        if (!snapshots.isIntact(state.getSnapshot())) {
            LOG.warn(
                    "{} is damaged or missing; peers will replace it",
                    state.getSnapshot().getFile());
            return Checkpoints.empty(state.getCharter(), state.getMemberId(), true);
        }
        return Checkpoint.newBuilder()
                .setState(state.toBuilder().setIncomplete(state.getIncomplete() || replay.broken))
                .addAllEntries(replay.entries)
                .build();
    }
}
