package org.harbinger.wire;

import org.harbinger.api.Answer;

/** Reads what {@link AnswerEncoder} wrote, in any form but GeoJSON. */
public final class AnswerDecoder {
    /** Each of two monotonic clocks may be 0.1% off, so a server's millisecond may be this short here. */
    private static final long SHORTEST_MILLI_NANOS = 998_000;

    private AnswerDecoder() {}

    /** Decodes an answer. {@code sentNanos} is a moment, on this process's monotonic clock, before the request left */
    public static Answer decode(Format format, byte[] bytes, int length, long sentNanos)
            throws MalformedAnswerException {
        return switch (format) {
            case BINARY -> BinarySyntax.decode(bytes, length, sentNanos);
            case PACKED -> PackedSyntax.decode(bytes, length, sentNanos);
            case JSON -> JsonAnswerReader.read(bytes, length, sentNanos);
            case GEOJSON -> throw new IllegalArgumentException("GeoJSON is for maps; ask for JSON or the binary form");
        };
    }

    static long verifiedUntilNanos(long sentNanos, int verifiedForMillis) {
        return sentNanos + verifiedForMillis * SHORTEST_MILLI_NANOS;
    }
}
