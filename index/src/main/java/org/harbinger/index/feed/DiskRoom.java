package org.harbinger.index.feed;

import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.List;
import org.harbinger.index.feed.wire.Chunk;
import org.harbinger.runtime.Clock;
import org.harbinger.runtime.Disk;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the feed from filling a server's disk, which would stop its writes. It gives up this server's oldest chunks first.
 *
 * <p>Whatever else fills the disk may take all the room that is freed. So the feed shrinks by at most two fifths, and again only once that room
 * has lasted for an hour.
 */
final class DiskRoom {
    private static final Logger LOG = LoggerFactory.getLogger(DiskRoom.class);

    /** So the feed leaves a fifth of the room that it could have. */
    private static final int BYTES_PER_FREE_BYTE = 4;

    /** A check is due once one part in so many of the free room is gone. */
    private static final int PARTS_OF_FREE_ROOM = 8;

    private static final int LEAST_PERCENT = 60;
    private static final long LASTING_NANOS = 3_600_000_000_000L;

    private final Clock clock;
    private final Disk disk;
    private final ChunkFiles files;
    private volatile long shedThrough;
    private long dueBelowFreeBytes = Long.MAX_VALUE;

    /** The feed keeps this much however full the disk is. */
    private long leastBytes;

    /** When the disk was last found with far less room than the feed leaves. */
    private long crampedAtNanos;

    DiskRoom(Clock clock, Disk disk, ChunkFiles files) {
        this.clock = clock;
        this.crampedAtNanos = clock.monotonicNanos();
        this.disk = disk;
        this.files = files;
    }

    /** This server keeps no chunk that ends with this stamp or before. Any thread. */
    long shedThrough() {
        return shedThrough;
    }

    /** Whether the disk has filled by so much that {@link #check} cannot wait for its usual time. It touches the disk. */
    boolean isDue() {
        return freeBytes() < dueBelowFreeBytes;
    }

    /** It touches the disk. {@code listed} has the chunks of this server's replicas, and {@code unlisted} its other files. */
    void check(List<Chunk> listed, LongSet unlisted) {
        List<Chunk> held =
                listed.stream().filter(chunk -> files.has(chunk.getId())).toList();
        long heldBytes =
                held.stream().mapToLong(Chunk::getSizeBytes).sum() + (long) unlisted.size() * FeedLog.CHUNK_BYTES;
        long freeBytes = freeBytes();
        dueBelowFreeBytes = freeBytes - freeBytes / PARTS_OF_FREE_ROOM;
        long nowNanos = clock.monotonicNanos();
        if (freeBytes < heldBytes / BYTES_PER_FREE_BYTE / 2) {
            crampedAtNanos = nowNanos;
        }
        leastBytes = Math.max(
                nowNanos - crampedAtNanos >= LASTING_NANOS ? 0 : Math.min(leastBytes, heldBytes),
                heldBytes * LEAST_PERCENT / 100);
        if (heldBytes < freeBytes) {
            if (shedThrough != 0) {
                shedThrough = 0;
                files.noteLacking();
            }
            return;
        }
        long excessBytes = heldBytes - Math.max(leastBytes, feedsShareOf(heldBytes + freeBytes));
        for (long id : unlisted.toLongArray()) {
            if (excessBytes > 0) {
                files.delete(id);
                excessBytes -= FeedLog.CHUNK_BYTES;
            }
        }
        if (excessBytes <= 0) {
            return;
        }
        if (shedThrough == 0) {
            LOG.warn(
                    "This server's disk is too small for the feed's settings, so it keeps less of the feed than they say");
        }
        for (Chunk oldest :
                held.stream().sorted(Comparator.comparingLong(Chunk::getLast)).toList()) {
            if (excessBytes > 0) {
                shedThrough = Math.max(shedThrough, oldest.getLast());
                files.delete(oldest.getId());
                excessBytes -= oldest.getSizeBytes();
            }
        }
    }

    private static long feedsShareOf(long roomBytes) {
        return roomBytes / (BYTES_PER_FREE_BYTE + 1) * BYTES_PER_FREE_BYTE;
    }

    private long freeBytes() {
        try {
            return disk.freeBytes();
        } catch (IOException unknown) {
            throw new UncheckedIOException(unknown);
        }
    }
}
