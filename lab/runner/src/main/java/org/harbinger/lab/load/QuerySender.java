package org.harbinger.lab.load;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.Answer;
import org.harbinger.api.Query;
import org.harbinger.lab.evidence.Outcome;
import org.harbinger.lab.evidence.QueryRecord;
import org.harbinger.lab.evidence.ReceivedPage;
import org.harbinger.lab.evidence.Witness;
import org.harbinger.lab.traffic.PlannedQuery;
import org.harbinger.lab.traffic.Traffic;
import org.jspecify.annotations.Nullable;

/**
 * Sends traffic open-loop: each request leaves when it is due, however many are unanswered, and is timed from then.
 * A listing is followed to its last page. All state belongs to the cluster's loop.
 */
public final class QuerySender {
    /** Beyond this many unanswered requests, new ones count as failed without being sent. */
    private static final int MOST_IN_FLIGHT = 200_000;
    /** A sender that has fallen behind lets the loop take in answers after this many requests. */
    private static final int MOST_IN_A_ROW = 256;

    private final Schedule schedule;
    private final ClusterUnderTest cluster;
    private final Traffic traffic;
    private final Witness witness;
    private final CompletableFuture<Void> done = new CompletableFuture<>();
    private int inFlight;

    private QuerySender(Schedule schedule, Traffic traffic, Witness witness) {
        this.schedule = schedule;
        this.cluster = schedule.cluster();
        this.traffic = traffic;
        this.witness = witness;
    }

    /** Completes when every request has been answered or has failed. Cancelling it stops the sending. */
    public static CompletableFuture<Void> send(Schedule schedule, Traffic traffic, Witness witness) {
        QuerySender sender = new QuerySender(schedule, traffic, witness);
        schedule.cluster().loop().execute(sender::sendDue);
        return sender.done;
    }

    private void sendDue() {
        long nowNanos = schedule.nowNanos();
        for (int sent = 0; sent < MOST_IN_A_ROW && traffic.hasNext() && traffic.nextNanos() <= nowNanos; sent++) {
            Flight flight = new Flight(traffic.next());
            if (++inFlight > MOST_IN_FLIGHT) {
                flight.end(true, cluster.clock().wallMillis());
            } else {
                flight.ask(flight.request.query(), flight.request.atNanos());
            }
        }
        if (traffic.hasNext() && !done.isCancelled()) {
            cluster.loop().schedule(Math.max(0, traffic.nextNanos() - schedule.nowNanos()), this::sendDue);
        }
        finishIfIdle();
    }

    private void finishIfIdle() {
        if (inFlight == 0 && !traffic.hasNext()) {
            done.complete(null);
        }
    }

    /** One request under way. */
    private final class Flight {
        private final PlannedQuery request;
        private final List<ReceivedPage> pages = new ArrayList<>(1);
        private long slowestNanos;
        private boolean large;
        private boolean complete = true;

        Flight(PlannedQuery request) {
            this.request = request;
        }

        void ask(Query query, long dueNanos) {
            long askedMillis = cluster.clock().wallMillis();
            cluster.search(request, query).whenComplete((answer, failure) -> {
                // Timed here, so that a busy loop adds nothing to an answer that has already come. The wall clock is
                // read first: a stall between the two may then shorten how long a row seems verified, never extend it.
                long receivedMillis = cluster.clock().wallMillis();
                long receivedNanos = cluster.clock().monotonicNanos();
                long tookNanos = schedule.nowNanos() - dueNanos;
                ReceivedPage page =
                        failure == null ? new ReceivedPage(answer, askedMillis, receivedMillis, receivedNanos) : null;
                cluster.loop().execute(() -> receive(page, tookNanos, receivedMillis));
            });
        }

        private void receive(@Nullable ReceivedPage page, long tookNanos, long receivedMillis) {
            slowestNanos = Math.max(slowestNanos, tookNanos);
            if (page == null) {
                end(true, receivedMillis);
                return;
            }
            Answer answer = page.answer();
            large |= answer.counts().inScope() > Outcome.LARGE_SCOPE;
            complete &= answer.complete();
            if (request.isJudged()) {
                pages.add(page);
            }
            if (answer.nextCursor() == null) {
                end(false, receivedMillis);
            } else {
                ask(request.query().withCursor(answer.nextCursor()), schedule.nowNanos());
            }
        }

        void end(boolean failed, long endedMillis) {
            long plannedMillis =
                    schedule.timeline().unixMillis(Math.floorDiv(request.atNanos(), Schedule.NANOS_PER_MILLI));
            int latencyMicros = Math.clamp(slowestNanos / 1000, 0, Integer.MAX_VALUE);
            witness.outcome(new Outcome(
                    plannedMillis, endedMillis, request.query().waitMillis(), latencyMicros, large, failed, complete));
            if (request.isJudged()) {
                witness.exchange(new QueryRecord(request, plannedMillis, endedMillis, pages, failed));
            }
            inFlight--;
            finishIfIdle();
        }
    }
}
