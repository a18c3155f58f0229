package org.harbinger.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import org.harbinger.api.Answer;
import org.harbinger.api.Attributes;
import org.harbinger.api.Counts;
import org.harbinger.api.Extras;
import org.harbinger.api.Field;
import org.harbinger.api.Label;
import org.harbinger.api.Mode;
import org.harbinger.api.Names;
import org.harbinger.api.Projection;
import org.harbinger.api.Query;
import org.harbinger.api.Reason;
import org.harbinger.api.Rows;
import org.harbinger.api.SensorGroup;
import org.harbinger.api.ValueEstimate;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Draws forms, formats and the worst texts and numbers. The arrays that a reply takes stay within its charge. */
@Tag("fast")
class PieceSizesTest {
    private static final int PIECE_BYTES = 96 << 10;
    private static final int SUMMARY_BYTES = 1 << 10;
    private static final String[] LETTERS = {"a", "\n", "\u0001", "\"", "é", "語", "🚲"};
    private static final double LONGEST_NUMBER = -Double.MIN_NORMAL;

    static IntStream seeds() {
        return IntStream.range(0, 300);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void noPieceOutgrowsItsCharge(int seed) throws IOException {
        SplittableRandom random = new SplittableRandom(seed);
        Format format = Format.values()[random.nextInt(Format.values().length)];
        Mode mode = List.of(Mode.RELIABLE, Mode.TOP, Mode.GROUPS).get(random.nextInt(3));
        boolean compressed = random.nextBoolean();
        Query query = queryOf(
                mode,
                Projection.USUAL.withFields(List.of(Field.values()).stream()
                        .filter(_ -> random.nextBoolean())
                        .toArray(Field[]::new)));
        Answer answer = answer(random, query, 1 << random.nextInt(12), random.nextInt(3) * 0.5);

        AnswerEncoder encoder = new AnswerEncoder(format, query, answer, 0);
        Gzip gzip = compressed ? encoder.gzip() : null;
        long mostBytes = encoder.mostPieceBytes(PIECE_BYTES);
        PieceBuffers shared = new PieceBuffers(new Bytes(), new Bytes());
        ByteArrayOutputStream sent = new ByteArrayOutputStream();
        PieceBuffers used = shared;
        for (boolean last = false; !last; ) {
            last = !encoder.nextPiece(shared.plain(), PIECE_BYTES);
            if (last) {
                used = shared.withRoomFor(mostBytes, compressed);
                encoder.appendTail(used.plain(), () -> 0, () -> 1_798_000_000_114L);
            }
            if (gzip != null) {
                gzip.compress(used.plain(), last, used.packed());
            }
            assertThat((long) used.plain().size()).isLessThanOrEqualTo(mostBytes + SUMMARY_BYTES);
            Bytes out = compressed ? used.packed() : used.plain();
            sent.write(out.array(), 0, out.size());
        }

        assertThat(shared.plain().array().length + shared.packed().array().length)
                .isLessThan(3 << 20);
        if (!used.equals(shared)) {
            assertThat((long) used.plain().array().length
                            + (compressed ? used.packed().array().length : 0))
                    .isLessThanOrEqualTo(PieceBuffers.chargeFor(mostBytes, compressed));
        }
        byte[] text = compressed
                ? new GZIPInputStream(new ByteArrayInputStream(sent.toByteArray())).readAllBytes()
                : sent.toByteArray();
        if (format == Format.JSON || format == Format.GEOJSON) {
            assertThat(text).isEqualTo(Samples.encode(format, query, answer, Integer.MAX_VALUE, () -> 0));
        }
    }

    @Test
    void groupsWithNothingThatExpiresGoInPiecesOfTheUsualSize() {
        Query query = queryOf(Mode.GROUPS, Projection.USUAL.withFields(Field.NAME, Field.ATTRIBUTES));
        Answer answer = answer(new SplittableRandom(1), query, 2_000, 0);

        assertThat(new AnswerEncoder(Format.JSON, query, answer, 0).mostPieceBytes(PIECE_BYTES))
                .isLessThan(2 * PIECE_BYTES);
    }

    private static Query queryOf(Mode mode, Projection shown) {
        Query query = Samples.QUERY.withMode(mode).withProjection(shown);
        return mode == Mode.GROUPS ? query.withGroupBy("k0") : query;
    }

    private static Answer answer(SplittableRandom random, Query query, int size, double verifiedShare) {
        String letter = LETTERS[random.nextInt(LETTERS.length)];
        String idStart = random.nextBoolean() ? "" : "\"".repeat(Names.MAX_ID_BYTES - 5);
        int keys = random.nextBoolean() ? 4 : Attributes.MAX_KEYS;
        Map<String, String> attributes = new HashMap<>();
        IntStream.range(0, keys)
                .forEach(key -> attributes.put("k" + key, text(letter, Attributes.MAX_BYTES / keys - 3)));
        Rows rows = new Rows(size);
        List<SensorGroup> groups = new ArrayList<>();
        for (int i = 0; i < size; i++) {
            boolean verified = random.nextDouble() < verifiedShare;
            Label label = verified ? Label.VERIFIED_MATCH : Label.UNCHECKED;
            int row = rows.add((idStart + i).getBytes(StandardCharsets.UTF_8), label, 0.1234f);
            rows.setReason(row, Reason.SHARD_UNAVAILABLE);
            rows.setPlace(row, -89.123456789, -179.123456789, 19_999_999.99);
            rows.setReading(row, LONGEST_NUMBER, Long.MAX_VALUE, 1_798_000_000_114L);
            rows.setAgeSeconds(row, Integer.MAX_VALUE - 1);
            rows.setVerifiedUntilNanos(row, 4 * Samples.SECOND_NANOS);
            rows.setTexts(
                    row,
                    text(letter, Names.MAX_TEXT_BYTES).getBytes(StandardCharsets.UTF_8),
                    Attributes.of(attributes));
            rows.setEstimate(row, new ValueEstimate(LONGEST_NUMBER, LONGEST_NUMBER, LONGEST_NUMBER));
            Counts counts = new Counts(verified ? 2_500 : 0, 2_500, 2_500, 2_500);
            groups.add(new SensorGroup(
                    attributes.get("k0"),
                    0.1234f,
                    1234.567,
                    counts,
                    LONGEST_NUMBER,
                    LONGEST_NUMBER,
                    19_999_999.99,
                    row));
        }
        Answer answer = new Answer(rows.counts(), 2.625, rows, false, List.of(), null, 0);
        return query.mode() == Mode.GROUPS ? answer.withExtras(Extras.NONE.withGroups(groups)) : answer;
    }

    private static String text(String letter, int bytes) {
        return letter.repeat(bytes / letter.getBytes(StandardCharsets.UTF_8).length);
    }
}
