package org.harbinger.index.metadata;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import org.harbinger.index.metadata.wire.Delta;
import org.harbinger.runtime.AppendFile;
import org.harbinger.runtime.Checksum;
import org.harbinger.runtime.Disk;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A server's copy of the metadata on disk, which can always be fetched again. One file has a format byte, a CRC32C and a whole
 * {@link Delta}. A second has the changes since, each as a length, a CRC32C, the version that it follows and a delta. The
 * whole is written again once those outweigh it.
 */
final class MetadataFile {
    private static final Logger LOG = LoggerFactory.getLogger(MetadataFile.class);
    private static final String WHOLE = "map.cache";
    private static final String DRAFT = "map.cache.draft";
    private static final String CHANGES = "map.changes";
    private static final byte FORMAT = 1;
    private static final int HEADER_BYTES = 1 + Integer.BYTES;
    private static final int CHANGE_HEADER_BYTES = 2 * Integer.BYTES;

    private final Disk disk;
    private volatile long savedVersion;
    /** What may still be appended. None after a start or a failure, when the changes may end in a torn one. */
    private volatile long roomBytes;

    MetadataFile(Disk disk) {
        this.disk = disk;
    }

    /**
     * Whether the metadata was revived by a forced recovery between two versions. Every entry is then written again, and one
     * that only the earlier copy has belongs to a history that was given up.
     */
    static boolean isLeap(long version, long laterVersion) {
        return laterVersion - version > Integer.MAX_VALUE;
    }

    /** The stored metadata as far as it is intact, which may be the empty one. */
    Topology load() throws IOException {
        ByteBuffer whole = read(WHOLE);
        if (whole.remaining() < HEADER_BYTES || whole.get() != FORMAT) {
            return Topology.EMPTY;
        }
        int checksum = whole.getInt();
        byte[] body = take(whole, whole.remaining());
        if (checksum != Checksum.crc32c(body)) {
            LOG.warn("{} is damaged, so the metadata will be fetched again", WHOLE);
            return Topology.EMPTY;
        }
        Delta.Builder all = Delta.parseFrom(body).toBuilder();
        for (ByteBuffer changes = read(CHANGES); changes.remaining() >= CHANGE_HEADER_BYTES; ) {
            int length = changes.getInt();
            checksum = changes.getInt();
            body = take(changes, Math.clamp(length, 0, changes.remaining()));
            if (body.length < Long.BYTES
                    || checksum != Checksum.crc32c(body)
                    || ByteBuffer.wrap(body).getLong() != all.getVersion()) {
                break;
            }
            all.mergeFrom(body, Long.BYTES, body.length - Long.BYTES);
        }
        return Topology.EMPTY.with(all.build());
    }

    /** Brings the stored metadata up to date. It blocks while it writes, and only one call may be under way. */
    CompletableFuture<Void> save(Topology topology) {
        long roomBefore = roomBytes;
        roomBytes = 0;
        try {
            CompletableFuture<Long> roomAfter =
                    roomBefore > 0 && topology.version() >= savedVersion && !isLeap(savedVersion, topology.version())
                            ? appendChanges(topology).thenApply(sizeBytes -> roomBefore - sizeBytes)
                            : replaceWhole(topology);
            return roomAfter.thenAccept(room -> {
                savedVersion = topology.version();
                roomBytes = room;
            });
        } catch (IOException full) {
            return CompletableFuture.failedFuture(full);
        }
    }

    private CompletableFuture<Long> appendChanges(Topology topology) throws IOException {
        byte[] delta = topology.since(savedVersion).toByteArray();
        byte[] body = ByteBuffer.allocate(Long.BYTES + delta.length)
                .putLong(savedVersion)
                .put(delta)
                .array();
        try (AppendFile changes = disk.append(CHANGES)) {
            changes.write(ByteBuffer.allocate(CHANGE_HEADER_BYTES + body.length)
                    .putInt(body.length)
                    .putInt(Checksum.crc32c(body))
                    .put(body)
                    .array());
            return changes.sync().thenApply(_ -> (long) body.length);
        }
    }

    /** Changes that a crash leaves beside a newer whole do not follow its version, and so are passed over. */
    private CompletableFuture<Long> replaceWhole(Topology topology) throws IOException {
        byte[] body = topology.since(0).toByteArray();
        try (AppendFile draft = disk.append(DRAFT)) {
            draft.truncate(0);
            draft.write(ByteBuffer.allocate(HEADER_BYTES + body.length)
                    .put(FORMAT)
                    .putInt(Checksum.crc32c(body))
                    .put(body)
                    .array());
            return draft.sync()
                    .thenCompose(_ -> disk.rename(DRAFT, WHOLE))
                    .thenApply(_ -> deleteChanges() ? (long) body.length : 0);
        }
    }

    private boolean deleteChanges() {
        try {
            disk.delete(CHANGES);
            return true;
        } catch (IOException failure) {
            return false;
        }
    }

    private ByteBuffer read(String name) throws IOException {
        if (disk.list().contains(name)) {
            try (InputStream in = disk.read(name)) {
                return ByteBuffer.wrap(in.readAllBytes());
            } catch (IOException unreadable) {
                LOG.warn("{} cannot be read, so the metadata will be fetched again: {}", name, unreadable.getMessage());
            }
        }
        return ByteBuffer.allocate(0);
    }

    private static byte[] take(ByteBuffer from, int length) {
        byte[] bytes = new byte[length];
        from.get(bytes);
        return bytes;
    }
}
