package org.harbinger.cli.warmup;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;

/** The training run for the JVM's ahead-of-time cache (JEP 514). The flags that make the JVM write one come from bin/jvm-flags. */
@Command(
        name = "prepare",
        description =
                "Makes servers on this machine start faster, by saving what the JVM learns from a rehearsal in a file beside"
                        + " the jar. Run it after each install of Harbinger or Java, with the server's JAVA_OPTS.",
        footer = "  JAVA_OPTS=-Xmx8g harbinger prepare")
public final class PrepareCommand implements Runnable {
    /** Enough for every method of a search to have been compiled once. */
    private static final int SEARCHES = 8_000;

    private static final int LIMIT_SECONDS = 90;

    @Override
    public void run() {
        int searches = WarmUp.rehearse(
                        new CompletableFuture<>().completeOnTimeout(true, LIMIT_SECONDS, TimeUnit.SECONDS), SEARCHES)
                .join();
        System.out.println("Rehearsed " + searches + " searches.");
    }
}
