package org.harbinger.cluster.store;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.harbinger.cluster.wire.SyncMark;
import org.harbinger.runtime.AppendFile;
import org.harbinger.runtime.Disk;

/**
 * A file beside a segment that says how much of the segment was durable. The log alone cannot tell a last block that
 * was torn from one that was acknowledged and then damaged (Alagappan et al., "Protocol-Aware Recovery for
 * Consensus-Based Storage", FAST 2018). Peers settle that for a replicated group; this does for a lone voter. It is a
 * file of its own so that one bad sector cannot take both the block and its mark.
 */
final class SyncMarks {
    private SyncMarks() {}

    /** Call only once that much of the segment is durable. */
    static CompletableFuture<Void> write(Disk disk, long segment, long sizeBytes) throws IOException {
        try (AppendFile file = disk.append(Segments.marksName(segment))) {
            SyncMark mark = SyncMark.newBuilder().setSizeBytes(sizeBytes).build();
            file.write(Blocks.encode(mark, segment, file.size()));
            return file.sync();
        }
    }

    /** The length in the last intact mark, or 0. */
    static int read(Disk disk, long segment) throws IOException {
        byte[] bytes =
                FileContents.read(disk, Segments.marksName(segment), true).bytes();
        for (int offset = bytes.length - Blocks.HEADER_BYTES; offset >= 0; offset--) {
            int length = Blocks.payloadLength(bytes, offset, segment);
            if (length != Blocks.INVALID) {
                return Math.toIntExact(SyncMark.parser()
                        .parseFrom(bytes, offset + Blocks.HEADER_BYTES, length)
                        .getSizeBytes());
            }
        }
        return 0;
    }
}
