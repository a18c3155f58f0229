package org.harbinger.sim;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;

/**
 * The memory behind simulated files. A small file is in the heap. A large one is mapped from a sparse temporary file,
 * because the disks of a whole city hold several times as much as its servers' heaps. The collector frees both.
 */
final class FileBytes {
    static final int MOST_IN_HEAP = 2 << 20;

    private FileBytes() {}

    /** A buffer with room for at least {@code capacity} bytes, which starts with the first {@code size} of {@code old}. */
    static ByteBuffer resized(ByteBuffer old, int size, int capacity) {
        if (old.isDirect()) {
            return old;
        }
        return (capacity <= MOST_IN_HEAP ? ByteBuffer.allocate(capacity) : mapped()).put(0, old, 0, size);
    }

    private static ByteBuffer mapped() {
        try (FileChannel file =
                FileChannel.open(Files.createTempFile("harbinger-disk", null), READ, WRITE, DELETE_ON_CLOSE)) {
            return file.map(FileChannel.MapMode.READ_WRITE, 0, Integer.MAX_VALUE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Reads the first {@code size} bytes. */
    static InputStream stream(ByteBuffer bytes, int size) {
        ByteBuffer left = bytes.slice(0, size);
        return new InputStream() {
            @Override
            public int read() {
                return left.hasRemaining() ? Byte.toUnsignedInt(left.get()) : -1;
            }

            @Override
            public int read(byte[] into, int offset, int length) {
                if (!left.hasRemaining()) {
                    return -1;
                }
                int count = Math.min(length, left.remaining());
                left.get(into, offset, count);
                return count;
            }

            @Override
            public int available() {
                return left.remaining();
            }
        };
    }
}
