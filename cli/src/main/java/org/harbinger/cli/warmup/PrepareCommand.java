package org.harbinger.cli.warmup;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;

/** The training run for the JVM's ahead-of-time cache (JEP 514). The flags that make the JVM write one come from bin/jvm-flags. */
@Command(
        name = "prepare",
        description =
                "Makes servers on this machine start faster, by saving what the JVM learns from a rehearsal in a file beside"
                        + " the jar. With --once it does nothing if that file is up to date.",
        footer = "  JAVA_OPTS=-Xmx8g harbinger prepare")
public final class PrepareCommand implements Runnable {
    private static final int LIMIT_SECONDS = 60;

    @Override
    public void run() {
        int searches = WarmUp.rehearse(
                        new CompletableFuture<>().completeOnTimeout(true, LIMIT_SECONDS, TimeUnit.SECONDS),
                        WarmUp.ENOUGH_SEARCHES)
                .join();
        System.out.println("Rehearsed " + searches + " searches.");
    }
}
