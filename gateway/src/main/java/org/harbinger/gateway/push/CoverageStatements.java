package org.harbinger.gateway.push;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.harbinger.api.Coverage;
import org.harbinger.runtime.Clock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the cluster a source's coverage every few seconds, one request at a time. One that fails is not repeated. Thread-safe.
 */
public final class CoverageStatements implements Consumer<Coverage> {
    private static final Logger LOG = LoggerFactory.getLogger(CoverageStatements.class);

    private static final String BEHIND = "the messages are held up or behind, or this machine's clock is wrong";

    private final Function<Coverage, CompletableFuture<Boolean>> cluster;
    private final Clock clock;
    private long dueNanos;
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
        if (!stating && nowNanos - dueNanos >= 0) {
            stating = true;
            dueNanos = nowNanos + Coverage.PERIOD_MILLIS * 1_000_000;
            var _ = cluster.apply(coverage)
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
