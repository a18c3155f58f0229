package org.harbinger.wire;

import java.util.zip.CRC32;
import java.util.zip.Deflater;
import org.jspecify.annotations.Nullable;

/**
 * One gzip stream (RFC 1952), made of pieces that are each compressed alone. So it holds no compressor between them,
 * and its last piece can be made again with other contents.
 */
public final class Gzip {
    private static final byte[] HEADER = {0x1f, (byte) 0x8b, Deflater.DEFLATED, 0, 0, 0, 0, 0, 0, (byte) 0xff};
    private static final int CRC_POLYNOMIAL = 0xEDB88320;
    private static final ThreadLocal<Deflater> DEFLATER =
            ThreadLocal.withInitial(() -> new Deflater(Deflater.BEST_SPEED, true));

    private final Format format;
    private int sentCrc;
    private long sentBytes;

    /** What the encoder has already compressed of the present piece. */
    private @Nullable DeflateBlock begun;

    Gzip(Format format) {
        this.format = format;
    }

    /** Null unless the format is JSON. The same thread must compress this piece before it begins any other. */
    @Nullable
    DeflateBlock beginPiece() {
        begun = isJson() ? DeflateBlock.begin() : null;
        return begun;
    }

    private boolean isJson() {
        return format == Format.JSON || format == Format.GEOJSON;
    }

    /** The most that a piece of this size can become. */
    static long mostBytesFor(long plainBytes) {
        return DeflateBlock.mostBytesFor(plainBytes);
    }

    /** Replaces the contents of {@code out} with a compressed piece. Only a {@code last} one may be made again. */
    public void compress(Bytes plain, boolean last, Bytes out) {
        out.resize(0);
        if (sentBytes == 0) {
            out.put(HEADER);
        }
        if (isJson()) {
            (begun == null ? DeflateBlock.begin() : begun).finish(plain, last, out);
        } else {
            deflate(plain, last, out);
        }
        CRC32 own = new CRC32();
        own.update(plain.array(), 0, plain.size());
        int crc = shifted(sentCrc, plain.size()) ^ (int) own.getValue();
        if (last) {
            out.putInt(crc);
            out.putInt((int) (sentBytes + plain.size()));
        } else {
            begun = null;
            sentCrc = crc;
            sentBytes += plain.size();
        }
    }

    private static void deflate(Bytes plain, boolean last, Bytes out) {
        out.reserve(plain.size() + plain.size() / 8 + 128);
        Deflater deflater = DEFLATER.get();
        deflater.reset();
        deflater.setInput(plain.array(), 0, plain.size());
        if (last) {
            deflater.finish();
        }
        int room = out.array().length - out.size();
        out.resize(out.size() + deflater.deflate(out.array(), out.size(), room, Deflater.SYNC_FLUSH));
    }

    /** What a checksum adds to that of the {@code bytes} after it: itself, times x to the power of their bits. */
    private static int shifted(int crc, int bytes) {
        int result = crc;
        int power = 1 << 23;
        for (int left = bytes; left != 0 && result != 0; left >>>= 1) {
            result = (left & 1) == 0 ? result : times(result, power);
            power = times(power, power);
        }
        return result;
    }

    /** The product of two polynomials modulo the checksum's. The highest bit is the constant term. */
    private static int times(int a, int b) {
        int product = 0;
        int multiple = b;
        for (int bits = a; bits != 0; bits <<= 1) {
            product ^= multiple & (bits >> 31);
            multiple = (multiple >>> 1) ^ (CRC_POLYNOMIAL & -(multiple & 1));
        }
        return product;
    }
}
