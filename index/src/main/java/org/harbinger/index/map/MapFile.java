package org.harbinger.index.map;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import org.harbinger.index.map.wire.Delta;
import org.harbinger.runtime.AppendFile;
import org.harbinger.runtime.Checksum;
import org.harbinger.runtime.Disk;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A server's copy of the map on disk: a format byte, a CRC32C and a whole {@link Delta}. It can always be refetched. */
final class MapFile {
    private static final Logger LOG = LoggerFactory.getLogger(MapFile.class);
    private static final String NAME = "map.cache";
    private static final String DRAFT = "map.cache.draft";
    private static final byte FORMAT = 1;
    private static final int HEADER_BYTES = 1 + Integer.BYTES;

    private MapFile() {}

    /** The stored map, or the empty one if it is missing or damaged. */
    static Topology load(Disk disk) throws IOException {
        if (!disk.list().contains(NAME)) {
            return Topology.EMPTY;
        }
        try (InputStream in = disk.read(NAME)) {
            ByteBuffer header = ByteBuffer.wrap(in.readNBytes(HEADER_BYTES));
            byte[] body = in.readAllBytes();
            if (header.remaining() == HEADER_BYTES
                    && header.get() == FORMAT
                    && header.getInt() == Checksum.crc32c(body)) {
                return Topology.EMPTY.with(Delta.parseFrom(body));
            }
            LOG.warn("{} is damaged, so the map will be fetched again", NAME);
        } catch (IOException unreadable) {
            LOG.warn("{} cannot be read, so the map will be fetched again: {}", NAME, unreadable.getMessage());
        }
        return Topology.EMPTY;
    }

    /** Replaces the stored map. It blocks while it writes, and only one call may be under way. */
    static CompletableFuture<Void> save(Disk disk, Topology topology) {
        byte[] body = topology.since(0).toByteArray();
        try (AppendFile draft = disk.append(DRAFT)) {
            draft.truncate(0);
            draft.write(ByteBuffer.allocate(HEADER_BYTES + body.length)
                    .put(FORMAT)
                    .putInt(Checksum.crc32c(body))
                    .put(body)
                    .array());
            return draft.sync().thenCompose(synced -> disk.rename(DRAFT, NAME));
        } catch (IOException full) {
            return CompletableFuture.failedFuture(full);
        }
    }
}
