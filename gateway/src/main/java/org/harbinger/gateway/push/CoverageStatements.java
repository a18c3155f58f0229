package org.harbinger.gateway.push;

import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.harbinger.api.Coverage;
import org.harbinger.runtime.Clock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the cluster a source's coverage every few seconds, one request at a time. One that fails is not repeated. Thread-safe.
 *
 * <p>It must be given a coverage about once a second. A broker drops what overflows its queue for a subscriber, and does not say so. So
 * the coverage begins anew once the source has been held up or behind, even if it has stayed connected.
 */
public final class CoverageStatements implements Consumer<Coverage> {
    private static final Logger LOG = LoggerFactory.getLogger(CoverageStatements.class);

    /** A change of leader takes less. */
    private static final long LONGEST_STALL_NANOS = 10_000_000_000L;

    private static final String BEHIND =
            "the messages are held up or over 30 s behind, or this machine's clock is wrong";

    private final Function<Coverage, CompletableFuture<Boolean>> cluster;
    private final Clock clock;
    private long dueNanos;
    private OptionalLong givenNanos = OptionalLong.empty();
    private long wholeSinceMillis;
    private boolean stating;
    private String lastProblem = "";

    /** {@code cluster} is as {@link org.harbinger.client.Pusher#cover}. */
    public CoverageStatements(Function<Coverage, CompletableFuture<Boolean>> cluster, Clock clock) {
        this.cluster = cluster;
        this.clock = clock;
        this.dueNanos = clock.monotonicNanos();
    }

    @Override
    public synchronized void accept(Coverage coverage) {
        long nowNanos = clock.monotonicNanos();
        if (nowNanos - givenNanos.orElse(nowNanos) > LONGEST_STALL_NANOS
                || clock.wallMillis() - coverage.throughMillis() > Coverage.LONGEST_LAG_MILLIS) {
            wholeSinceMillis = clock.wallMillis();
        }
        givenNanos = OptionalLong.of(nowNanos);
        long sinceMillis = Math.max(coverage.sinceMillis(), wholeSinceMillis);
        if (sinceMillis > coverage.throughMillis()) {
            tell(BEHIND);
        } else if (!stating && nowNanos - dueNanos >= 0) {
            stating = true;
            dueNanos = nowNanos + Coverage.PERIOD_MILLIS * 1_000_000;
            var _ = cluster.apply(new Coverage(sinceMillis, coverage.throughMillis()))
                    .whenComplete((current, failure) -> ended(
                            failure != null
                                    ? String.valueOf(
                                            (failure.getCause() == null ? failure : failure.getCause()).getMessage())
                                    : current ? "" : BEHIND));
        }
    }

    private synchronized void ended(String problem) {
        stating = false;
        tell(problem);
    }

    private void tell(String problem) {
        if (!problem.equals(lastProblem)) {
            if (problem.isEmpty()) {
                LOG.info("The silence of sensors with heartbeat_s counts again");
            } else {
                LOG.info("If any sensors have heartbeat_s, their silence does not count just now: {}", problem);
            }
        }
        lastProblem = problem;
    }
}
