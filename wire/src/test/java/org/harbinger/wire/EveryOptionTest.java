package org.harbinger.wire;

import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.RecordComponent;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.harbinger.api.Answer;
import org.harbinger.api.Area;
import org.harbinger.api.AskedSensor;
import org.harbinger.api.Attributes;
import org.harbinger.api.Counts;
import org.harbinger.api.Extras;
import org.harbinger.api.Field;
import org.harbinger.api.Label;
import org.harbinger.api.LaterTime;
import org.harbinger.api.Mode;
import org.harbinger.api.OwnBounds;
import org.harbinger.api.Projection;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Reading;
import org.harbinger.api.Refusal;
import org.harbinger.api.Rows;
import org.harbinger.api.SensorGroup;
import org.harbinger.api.ValueEstimate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The Java client sends each option of a query or refuses it, and reads the same rows in each format. The lists come from the code. */
class EveryOptionTest {
    private static final List<AskedSensor> NO_ENDS = List.of(AskedSensor.of("a", Range.UNBOUNDED));

    /** A query is made with these. */
    private static final List<String> FIRST = List.of("kind", "range", "mode");

    private static final Map<String, UnaryOperator<Query>> OPTIONS = Map.ofEntries(
            entry("area", query -> query.withArea(new Area.Circle(1, 2, 3))),
            entry("waitMillis", query -> query.withWaitMillis(7)),
            entry("confidence", query -> query.withThresholds(0.8, query.rejectBelow())),
            entry("rejectBelow", query -> query.withThresholds(query.confidence(), 0.2)),
            entry("limit", query -> query.withLimit(3)),
            entry("cursor", query -> query.withCursor("c")),
            entry("maxAgeSeconds", query -> query.withMaxAgeSeconds(9)),
            entry("projection", query -> query.withProjection(Projection.USUAL.only(Field.LAT, Field.NAME))),
            entry("where", query -> query.withWhere(Map.of("a", "b"))),
            entry("slackMeters", query -> query.withSlackMeters(4)),
            entry("later", query -> query.withLater(LaterTime.in(Duration.ofMinutes(50)))),
            entry("whereIn", query -> query.withWhereIn(Map.of("c", List.of("d", "e")))),
            entry("makesDemand", Query::withoutDemand),
            entry("groupBy", query -> query.withGroupBy("other")),
            entry("atLeast", query -> query.withAtLeast(2)),
            entry("ownBounds", query -> query.withOwnBounds(OwnBounds.atLeast("level"))),
            entry("sensors", query -> query.withSensors(NO_ENDS)));

    @Test
    void everyOptionIsTried() {
        assertThat(Stream.concat(FIRST.stream(), OPTIONS.keySet().stream()))
                .containsExactlyInAnyOrderElementsOf(Arrays.stream(Query.class.getRecordComponents())
                        .map(RecordComponent::getName)
                        .toList());
    }

    @ParameterizedTest
    @EnumSource
    void anyTwoOptionsReachTheServerOrAreRefused(Mode mode) {
        Query plain = Query.of("k", Area.EVERYWHERE, new Range(Double.NEGATIVE_INFINITY, 5), mode);
        Query start = mode == Mode.GROUPS ? plain.withGroupBy("block") : plain;
        List<Query> taken = new ArrayList<>();
        OPTIONS.values()
                .forEach(one -> OPTIONS.values().forEach(other -> {
                    try {
                        taken.add(other.apply(one.apply(start)));
                    } catch (Refusal _) {
                        // The two do not go together.
                    }
                }));

        assertThat(taken)
                .hasSizeGreaterThan(100)
                .allSatisfy(query -> assertThat(meaningOf(received(query))).isEqualTo(meaningOf(query)));
    }

    private static Query received(Query query) {
        Parameters given = Url.parse(SearchUrl.of(query)).parameters();
        return query.sensors().isEmpty()
                ? SearchUrl.parse(given)
                : SearchUrl.parse(given, SensorsBody.parse(SearchBody.of(query), given));
    }

    /** A search by id asks the same as one of its sensor's area would. */
    private static Query meaningOf(Query query) {
        if (query.sensors().isEmpty()) {
            return query;
        }
        AskedSensor sensor = query.sensors().getFirst();
        boolean takesTheQuerys = sensor.equals(NO_ENDS.getFirst());
        return query.about(
                takesTheQuerys ? new AskedSensor("a", query.range(), query.ownBounds(), query.later()) : sensor,
                query.kind(),
                query.area());
    }

    @Test
    void aSensorsOwnRangeAndTimeComeBeforeTheQuerys() {
        List<AskedSensor> own = List.of(AskedSensor.of("a", Range.atLeast(1)).withLater(LaterTime.in(Duration.ZERO)));
        Query query = OPTIONS.get("later").apply(OPTIONS.get("ownBounds").apply(Query.byId(own)));

        assertThat(received(query).sensors()).isEqualTo(own);
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "GEOJSON")
    void aGroupsBestRowIsWholeWhateverItsLabel(Format format) throws MalformedAnswerException {
        Query query = Query.of("k", new Area.Circle(51, 0, 9e4), Range.atLeast(5), Mode.GROUPS)
                .withGroupBy("block")
                .withProjection(Projection.USUAL.withFields(Field.values()));
        for (Label label : Label.values()) {
            Counts counts = Counts.NONE.plus(label, 1);
            Answer answer = new Answer(counts, 0.5, rowWith(label), true, List.of(), null, 0)
                    .withExtras(Extras.NONE.withGroups(List.of(new SensorGroup("b", 0.5f, 0.5, counts, 1, 2, 3, 0))));

            assertThat(membersOf(sent(format, query, answer).rows())).isEqualTo(membersOf(rowWith(label)));
        }
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "GEOJSON")
    void aRejectedRowThatComesWithoutItsPlaceHasNone(Format format) throws MalformedAnswerException {
        Rows rejected = rowWith(Label.REJECTED);
        Answer answer = new Answer(rejected.counts(), 0.5, rejected, true, List.of(), null, 0);

        Rows rows = sent(format, Samples.QUERY, answer).rows();

        assertThat(List.of(rows.lat(0), rows.lon(0), rows.distanceMeters(0))).containsOnly(Double.NaN);
    }

    private static Rows rowWith(Label label) {
        Rows rows = new Rows(1);
        rows.add(new byte[] {'a'}, label, 0.5f);
        rows.setPlace(0, 51.5, -0.125, 12.25);
        rows.setReading(0, 1, 2, 3);
        rows.setAgeSeconds(0, 4);
        rows.setTexts(0, "é \"\n".getBytes(StandardCharsets.UTF_8), Attributes.of(Map.of("block", "b")));
        rows.setEstimate(0, new ValueEstimate(1, 0, 2));
        rows.setVerifiedUntilNanos(0, 3_000_000_000L);
        return rows;
    }

    private static List<Object> membersOf(Rows rows) {
        Reading reading = rows.reading(0);
        return Arrays.asList(
                rows.label(0),
                rows.probability(0),
                rows.lat(0),
                rows.lon(0),
                rows.distanceMeters(0),
                reading,
                rows.ageSeconds(0),
                rows.name(0),
                rows.attributes(0),
                rows.estimate(0));
    }

    private static Answer sent(Format format, Query query, Answer answer) throws MalformedAnswerException {
        Bytes out = new Bytes();
        AnswerEncoder encoder = new AnswerEncoder(format, query, answer, 0);
        encoder.nextPiece(out, Integer.MAX_VALUE);
        encoder.appendTail(out, () -> 0, () -> 0);
        return AnswerDecoder.decode(format, query, out.array(), out.size(), 0);
    }
}
