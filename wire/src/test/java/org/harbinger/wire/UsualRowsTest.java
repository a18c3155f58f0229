package org.harbinger.wire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.harbinger.api.Answer;
import org.harbinger.api.Attributes;
import org.harbinger.api.Field;
import org.harbinger.api.Label;
import org.harbinger.api.Projection;
import org.harbinger.api.Query;
import org.harbinger.api.Reason;
import org.harbinger.api.Rows;
import org.harbinger.api.ValueEstimate;
import org.junit.jupiter.api.Test;

/** Most rows here are usual, as in a real answer, and any number of them may not be. */
class UsualRowsTest {
    private static final long MIDNIGHT_MILLIS = 20_800 * JsonText.MILLIS_PER_DAY;

    @Property(tries = 400, seed = "21")
    void aRunOfRowsReadsLikeEachWrittenAlone(@ForAll long seed, @ForAll boolean geo) {
        SplittableRandom random = new SplittableRandom(seed);
        Rows rows = neighbours(random, 1 + random.nextInt(200), random.nextInt(3, 400));
        JsonRows writer = new JsonRows(geo, someQuery(random));
        int[] order = IntStream.range(0, rows.size()).toArray();
        Bytes together = new Bytes();
        Bytes alone = new Bytes();

        for (int next = 0; next < order.length; ) {
            next = writer.candidates(together, rows, order, next, order.length, together.size() + someBytes(random), 0);
        }
        for (int next = 0; next < order.length; ) {
            next = writer.rejected(together, rows, order, next, order.length, together.size() + someBytes(random));
        }

        IntStream.of(order).forEach(row -> writer.candidate(alone, rows, row, 0));
        IntStream.of(order).forEach(row -> writer.rejected(alone, rows, row));
        assertThat(text(together)).isEqualTo(text(alone));
    }

    @Property(tries = 600, seed = "22")
    void whatIsCompressedFromTheRowsInflatesToTheirText(@ForAll long seed) throws IOException {
        SplittableRandom random = new SplittableRandom(seed);
        Rows rows = neighbours(random, 1 + random.nextInt(1 << random.nextInt(12)), random.nextInt(3, 400));
        Format format = random.nextInt(5) == 0 ? Format.GEOJSON : Format.JSON;
        ByteArrayOutputStream plain = new ByteArrayOutputStream();

        byte[] packed = compress(format, someQuery(random), rows, someBytes(random), plain);

        assertThat(new String(new GZIPInputStream(new ByteArrayInputStream(packed)).readAllBytes(), UTF_8))
                .isEqualTo(plain.toString(UTF_8));
    }

    @Test
    void usualRowsAreCompressedToUnderAThirdBeforeTheirTextIsRead() {
        Rows rows = new Rows(0);
        SplittableRandom random = new SplittableRandom(3);
        for (int i = 0; i < 500; i++) {
            int row = rows.add(
                    ("dock-" + i).getBytes(UTF_8), Label.PREDICTED_MATCH, (float) random.nextDouble(0.9, 0.99));
            rows.setPlace(
                    row, random.nextDouble(51.41, 51.49), random.nextDouble(-0.19, -0.11), random.nextDouble(2e3));
            rows.setAgeSeconds(row, random.nextInt(900));
            rows.setReading(
                    row, random.nextInt(30), 1 + random.nextInt(999), MIDNIGHT_MILLIS + random.nextInt(900_000));
        }
        JsonRows writer = new JsonRows(false, Samples.QUERY);
        DeflateBlock block = DeflateBlock.begin();
        writer.compressInto(block);
        Bytes text = new Bytes();
        int[] order = IntStream.range(0, rows.size()).toArray();
        for (int next = 0; next < order.length; ) {
            next = writer.candidates(text, rows, order, next, order.length, Integer.MAX_VALUE, 0);
        }

        assertThat(block.done()).isEqualTo(text.size() - "},".length());
        Bytes packed = new Bytes();
        block.finish(text, true, packed);
        assertThat(packed.size()).isLessThan(text.size() / 3);
    }

    /** The tail is made twice, and is shorter the second time, since its verified rows have run out. */
    private static byte[] compress(Format format, Query query, Rows rows, int pieceBytes, ByteArrayOutputStream plain) {
        Answer answer = new Answer(rows.counts(), 1, rows, true, List.of(), null, 0);
        AnswerEncoder encoder = new AnswerEncoder(format, query, answer, 0);
        Gzip gzip = encoder.gzip();
        Bytes piece = new Bytes();
        Bytes packed = new Bytes();
        ByteArrayOutputStream all = new ByteArrayOutputStream();
        long[] nowNanos = {0};
        for (boolean more = true; more; ) {
            more = encoder.nextPiece(piece, pieceBytes);
            if (more) {
                gzip.compress(piece, false, packed);
            } else {
                encoder.appendTail(piece, () -> nowNanos[0], () -> 0, () -> {
                    gzip.compress(piece, true, packed);
                    nowNanos[0] += 6 * Samples.SECOND_NANOS;
                });
            }
            plain.write(piece.array(), 0, piece.size());
            all.write(packed.array(), 0, packed.size());
        }
        return all.toByteArray();
    }

    private static int someBytes(SplittableRandom random) {
        return 1 + random.nextInt(1 << random.nextInt(8, 21));
    }

    private static Query someQuery(SplittableRandom random) {
        int all = 2 * Field.HIGH.bit() - 1;
        int bits = switch (random.nextInt(3)) {
            case 0 -> Projection.USUAL.fieldBits();
            case 1 -> random.nextInt() & Projection.USUAL.fieldBits();
            default -> random.nextInt() & all;
        };
        Projection shown = new Projection(bits, random.nextInt(4) > 0);
        return Samples.QUERY.withProjection(random.nextInt(4) == 0 ? shown.withRejectedPlaces() : shown);
    }

    /** They drift across tenths of a degree and across midnight. Each number is odd once in {@code rarity} times. */
    private static Rows neighbours(SplittableRandom random, int size, int rarity) {
        Rows rows = new Rows(0);
        double lat = random.nextBoolean() ? -0.01 : random.nextDouble(-80, 80);
        double lon = random.nextBoolean() ? -0.01 : random.nextDouble(-170, 170);
        String prefix = random.nextInt(20) == 0 ? "\"" : "d".repeat(random.nextInt(1 << random.nextInt(7)));
        double places = Math.pow(10, random.nextInt(3, 12));
        boolean measured = random.nextInt(4) > 0;
        int readPercent = random.nextBoolean() ? 100 : random.nextInt(1 + random.nextInt(100));
        for (int i = 0; i < size; i++) {
            Label label = Label.values()[random.nextInt(rarity) == 0 ? 0 : random.nextInt(1, 4)];
            float chance = (float) odd(random, rarity, rounded(random, 1), Double.NaN, 0, 1, 9.9e-5, 1e-4, 0.99995);
            int row = rows.add((prefix + random.nextInt(2_000)).getBytes(UTF_8), label, chance);
            rows.setReason(row, Reason.values()[random.nextInt(Reason.values().length)]);
            rows.setVerifiedUntilNanos(row, 4 * Samples.SECOND_NANOS);
            rows.setAgeSeconds(row, (int) odd(random, rarity, rounded(random, 1e8), Rows.NO_AGE, 99_999_999, 1e8));
            lat += random.nextDouble(4e-4);
            lon += random.nextDouble(4e-4);
            rows.setPlace(
                    row,
                    odd(random, rarity, Math.rint(lat * places) / places, Math.rint(lat), -lat, 0),
                    odd(random, rarity, Math.rint(lon * places) / places, Math.rint(lon * 10) / 10, 180),
                    odd(random, rarity, measured ? rounded(random, 1e5) : Double.NaN, Double.NaN, 0, 99_999.995, 1e5));
            if (random.nextInt(100) < readPercent) {
                rows.setReading(
                        row,
                        odd(random, rarity, rounded(random, 1e3), -1, -0.0, 999.9999, 1e3, 0.12345, 1e300),
                        (long) odd(random, rarity, 1 + rounded(random, 1e8), 99_999_999, 1e8, 1e15),
                        MIDNIGHT_MILLIS
                                + (long) odd(random, rarity, (i - 100) * 77_777, 0, -1, 86_399_999, 86_400_000));
            }
            rows.setTexts(row, "Dock".getBytes(UTF_8), Attributes.of(Map.of("kind", "e")));
            rows.setEstimate(row, new ValueEstimate(1.5, 0, 3));
        }
        return rows;
    }

    /** A number under a power of ten, of any size and with up to four places. */
    private static double rounded(SplittableRandom random, double limit) {
        double scale = Math.pow(10, limit == 1 ? random.nextInt(2, 6) : random.nextInt(5));
        return Math.floor(random.nextDouble() * Math.pow(limit, random.nextDouble()) * scale) / scale;
    }

    private static double odd(SplittableRandom random, int rarity, double usual, double... others) {
        return random.nextInt(rarity) == 0 ? others[random.nextInt(others.length)] : usual;
    }

    private static String text(Bytes bytes) {
        return new String(bytes.array(), 0, bytes.size(), UTF_8);
    }
}
