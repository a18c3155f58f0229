package org.harbinger.cli.warmup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** The sandbox is a client of most of the server, and a failure in it costs only speed, so nothing else would notice one. */
class WarmUpTest {
    private static final int SEARCHES = 200;

    @Test
    void answersItsSearchesWithoutLoggingAndLeavesNoThread() throws InterruptedException {
        PrintStream realLog = System.err;
        ByteArrayOutputStream logged = new ByteArrayOutputStream();
        System.setErr(new PrintStream(logged, true, UTF_8));
        try {
            var answered = WarmUp.rehearse(new CompletableFuture<>().orTimeout(3, TimeUnit.MINUTES), SEARCHES);
            System.err.println("from the real server");
            assertThat(answered.join()).isGreaterThanOrEqualTo(SEARCHES);
        } finally {
            System.setErr(realLog);
        }

        assertThat(logged.toString(UTF_8)).contains("from the real server").doesNotContain("sandbox");
        for (Thread thread : Thread.getAllStackTraces().keySet()) {
            ThreadGroup group = thread.getThreadGroup();
            if (group != null && group.getName().equals(WarmUp.THREAD_GROUP)) {
                assertThat(thread.join(Duration.ofMinutes(1)))
                        .as(thread.getName())
                        .isTrue();
            }
        }
    }

    @Test
    void endsWithoutFailingIfItIsCutShort() {
        assertThat(WarmUp.rehearse(CompletableFuture.allOf(), SEARCHES).join()).isZero();
    }
}
