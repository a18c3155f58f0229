package org.harbinger.lab.load;

import java.util.concurrent.CompletableFuture;
import org.harbinger.api.Answer;
import org.harbinger.api.Query;
import org.harbinger.lab.evidence.PlannedQuery;
import org.harbinger.runtime.Clock;
import org.harbinger.runtime.Loop;

/** One loop that sends searches. */
public interface Lane {
    /** The moment at which the last byte of a reply came. */
    record Moment(long wallMillis, long monotonicNanos) {
        /** The wall clock is read first: a stall between the two may shorten how long a row seems verified, never extend it. */
        public static Moment now(Clock clock) {
            return new Moment(clock.wallMillis(), clock.monotonicNanos());
        }
    }

    /** An answer that nobody judges may have lost its rows. */
    record Received(Answer answer, Moment at) {}

    Loop loop();

    /** Call it on the loop. The future completes on any thread. */
    CompletableFuture<Received> search(PlannedQuery request, Query page);

    /** The driver's own loop, which searches through the cluster's client. */
    static Lane of(ClusterUnderTest cluster) {
        return new Lane() {
            @Override
            public Loop loop() {
                return cluster.loop();
            }

            @Override
            public CompletableFuture<Received> search(PlannedQuery request, Query page) {
                return cluster.search(request, page)
                        .thenApply(answer -> new Received(answer, Moment.now(cluster.clock())));
            }
        };
    }
}
