package org.harbinger.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.OptionalLong;
import org.harbinger.api.Answer;
import org.harbinger.api.Field;
import org.harbinger.api.Projection;
import org.harbinger.api.Query;
import org.harbinger.api.Rows;
import org.harbinger.api.ValueEstimate;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The members that come only when they are asked for: estimates, the places of rejected rows, and a later time. */
@Tag("fast")
class RowValuesTest {
    @ParameterizedTest
    @EnumSource(names = {"JSON", "BINARY", "PACKED"})
    void everyRowBringsTheNamedMembersAndNoOthers(Format format) throws MalformedAnswerException {
        Answer sent = Samples.answer(1, 400).withForecastFor(OptionalLong.of(1_798_000_720_114L));
        for (int row = 0; row < 400; row++) {
            sent.rows().setEstimate(row, row % 7 == 0 ? null : new ValueEstimate(row / 8.0, -1.2345e-300, row));
        }
        Projection named = Projection.USUAL.only(Field.LABEL, Field.LON, Field.NAME, Field.EXPECTED, Field.LOW);
        Query query = SearchUrl.parse(
                Url.parse(SearchUrl.of(Samples.QUERY.withProjection(named))).parameters());

        byte[] bytes = Samples.encode(format, query, sent, 1_000, () -> 0);
        Answer read = AnswerDecoder.decode(format, bytes, bytes.length, 0);

        assertThat(read.forecastForMillis()).isEqualTo(sent.forecastForMillis());
        assertThat(read.complete()).isEqualTo(sent.complete());
        Rows rows = read.rows();
        assertThat(rows.size()).isEqualTo(400);
        for (int row = 0; row < rows.size(); row++) {
            int original = Integer.parseInt(rows.id(row).substring(rows.id(row).lastIndexOf('-') + 1));
            assertThat(rows.lon(row)).isCloseTo(sent.rows().lon(original), within(1e-9));
            assertThat(rows.estimate(row))
                    .isEqualTo(original % 7 == 0 ? null : new ValueEstimate(original / 8.0, -1.2345e-300, Double.NaN));
        }
    }
}
