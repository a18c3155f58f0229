package org.harbinger.lab.burn;

import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.harbinger.core.advice.Advice;
import org.jspecify.annotations.Nullable;

/**
 * Reads what one thread's simulated servers log, and notes each exception that no injected fault explains. The product and its
 * libraries catch some bugs, log them and go on, and no answer need show it.
 *
 * <p>The log goes to the standard error stream, so that is diverted while any thread is watched.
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
    private static final ThreadLocal<@Nullable LogWatch> OWN = new ThreadLocal<>();

    private static PrintStream real = System.err;
    private static int watched;

    private final boolean echoes;
    private final ByteArrayOutputStream line = new ByteArrayOutputStream();
    private final List<String> surprises = new ArrayList<>();
    private final @Nullable RuntimeException resetBefore = Advice.lastResetOnThisThread();

    private LogWatch(boolean echoes) {
        this.echoes = echoes;
    }

    /** Watches this thread until closed. Unless it {@code echoes}, the lines go no further. */
    static synchronized LogWatch open(boolean echoes) {
        if (watched++ == 0) {
            real = System.err;
            System.setErr(new PrintStream(new Fork(real), true, StandardCharsets.UTF_8));
        }
        LogWatch watch = new LogWatch(echoes);
        OWN.set(watch);
        return watch;
    }

    /** The first few lines that name an unexpected exception, and the last reset of advice, since few of those are logged. */
    @SuppressWarnings("ReferenceEquality")
    List<String> surprises() {
        List<String> all = new ArrayList<>(surprises);
        RuntimeException reset = Advice.lastResetOnThisThread();
        if (reset != null && reset != resetBefore) {
            all.add("log: advice was reset after " + reset + " at "
                    + List.of(reset.getStackTrace()).stream().limit(3).toList());
        }
        return all;
    }

    @Override
    public void close() {
        OWN.remove();
        synchronized (LogWatch.class) {
            if (--watched == 0) {
                System.setErr(real);
            }
        }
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

    private static final class Fork extends OutputStream {
        private final PrintStream real;

        Fork(PrintStream real) {
            this.real = real;
        }

        @Override
        public void write(int oneByte) {
            write(new byte[] {(byte) oneByte}, 0, 1);
        }

        @Override
        public void write(byte[] bytes, int from, int count) {
            LogWatch watch = OWN.get();
            for (int at = from; watch != null && at < from + count; at++) {
                watch.take(bytes[at]);
            }
            if (watch == null || watch.echoes) {
                real.write(bytes, from, count);
            }
        }

        @Override
        public void flush() {
            real.flush();
        }
    }
}
