package org.harbinger.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static org.harbinger.wire.Samples.QUERY;
import static org.harbinger.wire.Samples.SECOND_NANOS;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.PrimitiveIterator;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.zip.GZIPInputStream;
import net.jqwik.api.Assume;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.harbinger.api.Answer;
import org.harbinger.api.Attributes;
import org.harbinger.api.Field;
import org.harbinger.api.Label;
import org.harbinger.api.Mode;
import org.harbinger.api.Projection;
import org.harbinger.api.Query;
import org.harbinger.api.Reason;
import org.harbinger.api.Rows;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

class AnswerCodecTest {
    @Property(tries = 300, seed = "11")
    void answersSurviveEachFormInPiecesOfAnySize(
            @ForAll long seed,
            @ForAll @IntRange(max = 60) int size,
            @ForAll @IntRange(min = 1, max = 3000) int pieceBytes,
            @ForAll Format format)
            throws IOException {
        Assume.that(format != Format.GEOJSON);
        Answer sent = Samples.answer(seed, size);
        Answer got = decode(format, Samples.encode(format, QUERY, sent, pieceBytes, () -> 0));

        assertThat(got).usingRecursiveComparison().ignoringFields("rows").isEqualTo(sent.sentAt(1_798_000_000_114L));
        List<String> ids = idsOf(got.rows());
        assertThat(ids).containsExactlyInAnyOrderElementsOf(idsOf(sent.rows()));
        for (int row = 0; row < size; row++) {
            if (format == Format.BINARY && sent.rows().reason(row) == Reason.ASLEEP) {
                sent.rows().setReason(row, Reason.NOT_WAITED);
            }
            assertSameRow(got.rows(), ids.indexOf(sent.rows().id(row)), sent.rows(), row);
        }
        assertThat(got.rows().size() - got.counts().verifiedMatch())
                .as("verified rows come last")
                .isEqualTo(IntStream.range(0, size)
                        .takeWhile(row -> got.rows().label(row) != Label.VERIFIED_MATCH)
                        .count());
    }

    /** A client of 0.4.0 knows seven reasons, and takes an answer with another number for damaged. */
    @ParameterizedTest
    @CsvSource({"BINARY, 8, 31", "PACKED, 36, 7"})
    void aSleeperHasAReasonThatEarlierClientsKnow(Format format, int flagsAt, int mask) throws IOException {
        Answer sent = Samples.answer(3, 1);
        sent.rows().setLabel(0, Label.UNCHECKED);
        sent.rows().setReason(0, Reason.ASLEEP);

        byte[] bytes = Samples.encode(format, QUERY, sent, 200, () -> 0);

        assertThat(bytes[flagsAt] & 3).isEqualTo(Label.UNCHECKED.ordinal());
        assertThat(bytes[flagsAt] >> 2 & mask).isEqualTo(Reason.NOT_WAITED.ordinal());
    }

    private static void assertSameRow(Rows got, int at, Rows sent, int row) {
        assertThat(got.label(at)).isEqualTo(sent.label(row));
        assertThat(got.probability(at)).isCloseTo(sent.probability(row), within(1.01e-4f));
        if (sent.label(row) != Label.REJECTED) {
            assertThat(got.lat(at)).isCloseTo(sent.lat(row), within(1e-9));
            assertThat(got.lon(at)).isCloseTo(sent.lon(row), within(1e-9));
            assertThat(got.distanceMeters(at)).isCloseTo(sent.distanceMeters(row), within(0.0101));
            assertThat(got.reading(at)).isEqualTo(sent.reading(row));
            assertThat(got.ageSeconds(at)).isEqualTo(sent.ageSeconds(row));
        }
        if (sent.label(row) == Label.UNCHECKED) {
            assertThat(got.reason(at)).isEqualTo(sent.reason(row));
        } else if (sent.label(row) == Label.VERIFIED_MATCH) {
            assertThat(got.verifiedUntilNanos(at)).isBetween(3_990_000_000L, 3_992_000_000L);
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"JSON", "BINARY", "PACKED"})
    void aPauseWhileEncodingDemotesWhatRanOutAndKeepsTheCountsRight(Format format) throws IOException {
        Answer sent = Samples.answer(3, 40);
        int lasting = IntStream.range(0, 40)
                .filter(row -> sent.rows().label(row) == Label.VERIFIED_MATCH)
                .max()
                .orElseThrow();
        sent.rows().setVerifiedUntilNanos(lasting, 9 * SECOND_NANOS);
        PrimitiveIterator.OfLong clock =
                LongStream.iterate(0, _ -> 6 * SECOND_NANOS).iterator();

        Answer got = decode(format, Samples.encode(format, QUERY, sent, 200, clock::nextLong));

        assertThat(sent.counts().verifiedMatch()).isGreaterThan(1);
        assertThat(got.counts().verifiedMatch()).isEqualTo(1);
        assertThat(got.counts()).isEqualTo(got.rows().counts());
        assertThat(got.rows().size()).isEqualTo(40);
    }

    @ParameterizedTest
    @ValueSource(ints = {200, 1 << 20})
    void aPauseWhileCompressingDemotesWhatRanOut(int pieceBytes) throws IOException {
        AnswerEncoder encoder = new AnswerEncoder(Format.JSON, QUERY, Samples.answer(3, 40), 0);
        Gzip gzip = encoder.gzip();
        Bytes piece = new Bytes();
        Bytes packed = new Bytes();
        ByteArrayOutputStream all = new ByteArrayOutputStream();
        while (encoder.nextPiece(piece, pieceBytes)) {
            gzip.compress(piece, false, packed);
            all.write(packed.array(), 0, packed.size());
        }
        long[] nowNanos = {0};

        encoder.appendTail(piece, () -> nowNanos[0], () -> 0, () -> {
            gzip.compress(piece, true, packed);
            nowNanos[0] += 6 * SECOND_NANOS;
        });

        all.write(packed.array(), 0, packed.size());
        Answer got =
                decode(Format.JSON, new GZIPInputStream(new ByteArrayInputStream(all.toByteArray())).readAllBytes());
        assertThat(got.rows().size()).isEqualTo(40);
        assertThat(got.rows().counts().verifiedMatch()).isZero();
    }

    @Property(tries = 300, seed = "12")
    void compressedPiecesInflateToWhatWentIn(@ForAll long seed, @ForAll Format format) throws IOException {
        SplittableRandom random = new SplittableRandom(seed);
        byte[] plain = Samples.encode(format, QUERY, Samples.answer(seed, 1 << random.nextInt(10)), 1 << 20, () -> 0);
        for (int i = random.nextInt(3) * random.nextInt(plain.length); i > 0; i--) {
            plain[random.nextInt(plain.length)] = (byte) (seed % 2 == 0 ? ',' : random.nextInt(1, 256));
        }
        Gzip gzip = new Gzip(format);
        Bytes piece = new Bytes();
        Bytes packed = new Bytes();
        ByteArrayOutputStream all = new ByteArrayOutputStream();
        for (int from = 0, to; from < plain.length; from = to) {
            to = Math.min(plain.length, from + random.nextInt(1, 2 << random.nextInt(17)));
            piece.resize(0);
            piece.reserve(to - from);
            piece.put(Arrays.copyOfRange(plain, from, to));
            gzip.compress(piece, to == plain.length, packed);
            all.write(packed.array(), 0, packed.size());
        }
        assertThat(new GZIPInputStream(new ByteArrayInputStream(all.toByteArray())).readAllBytes())
                .isEqualTo(plain);
    }

    @Test
    void aRowThatRunsOutIsNotPredictedPastTheQuerysOwnAge() {
        Rows rows = new Rows(1);
        rows.add(new byte[] {'a'}, Label.VERIFIED_MATCH, 0.99f);
        new Answer(rows.counts(), 0, rows, true, List.of(), null, 0).demoteExpired(QUERY.withMaxAgeSeconds(3), 1);
        assertThat(rows.label(0)).isEqualTo(Label.UNCHECKED);
    }

    @ParameterizedTest
    @EnumSource(names = {"JSON", "GEOJSON"})
    void rowsHaveOnlyTheFieldsAskedForAndAVerifiedLabelItsTime(Format format) {
        Query query = SearchUrl.parse(Url.parse(SearchUrl.of(QUERY) + "&fields=label,probability&rejected=count")
                .parameters());
        Answer sent = Samples.answer(2, 40);

        JsonNode got = Json.MAPPER.readTree(Samples.encode(format, query, sent, 300, () -> 0));

        assertThat(got.has("rejected")).isFalse();
        assertThat(got.at("/counts/rejected").intValue())
                .isEqualTo(sent.counts().rejected());
        List<JsonNode> rows =
                format == Format.JSON ? got.path("candidates").valueStream().toList() : got.findValues("properties");
        assertThat(rows).hasSize(40 - sent.counts().rejected());
        assertThat(rows.stream()
                        .map(row -> String.join(",", row.propertyNames()))
                        .distinct())
                .containsExactlyInAnyOrder("id,label,probability", "id,label,verified_for_ms,probability");
        assertThat(SearchUrl.parse(Url.parse(SearchUrl.of(query)).parameters())).isEqualTo(query);
    }

    @Test
    void theBinaryFormLeavesOutRejectedRowsWhenAsked() throws IOException {
        Query query = QUERY.withProjection(Projection.USUAL.withoutRejected());
        Answer sent = Samples.answer(2, 40);
        Answer got = decode(Format.BINARY, Samples.encode(Format.BINARY, query, sent, 300, () -> 0));
        assertThat(got.counts()).isEqualTo(sent.counts());
        assertThat(got.rows().size()).isEqualTo(40 - sent.counts().rejected());
    }

    @Test
    void aRowAboutToRunOutIsNotSentAsVerified() throws IOException {
        long justBefore = 4 * SECOND_NANOS - AnswerEncoder.MARGIN_NANOS;
        byte[] bytes = Samples.encode(Format.JSON, QUERY, Samples.answer(3, 40), 1 << 20, () -> justBefore);
        assertThat(decode(Format.JSON, bytes).rows().counts().verifiedMatch()).isZero();
    }

    @Test
    void topKeepsItsRankOrder() throws IOException {
        Query top = Query.of("bike-dock", QUERY.area(), QUERY.range(), Mode.TOP);
        Rows rows = new Rows(4);
        for (Label label :
                List.of(Label.UNCHECKED, Label.VERIFIED_MATCH, Label.PREDICTED_MATCH, Label.VERIFIED_MATCH)) {
            rows.setVerifiedUntilNanos(rows.add(new byte[] {(byte) ('a' + rows.size())}, label, 0.5f), SECOND_NANOS);
        }
        Answer sent = new Answer(rows.counts(), 0, rows, true, List.of(), null, 0);
        assertThat(idsOf(decode(Format.JSON, Samples.encode(Format.JSON, top, sent, 1, () -> 0))
                        .rows()))
                .containsExactly("a", "b", "c", "d");
    }

    @Test
    void aPrintedProbabilityStaysOnItsSideOfEveryThreshold() {
        for (int percent = 1; percent < 100; percent++) {
            float threshold = percent / 100f;
            assertThat(printed(threshold)).isEqualTo(percent / 100.0);
            assertThat(printed(threshold - 1e-6f)).isLessThan(percent / 100.0);
        }
    }

    private static double printed(float probability) {
        Rows rows = new Rows(1);
        rows.add(new byte[] {'a'}, Label.REJECTED, probability);
        return tree(Format.JSON, rows).at("/rejected/0/probability").doubleValue();
    }

    @ParameterizedTest
    @CsvSource({"-37.814, 144.963", "48.8566, 2.3522"})
    void geoJsonPutsLongitudeFirst(double lat, double lon) {
        Rows rows = new Rows(1);
        rows.setPlace(rows.add(new byte[] {'a'}, Label.PREDICTED_MATCH, 0.95f), lat, lon, 12);

        JsonNode collection = tree(Format.GEOJSON, rows);

        assertThat(collection.path("type").asString()).isEqualTo("FeatureCollection");
        assertThat(collection.at("/features/0/geometry/coordinates").toString()).isEqualTo("[" + lon + "," + lat + "]");
        assertThat(collection.at("/features/0/properties/label").asString()).isEqualTo("predicted-match");
        assertThat(tree(Format.JSON, rows).at("/candidates/0/lat").doubleValue())
                .isEqualTo(lat);
    }

    @ParameterizedTest
    @EnumSource(names = {"JSON", "PACKED", "BINARY"})
    void namesAndAttributesComeWhenAskedForAndNearbyRowsPackExactly(Format format) throws IOException {
        Rows rows = new Rows(2);
        rows.setPlace(rows.add(new byte[] {'a'}, Label.UNCHECKED, 0.5f), 51.5, -0.12, 1);
        rows.setPlace(rows.add(new byte[] {'b'}, Label.UNCHECKED, 0.9f), 51.512345, -0.130001, 2);
        rows.setReading(1, -12.34, 7, 1_798_000_000_000L);
        Attributes attributes = Attributes.of(Map.of("k\"", "\n", "🚲", "yes"));
        rows.setTexts(1, "Café \\ <b>".getBytes(StandardCharsets.UTF_8), attributes);
        Answer sent = new Answer(rows.counts(), 0, rows, true, List.of(), null, 1_798_000_100_000L);
        Query query = QUERY.withProjection(Projection.USUAL.withFields(Field.values()));

        Rows got =
                decode(format, Samples.encode(format, query, sent, 10, () -> 0)).rows();

        assertThat(List.of(got.name(0), got.name(1))).containsExactly("", rows.name(1));
        assertThat(List.of(got.attributes(0), got.attributes(1))).containsExactly(Attributes.NONE, attributes);
        assertThat(List.of(got.lat(1), got.lon(1))).containsExactly(51.512345, -0.130001);
        assertThat(got.reading(1)).isEqualTo(rows.reading(1));
        assertThat(got.probability(1)).isEqualTo(0.9f);
        assertThat(decode(format, Samples.encode(format, QUERY, sent, 10, () -> 0))
                        .rows()
                        .name(1))
                .isEmpty();
    }

    @ParameterizedTest
    @EnumSource(names = {"BINARY", "PACKED"})
    void everyChangedByteOfABinaryFormIsNoticed(Format format) {
        byte[] bytes = Samples.encode(format, QUERY, Samples.answer(5, 12), 100, () -> 0);
        for (int at = 0; at < bytes.length; at++) {
            byte[] damaged = bytes.clone();
            damaged[at] ^= 0x10;
            assertThatThrownBy(() -> decode(format, damaged)).isInstanceOf(MalformedAnswerException.class);
        }
    }

    private static JsonNode tree(Format format, Rows rows) {
        Answer answer = new Answer(rows.counts(), 0, rows, true, List.of(), null, 0);
        return Json.MAPPER.readTree(Samples.encode(format, QUERY, answer, 1 << 20, () -> 0));
    }

    private static Answer decode(Format format, byte[] bytes) throws MalformedAnswerException {
        return AnswerDecoder.decode(format, bytes, bytes.length, 0);
    }

    private static List<String> idsOf(Rows rows) {
        return IntStream.range(0, rows.size()).mapToObj(rows::id).toList();
    }
}
