package org.harbinger.index.shard;

import java.util.zip.CRC32C;

/** The checksum of cursors and audit blocks. */
public final class Checksum {
    private Checksum() {}

    public static int crc32c(byte[] bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes);
        return (int) crc.getValue();
    }
}
