package org.harbinger.cluster.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.harbinger.cluster.wire.LogRecord;
import org.harbinger.runtime.Disk;

/**
 * The files of the shared log, and which of them are still needed. A group needs the log from its last checkpoint on,
 * so every segment before the oldest checkpoint can go. For one thread at a time.
 */
final class Segments {
    private static final String PREFIX = "log-";
    private static final String MARKS_PREFIX = "synced-";
    private static final int SLACK_SEGMENTS = 4;

    /** Where a group's last checkpoint is, and how much it has written from there on. */
    private static final class Hold {
        long segment;
        long bytes;
    }

    private final Map<Long, Hold> holds = new TreeMap<>();
    private final TreeMap<Long, Long> sizes = new TreeMap<>();

    static String name(long segment) {
        return String.format(Locale.ROOT, "%s%012d", PREFIX, segment);
    }

    static String marksName(long segment) {
        return String.format(Locale.ROOT, "%s%012d", MARKS_PREFIX, segment);
    }

    /** The segments that are on a disk, or whose {@link SyncMarks} are. */
    static List<Long> on(Disk disk) throws IOException {
        return disk.list().stream()
                .filter(name -> name.matches("(" + PREFIX + "|" + MARKS_PREFIX + ")[0-9]{12}"))
                .map(name -> Long.parseLong(name.substring(name.indexOf('-') + 1)))
                .distinct()
                .sorted()
                .toList();
    }

    void resize(long segment, long sizeBytes) {
        sizes.put(segment, sizeBytes);
    }

    /** Takes note of a durable record. */
    void note(long segment, LogRecord record) {
        if (record.hasDropped()) {
            holds.remove(record.getGroup());
        } else if (record.hasCheckpoint()) {
            Hold fresh = new Hold();
            fresh.segment = segment;
            holds.put(record.getGroup(), fresh);
        }
        Hold hold = holds.get(record.getGroup());
        if (hold != null) {
            hold.bytes += record.getSerializedSize();
        }
    }

    void deleteUnneeded(Disk disk) throws IOException {
        long firstNeeded = sizes.lastKey();
        for (Hold hold : holds.values()) {
            firstNeeded = Math.min(firstNeeded, hold.segment);
        }
        while (sizes.firstKey() < firstNeeded) {
            disk.delete(marksName(sizes.firstKey()));
            disk.delete(name(sizes.firstKey()));
            sizes.pollFirstEntry();
        }
    }

    /**
     * The groups that should write a checkpoint so that old segments can go. The log may be twice as long as what is
     * live in it, and a few segments more, so that rewriting never feeds on itself.
     */
    List<Long> laggards(int segmentBytes) {
        long liveBytes = holds.values().stream().mapToLong(hold -> hold.bytes).sum();
        long roomBytes = 2 * liveBytes + (long) SLACK_SEGMENTS * segmentBytes;
        long firstAllowed = sizes.lastKey();
        for (Map.Entry<Long, Long> segment : sizes.descendingMap().entrySet()) {
            roomBytes -= segment.getValue();
            if (roomBytes >= 0) {
                firstAllowed = segment.getKey();
            }
        }
        List<Long> groups = new ArrayList<>();
        for (Map.Entry<Long, Hold> hold : holds.entrySet()) {
            if (hold.getValue().segment < firstAllowed) {
                groups.add(hold.getKey());
            }
        }
        return groups;
    }
}
