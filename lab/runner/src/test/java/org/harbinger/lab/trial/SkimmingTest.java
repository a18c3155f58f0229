package org.harbinger.lab.trial;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.harbinger.api.Answer;
import org.harbinger.api.Area;
import org.harbinger.api.Counts;
import org.harbinger.api.Label;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Rows;
import org.harbinger.client.transport.Line;
import org.harbinger.lab.evidence.Outcome;
import org.harbinger.wire.AnswerDecoder;
import org.harbinger.wire.AnswerEncoder;
import org.harbinger.wire.Bytes;
import org.harbinger.wire.Format;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("fast")
class SkimmingTest {
    @ParameterizedTest
    @CsvSource({
        // mode, in scope, rows sent, this page's cursor, the next one's, complete, rows left to parse
        "RELIABLE, 3, 3, , , true, 0",
        "RELIABLE, 3, 3, , , false, 0",
        "RELIABLE, 0, 0, , , true, 0",
        "RELIABLE, 9000, 3, , b, true, 0",
        "RELIABLE, 9000, 3, a, , true, 0",
        "RELIABLE, 5001, 5001, , , true, 5001",
        "COUNT, 3, 0, , , true, 0",
        "COUNT, 9000, 0, , , true, 0"
    })
    void theClientAcceptsASkimmedAnswerAndLearnsHowItFared(
            Mode mode,
            int inScope,
            int sent,
            @Nullable String cursor,
            @Nullable String next,
            boolean complete,
            int parsed)
            throws IOException {
        Query query = Query.of("dock", new Area.Box(0, 0, 1, 1), Range.atLeast(5), mode)
                .withCursor(cursor);
        Rows rows = new Rows(sent);
        for (int row = 0; row < sent; row++) {
            rows.add(("dock-" + row).getBytes(UTF_8), Label.PREDICTED_MATCH, 0.95f);
        }
        Counts counts = Counts.NONE.plus(Label.PREDICTED_MATCH, inScope);
        var encoder =
                new AnswerEncoder(Format.JSON, query, new Answer(counts, 0, rows, complete, List.of(), next, 0), 0);
        Bytes out = new Bytes();
        encoder.nextPiece(out, 1 << 24);
        encoder.appendTail(out, () -> 0, () -> 0);

        Line.Response skimmed =
                Skimming.skim(new Line.Response(200, Line.Headers.NONE, out.array(), out.size(), out.size()));
        Answer read = AnswerDecoder.decode(Format.JSON, query, skimmed.body(), skimmed.length(), 0);

        assertThat(read.rows().size()).isEqualTo(parsed);
        assertThat(read.complete()).isEqualTo(complete);
        assertThat(read.nextCursor()).isEqualTo(next);
        assertThat(read.counts().inScope() > Outcome.LARGE_SCOPE).isEqualTo(inScope > Outcome.LARGE_SCOPE);
        assertThat(skimmed.sentBytes()).isEqualTo(out.size());
    }
}
