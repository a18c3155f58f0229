package org.harbinger.lab.plain;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.zip.GZIPInputStream;

/** Inflates gzip into one array, which it uses again for the next body. Not thread-safe. */
final class Unpacker {
    private static final int CHUNK_BYTES = 16 << 10;

    private byte[] bytes = new byte[CHUNK_BYTES];

    /** Returns how many of {@link #bytes} the body has filled. */
    int inflate(byte[] packed) throws IOException {
        int length = 0;
        try (InputStream in =
                new GZIPInputStream(new ByteArrayInputStream(packed), Math.clamp(packed.length, 1, CHUNK_BYTES))) {
            for (int read = 0; read >= 0; read = in.read(bytes, length, bytes.length - length)) {
                length += read;
                if (length == bytes.length) {
                    bytes = Arrays.copyOf(bytes, 2 * length);
                }
            }
        }
        return length;
    }

    byte[] bytes() {
        return bytes;
    }
}
