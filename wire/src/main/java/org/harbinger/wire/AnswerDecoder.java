package org.harbinger.wire;

import org.harbinger.api.Answer;
import org.harbinger.api.Counts;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;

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

    /** As above, and refuses a whole answer of one page that has fewer rows than it counts: JSON has no checksum. */
    public static Answer decode(Format format, Query query, byte[] bytes, int length, long sentNanos)
            throws MalformedAnswerException {
        Answer answer = decode(format, bytes, length, sentNanos);
        Counts counts = answer.counts();
        int listed = counts.inScope() - (query.projection().listsRejected() ? 0 : counts.rejected());
        boolean onePage = query.mode() != Mode.COUNT
                && query.mode() != Mode.GROUPS
                && query.cursor() == null
                && answer.nextCursor() == null;
        if (onePage && answer.complete() && answer.rows().size() < listed) {
            throw new MalformedAnswerException(
                    "it counts " + listed + " rows, and has " + answer.rows().size());
        }
        if (query.mode() == Mode.GROUPS
                && !query.ranksGroups()
                && answer.extras().groups().stream()
                                .mapToInt(group -> group.counts().inScope())
                                .sum()
                        != counts.inScope()) {
            throw new MalformedAnswerException("its groups do not add up to its counts");
        }
        return answer;
    }

    static long verifiedUntilNanos(long sentNanos, int verifiedForMillis) {
        return sentNanos + verifiedForMillis * SHORTEST_MILLI_NANOS;
    }
}
