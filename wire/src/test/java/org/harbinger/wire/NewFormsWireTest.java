package org.harbinger.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.harbinger.api.Answer;
import org.harbinger.api.Area;
import org.harbinger.api.Counts;
import org.harbinger.api.Extras;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Refusal;
import org.harbinger.api.Rows;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class NewFormsWireTest {
    private static final Query USUAL = Query.of("k", Area.EVERYWHERE, Range.atLeast(5), Mode.RELIABLE);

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
USUAL.withoutDemand(), USUAL.withLimit(5).withMode(Mode.ANY), Query.of("k", new Area.Circle(1, 2, 3), USUAL.range(), Mode.ANY),
                USUAL.withWhere(Map.of("opt.in", "a,b")),
                USUAL.withWhere(Map.of("x", "y")).withWhereIn(Map.of("é &", List.of("a,b", "\""))))) {
            assertThat(SearchUrl.parse(Url.parse(SearchUrl.of(query)).parameters()))
                    .isEqualTo(query);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = ' ', textBlock = """
            gte=5&demand=no demand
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
        Extras extras = Extras.NONE.withWarnings(List.of("no 'é\"'"));
        Answer received = sent(
                format, USUAL, new Answer(Counts.NONE, 0, new Rows(0), true, List.of(), null, 0).withExtras(extras));
        assertThat(received.extras()).isEqualTo(extras);
        assertThat(received.countedUntilNanos()).isEmpty();
    }

    private static Answer sent(Format format, Query query, Answer answer) throws MalformedAnswerException {
        Bytes out = new Bytes();
        AnswerEncoder encoder = new AnswerEncoder(format, query, answer, 0);
        encoder.nextPiece(out, Integer.MAX_VALUE);
        encoder.appendTail(out, () -> 0, () -> 0);
        return AnswerDecoder.decode(format, query, out.array(), out.size(), 0);
    }
}
