package org.harbinger.lab.load;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.harbinger.api.Answer;
import org.harbinger.api.Query;
import org.harbinger.lab.evidence.Outcome;
import org.harbinger.lab.evidence.PlannedQuery;
import org.harbinger.lab.evidence.QueryRecord;
import org.harbinger.lab.evidence.ReceivedPage;
import org.harbinger.lab.evidence.Witness;
import org.harbinger.runtime.Clock;
import org.jspecify.annotations.Nullable;

/**
 * One request, followed to its last page and timed from when it was due. It belongs to its lane's loop until it has
 * ended.
 */
final class Flight {
    /** Beyond this many unanswered requests, a sender counts new ones as failed without sending them. */
    static final int MOST_UNDER_WAY = 200_000;

    private final PlannedQuery request;
    private final Schedule schedule;
    private final Clock clock;
    private final Lane lane;
    private final Consumer<Flight> onEnd;
    private final List<ReceivedPage> pages = new ArrayList<>(0);
    private long lateNanos;
    private long slowestNanos;
    private long endedMillis;
    private boolean large;
    private boolean complete = true;
    private boolean failed;

    Flight(PlannedQuery request, Schedule schedule, Lane lane, Consumer<Flight> onEnd) {
        this.request = request;
        this.schedule = schedule;
        this.clock = schedule.cluster().clock();
        this.lane = lane;
        this.onEnd = onEnd;
    }

    /** Call it on the lane's loop, which then starts the request when it is due. */
    void startWhenDue() {
        lane.loop().schedule(Math.max(0, request.atNanos() - schedule.nowNanos()), this::start);
    }

    void start() {
        lateNanos = schedule.nowNanos() - request.atNanos();
        ask(request.query(), request.atNanos());
    }

    void failUnsent() {
        end(true, clock.wallMillis());
    }

    /** Tells how the request fared, once it has ended. */
    void tell(Witness witness) {
        long plannedMillis = schedule.timeline().unixMillis(Math.floorDiv(request.atNanos(), Schedule.NANOS_PER_MILLI));
        int latencyMicros = Math.clamp(slowestNanos / 1000, 0, Integer.MAX_VALUE);
        witness.left(plannedMillis, Math.max(0, lateNanos / 1000));
        witness.outcome(new Outcome(
                plannedMillis, endedMillis, request.query().waitMillis(), latencyMicros, large, failed, complete));
        if (request.isJudged()) {
            witness.exchange(new QueryRecord(request, plannedMillis, endedMillis, pages, failed));
        }
    }

    private void ask(Query query, long dueNanos) {
        long askedMillis = clock.wallMillis();
        lane.search(request, query).whenComplete((received, failure) -> {
            // Timed before it queues for the loop, so that a busy loop adds nothing to a reply that has already come.
            Lane.Moment at = failure == null ? received.at() : Lane.Moment.now(clock);
            ReceivedPage page = failure == null
                    ? new ReceivedPage(received.answer(), askedMillis, at.wallMillis(), at.monotonicNanos())
                    : null;
            long tookNanos = schedule.scenarioNanos(at.monotonicNanos()) - dueNanos;
            lane.loop().execute(() -> receive(page, tookNanos, at.wallMillis()));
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

    private void end(boolean hasFailed, long atMillis) {
        failed = hasFailed;
        endedMillis = atMillis;
        onEnd.accept(this);
    }
}
