package org.harbinger.cluster.store;

import java.io.IOException;
import org.harbinger.cluster.wire.SyncMark;
import org.harbinger.runtime.Disk;

/**
 * What a file beside a segment says of how much of the segment was durable. The log alone cannot tell a last block that
 * was torn from one that was acknowledged and then damaged (Alagappan et al., "Protocol-Aware Recovery for
 * Consensus-Based Storage", FAST 2018). It is a file of its own so that one bad sector cannot take both the block and its
 * mark.
 *
 * @param markedBytes the length in the last intact mark, or 0
 * @param endsBadly whether anything follows that mark, so that a later one may be lost
 * @param fileBytes the length of the file of marks
 */
record SyncMarks(int markedBytes, boolean endsBadly, int fileBytes) {
    static SyncMarks read(Disk disk, long segment) throws IOException {
        FileContents contents = FileContents.read(disk, Segments.marksName(segment), true);
        byte[] bytes = contents.bytes();
        for (int offset = bytes.length - Blocks.HEADER_BYTES; offset >= 0; offset--) {
            int length = Blocks.payloadLength(bytes, offset, segment);
            if (length != Blocks.INVALID) {
                int start = offset + Blocks.HEADER_BYTES;
                return new SyncMarks(
                        Math.toIntExact(SyncMark.parser()
                                .parseFrom(bytes, start, length)
                                .getSizeBytes()),
                        contents.unreadable() || start + length < bytes.length,
                        bytes.length);
            }
        }
        return new SyncMarks(0, contents.unreadable() || bytes.length > 0, bytes.length);
    }

    /**
     * Whether a segment has lost something that was durable. A block and a mark are never under way together, so a crash
     * tears only one of the two files.
     */
    boolean showLoss(int intactBytes, int segmentBytes) {
        return intactBytes < markedBytes || (endsBadly && intactBytes < segmentBytes);
    }
}
