package org.harbinger.cluster.store;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * The framing of stored messages: magic number, version, length, payload checksum and header checksum, then the
 * payload. The header's checksum also covers where the block was written, so a block cannot pass for one elsewhere,
 * and one can be found again after damage by trying each offset.
 */
final class Blocks {
    static final int HEADER_BYTES = 16;
    static final int INVALID = -1;

    private static final short MAGIC = 0x4842;
    /** Raise it when the release before would misread a folder. Every earlier format is still read. */
    private static final short VERSION = 3;

    private static final int CHECKED_HEADER_BYTES = 12;

    private Blocks() {}

    static byte[] encode(MessageLite message, long fileNumber, long offset) throws IOException {
        int length = message.getSerializedSize();
        byte[] block = new byte[HEADER_BYTES + length];
        message.writeTo(CodedOutputStream.newInstance(block, HEADER_BYTES, length));
        ByteBuffer header = ByteBuffer.wrap(block);
        header.putShort(MAGIC).putShort(VERSION).putInt(length).putInt(payloadChecksum(block, 0, length));
        header.putInt(headerChecksum(block, 0, fileNumber, offset));
        return block;
    }

    /**
     * The payload length of the intact block at {@code offset} of a whole file, or {@link #INVALID}.
     *
     * @throws IOException if the block is intact but of a version that this code does not know
     */
    static int payloadLength(byte[] file, int offset, long fileNumber) throws IOException {
        ByteBuffer bytes = ByteBuffer.wrap(file);
        if (file.length - offset < HEADER_BYTES
                || bytes.getShort(offset) != MAGIC
                || bytes.getInt(offset + CHECKED_HEADER_BYTES) != headerChecksum(file, offset, fileNumber, offset)) {
            return INVALID;
        }
        requireVersion(bytes.getShort(offset + 2));
        int length = bytes.getInt(offset + 4);
        boolean intact = length >= 0
                && length <= file.length - offset - HEADER_BYTES
                && bytes.getInt(offset + 8) == payloadChecksum(file, offset, length);
        return intact ? length : INVALID;
    }

    private static void requireVersion(int version) throws IOException {
        if (version < 1 || version > VERSION) {
            throw new IOException("the data folder has format " + version + ", and this release reads only up to "
                    + VERSION + "; start the release that wrote it");
        }
    }

    private static int payloadChecksum(byte[] bytes, int blockStart, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, blockStart + HEADER_BYTES, length);
        return (int) crc.getValue();
    }

    private static int headerChecksum(byte[] bytes, int blockStart, long fileNumber, long offset) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, blockStart, CHECKED_HEADER_BYTES);
        crc.update(ByteBuffer.allocate(16).putLong(fileNumber).putLong(offset).array());
        return (int) crc.getValue();
    }
}
