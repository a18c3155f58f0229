package org.harbinger.wire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.harbinger.api.Answer;
import org.harbinger.api.Area;
import org.harbinger.api.Label;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Rows;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

class DamagedJsonTest {
    private static final Query QUERY = Query.of("bike-dock", Area.EVERYWHERE, Range.atLeast(5), Mode.RELIABLE);

    @ParameterizedTest
    @NullSource
    @ValueSource(strings = "c")
    void noChangedOrLostBytesLeaveACompleteAnswerWithFewerRows(@Nullable String cursor) {
        Query query = QUERY.withCursor(cursor);
        Rows rows = new Rows(6);
        for (int row = 0; row < 6; row++) {
            rows.add(("d" + row).getBytes(UTF_8), row % 2 == 0 ? Label.REJECTED : Label.UNCHECKED, 0.05f);
        }
        AnswerEncoder encoder = new AnswerEncoder(
                Format.JSON, query, new Answer(rows.counts(), 0, rows, true, List.of(), cursor, 0), 0);
        Bytes out = new Bytes();
        encoder.nextPiece(out, 1 << 16);
        encoder.appendTail(out, () -> 0, () -> 0);
        String json = new String(Arrays.copyOf(out.array(), out.size()), UTF_8);

        assertThat(completeRows(query, json)).isEqualTo(6);
        for (int at = 0; at < json.length(); at++) {
            for (int lost = 1; lost < 40 && at + lost <= json.length(); lost++) {
                for (String put : List.of("", "x", ",", "]", "}")) {
                    String damaged = json.substring(0, at) + put + json.substring(at + lost);
                    assertThat(completeRows(query, damaged)).as(damaged).isIn(-1, 6);
                }
            }
        }
    }

    /** -1 if the answer is refused or incomplete. */
    private static int completeRows(Query query, String json) {
        byte[] bytes = json.getBytes(UTF_8);
        try {
            Answer answer = AnswerDecoder.decode(Format.JSON, query, bytes, bytes.length, 0);
            assertThat(answer.complete() && answer.nextCursor() == null && query.cursor() != null)
                    .as("ends the listing: %s", json)
                    .isFalse();
            return answer.complete() ? answer.rows().size() : -1;
        } catch (MalformedAnswerException refused) {
            return -1;
        }
    }
}
