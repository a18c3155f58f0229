package org.harbinger.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.harbinger.wire.Samples.QUERY;
import static org.harbinger.wire.Samples.SECOND_NANOS;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.harbinger.api.Answer;
import org.harbinger.api.Field;
import org.harbinger.api.Label;
import org.harbinger.api.Projection;
import org.harbinger.api.Query;
import org.harbinger.api.Rows;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Tag("fast")
class CountedDeadlineTest {
    @ParameterizedTest
    @EnumSource(names = {"JSON", "BINARY", "PACKED"})
    void matchesThatAreOnlyCountedBringTheirTime(Format format) throws IOException {
        for (int size : new int[] {0, 40}) {
            Answer sent = withSevenMore(size);

            Answer got = received(format, sent, 0);

            assertThat(got.counts()).isEqualTo(sent.counts());
            assertThat(got.countedUntilNanos().orElseThrow()).isBetween(2_990_000_000L, 3 * SECOND_NANOS);
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"JSON", "BINARY", "PACKED"})
    void thoseThatRanOutBeforeTheyWereSentBringNone(Format format) throws IOException {
        Answer got = received(format, withSevenMore(40), 3 * SECOND_NANOS);

        assertThat(got.counts().verifiedMatch()).isEqualTo(got.rows().counts().verifiedMatch());
        assertThat(got.countedUntilNanos()).isEmpty();
    }

    @ParameterizedTest
    @EnumSource(names = {"JSON", "GEOJSON"})
    void rowsWithoutLabelsLeaveTheirTimeToTheCounts(Format format) {
        Query unlabelled = QUERY.withProjection(new Projection(0, true).withFields(Field.ID));

        assertThat(text(format, unlabelled)).contains("\"counted_for_ms\":4000,");
        assertThat(text(format, QUERY)).doesNotContain("counted_for_ms");
    }

    private static String text(Format format, Query query) {
        return new String(Samples.encode(format, query, Samples.answer(3, 40), 200, () -> 0), StandardCharsets.UTF_8);
    }

    private static Answer withSevenMore(int size) {
        Rows rows = Samples.answer(3, size).rows();
        return new Answer(rows.counts().plus(Label.VERIFIED_MATCH, 7), 7, rows, true, List.of(), "c", 0)
                .countedUntil(3 * SECOND_NANOS);
    }

    private static Answer received(Format format, Answer answer, long nowNanos) throws IOException {
        byte[] bytes = Samples.encode(format, QUERY, answer, 200, () -> nowNanos);
        return AnswerDecoder.decode(format, bytes, bytes.length, 0);
    }
}
