package org.harbinger.runtime;

import java.util.zip.CRC32C;

/** The checksum of frames, cursors and small files. */
public final class Checksum {
    private Checksum() {}

    public static int crc32c(byte[] bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes);
        return (int) crc.getValue();
    }
}
