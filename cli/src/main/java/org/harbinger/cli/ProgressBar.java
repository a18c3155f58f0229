package org.harbinger.cli;

import java.util.Locale;
import org.harbinger.transfer.Progress;

/** Shows progress on standard error: as one redrawn line at a terminal, and as a line now and then in a log. */
public final class ProgressBar implements Progress, AutoCloseable {
    private static final int WIDTH = 30;
    private static final String ERASE_LINE = "\r\033[K";

    @SuppressWarnings("SystemConsoleNull") // Since JDK 25 it is null again unless there is a terminal.
    private final boolean terminal = System.console() != null;

    private final long gapNanos = terminal ? 100_000_000L : 5_000_000_000L;
    private long shownNanos = System.nanoTime();
    private String shownStage = "";

    @Override
    public void at(String stage, long done, long total) {
        long nowNanos = System.nanoTime();
        if (nowNanos - shownNanos < gapNanos && (!terminal || stage.equals(shownStage))) {
            return;
        }
        shownNanos = nowNanos;
        shownStage = stage;
        String line = String.format(Locale.ROOT, "%s %,d", stage, done);
        if (total > 0) {
            int filled = Math.clamp(done * WIDTH / total, 0, WIDTH);
            line += String.format(Locale.ROOT, " of %,d [%s%s]", total, "#".repeat(filled), ".".repeat(WIDTH - filled));
        }
        Terminal.RAW_ERR.print(terminal ? ERASE_LINE + line : line + "\n");
    }

    @Override
    public void close() {
        Terminal.RAW_ERR.print(terminal ? ERASE_LINE : "");
    }
}
