package org.harbinger.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.List;
import org.harbinger.api.Answer;
import org.harbinger.api.Area;
import org.harbinger.api.Label;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Rows;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("fast")
class AnswerPrinterTest {
    private static final long SECOND = 1_000_000_000;

    private final ByteArrayOutputStream screen = new ByteArrayOutputStream();

    /** The terminal takes a second for each line. */
    @Test
    void aMatchThatRunsOutWhileTheTableIsWrittenIsNeitherShownNorCountedAsVerified() {
        Rows rows = new Rows(5);
        for (int n = 0; n < 5; n++) {
            int row = rows.add(("d" + n).getBytes(UTF_8), Label.VERIFIED_MATCH, 0.6f);
            rows.setVerifiedUntilNanos(row, 3 * SECOND);
        }
        Query query = Query.of("bike-dock", Area.EVERYWHERE, Range.atLeast(5), Mode.RELIABLE);

        new AnswerPrinter(query, () -> lines().size() * SECOND, new PrintStream(screen, false, UTF_8))
                .print(List.of(new Answer(rows.counts(), 3, rows, true, List.of(), null, 0)));

        assertThat(lines().subList(1, 6))
                .map(line -> line.split(" +", -1)[2])
                .containsExactly("verified-match", "verified-match", "unchecked", "unchecked", "unchecked");
        assertThat(lines().getLast()).startsWith("5 in scope: 2 verified, 0 predicted, 3 unchecked");
    }

    private List<String> lines() {
        return screen.toString(UTF_8).lines().toList();
    }
}
