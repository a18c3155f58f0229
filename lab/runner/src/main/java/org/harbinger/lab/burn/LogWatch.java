package org.harbinger.lab.burn;

import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.harbinger.core.softstate.SoftState;
import org.jspecify.annotations.Nullable;

/**
 * Reads what one thread's simulated servers log, and notes each exception that no injected fault explains. The product and its
 * libraries catch some bugs, log them and go on, and no answer need show it.
 */
final class LogWatch implements AutoCloseable {
    private static final Pattern THROWABLE =
            Pattern.compile("\\b(?:[a-z][a-z0-9]*\\.)+[A-Z][\\w$]*(?:Exception|Error)\\b");

    /** What a failing disk or network causes, and the wrappers in which it travels. */
    private static final Pattern EXPECTED = Pattern.compile("java\\.io\\.(?:Unchecked)?IOException"
            + "|java\\.nio\\.file\\.\\w+"
            + "|java\\.util\\.concurrent\\.(?:Completion|Cancellation|Timeout)Exception"
            + "|org\\.harbinger\\.cluster\\.ClusterException");

    private static final int MOST_EXAMPLES = 2;

    private final StandardErrorTap tap;
    private final ByteArrayOutputStream line = new ByteArrayOutputStream();
    private final List<String> surprises = new ArrayList<>();
    private final @Nullable RuntimeException resetBefore = SoftState.lastResetOnThisThread();

    private LogWatch(boolean echoes) {
        this.tap = StandardErrorTap.open(this::take, echoes);
    }

    /** Watches this thread until closed. Unless it {@code echoes}, the lines go no further. */
    static LogWatch open(boolean echoes) {
        return new LogWatch(echoes);
    }

    /** The first few lines that name an unexpected exception, and the last reset of advice, since few of those are logged. */
    @SuppressWarnings("ReferenceEquality")
    List<String> surprises() {
        List<String> all = new ArrayList<>(surprises);
        RuntimeException reset = SoftState.lastResetOnThisThread();
        if (reset != null && reset != resetBefore) {
            all.add("log: advice was reset after " + reset + " at "
                    + List.of(reset.getStackTrace()).stream().limit(3).toList());
        }
        return all;
    }

    @Override
    public void close() {
        tap.close();
    }

    private void take(int oneByte) {
        if (oneByte != '\n') {
            line.write(oneByte);
            return;
        }
        String text = line.toString(StandardCharsets.UTF_8).strip();
        line.reset();
        boolean surprising = !text.startsWith("at ")
                && THROWABLE
                        .matcher(text)
                        .results()
                        .map(MatchResult::group)
                        .anyMatch(EXPECTED.asMatchPredicate().negate());
        if (surprising && surprises.size() < MOST_EXAMPLES) {
            surprises.add("log: " + text);
        }
    }
}
