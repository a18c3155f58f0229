package org.harbinger.server;

import java.time.Duration;
import java.util.function.LongSupplier;
import org.harbinger.api.Query;

/**
 * The steps of a stop, under one deadline. Operators allow 15 s before a SIGKILL. Each step has a limit of its own, but during other
 * failures all of them run out, and together they would leave the process no time to exit.
 */
final class GracefulStop {
    private static final Duration LONGEST = Duration.ofMillis(13_500);
    private static final Duration LONGEST_REQUEST = Duration.ofMillis(Query.MAX_WAIT_MILLIS + 1_000L);

    /** Each of these blocks. */
    interface Steps {
        void warnLoadBalancers();

        /** Also begins to hand over the server's leaderships. */
        void stopListening();

        void awaitHandover(Duration patience);

        void answerRequestsUnderWay(Duration patience);
    }

    private GracefulStop() {}

    static void run(Steps steps, LongSupplier monotonicNanos) {
        long deadlineNanos = monotonicNanos.getAsLong() + LONGEST.toNanos();
        LongSupplier leftNanos = () -> Math.max(0, deadlineNanos - monotonicNanos.getAsLong());
        steps.warnLoadBalancers();
        steps.stopListening();
        // A slow handover goes on beside the last requests, so that it takes none of their time.
        steps.awaitHandover(Duration.ofNanos(Math.max(0, leftNanos.getAsLong() - LONGEST_REQUEST.toNanos())));
        steps.answerRequestsUnderWay(Duration.ofNanos(Math.min(leftNanos.getAsLong(), LONGEST_REQUEST.toNanos())));
        steps.awaitHandover(Duration.ofNanos(leftNanos.getAsLong()));
    }
}
