package org.harbinger.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.harbinger.api.Answer;
import org.harbinger.api.Area;
import org.harbinger.api.AskedSensor;
import org.harbinger.api.Counts;
import org.harbinger.api.Extras;
import org.harbinger.api.Label;
import org.harbinger.api.LaterTime;
import org.harbinger.api.Mode;
import org.harbinger.api.OwnBounds;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Refusal;
import org.harbinger.api.Rows;
import org.harbinger.api.SensorGroup;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.JsonNode;

class NewFormsWireTest {
    private static final Query USUAL = Query.of("k", Area.EVERYWHERE, Range.atLeast(5), Mode.RELIABLE);

    private static final Query GROUPS = USUAL.withMode(Mode.GROUPS).withGroupBy("block é");

    private static Query parse(String parameters) {
        return SearchUrl.parse(new Url(SearchUrl.PATH, "kind=k&" + parameters).parameters());
    }

    @Test
    void readsThemAsPeopleTypeThem() {
        assertThat(parse("gte=5&demand=none&wait_ms=900"))
                .isEqualTo(USUAL.withoutDemand())
                .extracting(Query::waitMillis)
                .isEqualTo(0);
        assertThat(parse("gte=5&where.zone.in=b,a,b&where.x=1,2"))
                .isEqualTo(parse("gte=5&where={\"zone\":[\"a\",\"b\"],\"x\":\"1,2\"}"))
                .isEqualTo(USUAL.withWhere(Map.of("x", "1,2")).withWhereIn(Map.of("zone", List.of("a", "b"))));
    }

    @Test
    void eachSurvivesItsAddress() {
        for (Query query : List.of(
                USUAL.withoutDemand(),
                USUAL.withOwnBounds(new OwnBounds(null, new OwnBounds.End("é &", false))),
                parse("gte=@a"),
                parse("gt=@a&lte=4"),
                GROUPS,
                GROUPS.withAtLeast(3).withLimit(2),
                USUAL.withMode(Mode.COUNT).withAtLeast(1),
                USUAL.withLimit(5).withMode(Mode.ANY),
                USUAL.withMode(Mode.ANY),
                Query.of("k", new Area.Circle(1, 2, 3), USUAL.range(), Mode.ANY),
                USUAL.withWhere(Map.of("opt.in", "a,b")),
                USUAL.withWhere(Map.of("x", "y")).withWhereIn(Map.of("é &", List.of("a,b", "\""))))) {
            assertThat(SearchUrl.parse(Url.parse(SearchUrl.of(query)).parameters()))
                    .isEqualTo(query);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = ' ', textBlock = """
            gte=5&demand=no demand
            gte=@ gte
            gte=5&mode=groups group_by
            gte=5&group_by=a group_by
            gte=5&at_least=1 at_least
            gte=5&mode=count&at_least=0 at_least
            gte=5&mode=count&at_least=1e12 at_least
            gte=5&mode=groups&group_by=a&confidence=1 confidence
            gte=5&mode=any&limit=1001 limit
            gte=5&where.a.in=x,,y where.a.in
            gte=5&where..in=x where..in
            gte=5&where.a.in=x&where.a=x where.a.in
            gte=5&where={"a":[["b"]]} where
            gte=5&where={"a":[null]} where.a.in
            """)
    void refusesByName(String parameters, String name) {
        assertThatThrownBy(() -> parse(parameters))
                .isInstanceOfSatisfying(
                        Refusal.class,
                        refusal -> assertThat(refusal.parameter()).isEqualTo(name));
    }

    @Test
    void refusesListsPastTheirLimits() {
        assertThatThrownBy(() -> parse("gte=5&where.a.in=" + "x,".repeat(100) + "x"))
                .hasMessageContaining("100 values");
        assertThatThrownBy(() -> parse("gte=5&where.a.in=" + ("x".repeat(250) + ",").repeat(9) + "x"))
                .hasMessageContaining("2048 bytes");
    }

    @ParameterizedTest
    @EnumSource(
            value = Format.class,
            names = {"JSON", "BINARY", "PACKED"})
    void warningsSurviveEveryFormat(Format format) throws MalformedAnswerException {
        Extras extras = Extras.NONE.withUnknown(List.of()).withWarnings(List.of("no 'é\"'"));
        Answer received = sent(
                format, USUAL, new Answer(Counts.NONE, 0, new Rows(0), true, List.of(), null, 0).withExtras(extras));
        assertThat(received.extras()).isEqualTo(extras);
        assertThat(received.countedUntilNanos()).isEmpty();
    }

    @ParameterizedTest
    @EnumSource(
            value = Format.class,
            names = {"JSON", "BINARY", "PACKED"})
    void groupsSurviveEveryFormatAndLoseTheirVerifiedMatchesOnTime(Format format) throws MalformedAnswerException {
        Rows best = new Rows(2);
        best.setVerifiedUntilNanos(best.add(new byte[] {'a'}, Label.VERIFIED_MATCH, 0.99f), 3_000_000_000L);
        best.add(new byte[] {'b'}, Label.REJECTED, 0.01f);
        List<SensorGroup> groups = List.of(
                new SensorGroup("</\"é", 0.9999f, 2.5, new Counts(2, 0, 1, 0), 51.5, -1e-5, 12.25, 0),
                new SensorGroup(null, Float.NaN, 0, new Counts(0, 0, 0, 1), 1, 2, Double.NaN, 1));
        Answer answer = new Answer(new Counts(2, 0, 1, 1), 2.5, best, true, List.of(), null, 0)
                .withExtras(Extras.NONE.withGroups(groups))
                .countedUntil(2_000_000_000L);

        JsonNode features = Json.MAPPER.readTree(text(Format.GEOJSON, answer)).path("features");
        assertThat(features.at("/0/geometry/coordinates/1").doubleValue()).isEqualTo(51.5);
        assertThat(features.at("/1/properties/best/label").stringValue()).isEqualTo("rejected");

        Answer received = sent(format, GROUPS, answer);
        assertThat(received.extras().groups())
                .extracting(group -> group.with(
                        group.counts(), received.rows().id(group.best()).charAt(0) - 'a'))
                .isEqualTo(groups);
        Answer later = received.demoteExpired(GROUPS, 2_500_000_000L);
        assertThat(later.extras().groups().get(0).counts()).isEqualTo(new Counts(1, 0, 2, 0));
        assertThat(later.demoteExpired(GROUPS, 3_000_000_000L)
                        .extras()
                        .groups()
                        .get(0)
                        .counts())
                .isEqualTo(new Counts(0, 0, 3, 0));
    }

    @ParameterizedTest
    @EnumSource(
            value = Format.class,
            names = {"JSON", "BINARY", "PACKED"})
    void aCountsProbabilitySurvivesEveryFormat(Format format) throws MalformedAnswerException {
        for (float probability : new float[] {0, 0.0001f, 0.75f, Float.NaN}) {
            Answer answer = new Answer(Counts.NONE, 0, new Rows(0), true, List.of(), null, 0)
                    .withExtras(Extras.NONE.withProbability(probability));
            assertThat(sent(format, USUAL.withMode(Mode.COUNT).withAtLeast(2), answer)
                            .extras())
                    .isEqualTo(answer.extras());
        }
    }

    private static Query byId(String parameters, String body) {
        Parameters given = new Url(SearchUrl.PATH, parameters).parameters();
        byte[] bytes = body.replace('\'', '"').getBytes(StandardCharsets.UTF_8);
        assertThat(SensorsBody.isOne(bytes)).isTrue();
        return SearchUrl.parse(given, SensorsBody.parse(bytes, given));
    }

    @Test
    void sensorsTakeTheAddressRangeAndTimeUnlessTheyHaveTheirOwn() {
        Query trip = byId(
                "gte=1&lte=9&in_s=60",
                "{'sensors': [{'id': 7, 'lt': null}, {'id': 'b', 'gt': '@level', 'at': '2027-01-04T08:15:00Z'}]}");
        assertThat(trip)
                .isEqualTo(Query.byId(List.of(
                        AskedSensor.of("7", new Range(1, 9)).withLater(LaterTime.in(Duration.ofMinutes(1))),
                        new AskedSensor(
                                "b",
                                Range.UNBOUNDED,
                                new OwnBounds(new OwnBounds.End("level", false), null),
                                LaterTime.at(Instant.parse("2027-01-04T08:15:00Z"))))));
        assertThat(SearchUrl.of(trip)).isEqualTo(SearchUrl.PATH);
        assertThat(SearchUrl.of(trip.withoutDemand())).isEqualTo(SearchUrl.PATH + "?demand=none");
        assertThat(byId("", new String(SearchBody.of(trip), StandardCharsets.UTF_8)))
                .isEqualTo(trip);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            gte=1|{'sensors': []}|sensors
            gte=1|{'sensors': ['a']}|sensors
            gte=1|{'sensors': [{'id': 'a'}, {'id': 'a'}]}|sensors
            gte=1|{'sensors': [{'id': 1.5}]}|id
            gte=1|{'sensors': [{'gte': 1}]}|id
            gte=1|{'sensors': [{'id': 'a', 'min': 1}]}|min
            gte=1|{'sensors': [{'id': 'a', 'gte': [1]}]}|gte
            gte=1|{'sensors': [{'id': 'a', 'in_s': 4000}]}|in_s
            gte=1|{'sensors': [{'id': 'a'}], 'buffer_m': 1}|buffer_m
            gte=1|{'sensors': [{'id': 'a'}|body
            wait_ms=0|{'sensors': [{'id': 'a'}]}|gte
            gte=1&mode=top|{'sensors': [{'id': 'a'}]}|mode
            gte=1&bbox=0,0,1,1|{'sensors': [{'id': 'a'}]}|sensors
            gte=1&confidence=1|{'sensors': [{'id': 'a', 'in_s': 1}]}|confidence
            """)
    void refusesABadSearchByIdByName(String parameters, String body, String name) {
        assertThatThrownBy(() -> byId(parameters, body))
                .isInstanceOfSatisfying(
                        Refusal.class,
                        refusal -> assertThat(refusal.parameter()).isEqualTo(name));
    }

    @Test
    void refusesOverAThousandSensorsWithoutReadingOn() {
        assertThatThrownBy(() -> byId("gte=1", "{'sensors': [" + "{'id': 'a'},".repeat(1001) + "damaged"))
                .hasMessageContaining("at most 1000");
    }

    private static String text(Format format, Answer groups) {
        Bytes out = encoded(format, GROUPS, groups);
        return new String(out.array(), 0, out.size(), StandardCharsets.UTF_8);
    }

    private static Answer sent(Format format, Query query, Answer answer) throws MalformedAnswerException {
        Bytes out = encoded(format, query, answer);
        return AnswerDecoder.decode(format, query, out.array(), out.size(), 0);
    }

    private static Bytes encoded(Format format, Query query, Answer answer) {
        Bytes out = new Bytes();
        AnswerEncoder encoder = new AnswerEncoder(format, query, answer, 0);
        encoder.nextPiece(out, Integer.MAX_VALUE);
        encoder.appendTail(out, () -> 0, () -> 0);
        return out;
    }
}
