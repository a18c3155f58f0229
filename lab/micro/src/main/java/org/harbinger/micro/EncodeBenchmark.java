package org.harbinger.micro;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.harbinger.api.Answer;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Rows;
import org.harbinger.wire.AnswerEncoder;
import org.harbinger.wire.Bytes;
import org.harbinger.wire.Format;
import org.harbinger.wire.Gzip;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.TearDown;
import org.openjdk.jmh.annotations.Warmup;

/** Encodes listings of about 1,000 rows. There are too many rows to learn their branches, and few enough to be cached. */
@State(Scope.Thread)
@BenchmarkMode(org.openjdk.jmh.annotations.Mode.AverageTime)
@OutputTimeUnit(TimeUnit.MICROSECONDS)
@Fork(1)
@Warmup(iterations = 3, time = 1)
@Measurement(iterations = 3, time = 1)
public class EncodeBenchmark {
    private static final int PIECE_BYTES = 96 << 10;

    private final Town town = new Town(1);
    private final Query query = town.nextQuery(Mode.RELIABLE);
    private final List<Answer> answers = Stream.generate(this::answer).limit(8).toList();
    private final Bytes piece = new Bytes();
    private final Bytes packed = new Bytes();
    private int next;

    private Answer answer() {
        Rows rows = town.rows(town.nextQuery(Mode.RELIABLE));
        return new Answer(rows.counts(), 1, rows, true, List.of(), null, Town.NOW_MILLIS);
    }

    @Benchmark
    public int json() {
        return encode(Format.JSON, false);
    }

    @Benchmark
    public int jsonGzip() {
        return encode(Format.JSON, true);
    }

    @Benchmark
    public int binary() {
        return encode(Format.BINARY, false);
    }

    @Benchmark
    public int packed() {
        return encode(Format.PACKED, false);
    }

    @TearDown
    public void printSizes() {
        for (Format format : Format.values()) {
            next = 0;
            int plainBytes = encode(format, false);
            next = 0;
            System.out.printf(
                    "%n%d rows as %s: %d bytes, or %d in gzip",
                    answers.getFirst().rows().size(), format, plainBytes, encode(format, true));
        }
    }

    /** Gives the bytes that would be sent. */
    private int encode(Format format, boolean compressed) {
        AnswerEncoder encoder = new AnswerEncoder(format, query, answers.get(next++ & 7), 0);
        Gzip gzip = compressed ? encoder.gzip() : null;
        int bytes = 0;
        for (boolean more = true; more; ) {
            more = encoder.nextPiece(piece, PIECE_BYTES);
            if (!more) {
                encoder.appendTail(piece, () -> 0, () -> Town.NOW_MILLIS);
            }
            if (gzip != null) {
                gzip.compress(piece, !more, packed);
            }
            bytes += (compressed ? packed : piece).size();
        }
        return bytes;
    }
}
