package org.harbinger.wire;

import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import org.harbinger.api.Answer;
import org.harbinger.api.Area;
import org.harbinger.api.Label;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Reason;
import org.harbinger.api.Rows;

/** Seeded answers, and their bytes. */
final class Samples {
    static final long SECOND_NANOS = 1_000_000_000;
    static final Query QUERY =
            Query.of("bike-dock", new Area.Circle(51.5, -0.12, 2000), Range.atLeast(5), Mode.RELIABLE);

    private static final String[] ID_PARTS = {"d", "007", "\"", "\\", "/", "é", "🚲", " ", "<b>", "x".repeat(100)};

    private Samples() {}

    /** Its verified rows last until 4 s on the clock. */
    static Answer answer(long seed, int size) {
        SplittableRandom random = new SplittableRandom(seed);
        Rows rows = new Rows(size);
        for (int i = 0; i < size; i++) {
            String id = ID_PARTS[random.nextInt(ID_PARTS.length)] + "-" + i;
            Label label = Label.values()[random.nextInt(4)];
            float probability = random.nextInt(20) == 0 ? Float.NaN : random.nextFloat();
            int row = rows.add(id.getBytes(StandardCharsets.UTF_8), label, probability);
            rows.setReason(row, Reason.values()[random.nextInt(Reason.values().length)]);
            double distanceMeters = random.nextInt(10) == 0 ? Double.NaN : random.nextDouble(5000);
            rows.setPlace(row, random.nextDouble(-90, 90), random.nextDouble(-180, 180), distanceMeters);
            if (label == Label.VERIFIED_MATCH || random.nextBoolean()) {
                double[] values = {random.nextInt(40), -0.25, random.nextInt(9999) / 100.0, random.nextGaussian(), 1e300
                };
                rows.setReading(
                        row, values[random.nextInt(5)], random.nextLong(1, 1L << 53), random.nextLong(1L << 42));
            }
            rows.setAgeSeconds(row, i % 5 == 0 ? Rows.NO_AGE : i * 1_009);
            rows.setVerifiedUntilNanos(row, 4 * SECOND_NANOS);
        }
        boolean whole = random.nextBoolean();
        List<Area.Box> missing =
                whole ? List.of() : List.of(new Area.Box(170, -1e-5, -170, 3), new Area.Box(0, 0, 1, 1));
        return new Answer(rows.counts(), 2.625, rows, whole, missing, random.nextBoolean() ? "a+b/c=" : null, 0);
    }

    static byte[] encode(Format format, Query query, Answer answer, int pieceBytes, LongSupplier clock) {
        AnswerEncoder encoder = new AnswerEncoder(format, query, answer, 0);
        ByteArrayOutputStream all = new ByteArrayOutputStream();
        Bytes piece = new Bytes();
        while (encoder.nextPiece(piece, pieceBytes)) {
            all.write(piece.array(), 0, piece.size());
        }
        encoder.appendTail(piece, clock, () -> 1_798_000_000_114L);
        all.write(piece.array(), 0, piece.size());
        return all.toByteArray();
    }

    /** A copy with a few bytes changed, dropped or repeated. */
    static byte[] mutate(byte[] original, SplittableRandom random) {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        for (byte b : original) {
            switch (random.nextInt(2 * original.length)) {
                case 0 -> out.write(random.nextInt(256));
                case 1 -> out.write("{}[]\",:%&=+-.e9".charAt(random.nextInt(15)));
                case 2 -> out.write(original, 0, random.nextInt(original.length));
                case 3 -> {}
                default -> out.write(b);
            }
        }
        return random.nextInt(8) == 0
                ? Arrays.copyOf(out.toByteArray(), random.nextInt(out.size() + 1))
                : out.toByteArray();
    }
}
