package org.harbinger.index.watch;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.harbinger.api.Answer;
import org.harbinger.api.Label;
import org.harbinger.api.Query;
import org.harbinger.api.Reason;
import org.harbinger.api.Rows;
import org.harbinger.api.SpareRows;
import org.harbinger.runtime.Loop;

/**
 * Has the sensors of one group's watches read. Confined to the group's loop.
 *
 * <p>A group's own searches read nothing, since their box holds sensors that nobody watches. Instead each watch makes its own
 * query as an ordinary search, and drops the answer. So the planner, the budgets and the app's allowance treat it like any other.
 */
final class StandingDemand {
    /** To the planner, a watch is an app that asks this often. */
    private static final long PERIOD_NANOS = 60_000_000_000L;

    private static final int MOST_AT_ONCE = 8;

    /**
     * The wait for sensors while their gateways are full. A leader offers a waiting search's reads again and again, which is costly and
     * adds none once the gateway has all that it can take. See journal/cost-of-watches.md.
     */
    private static final int BUSY_WAIT_MILLIS = 500;

    private final Watches.Search ordinary;
    private final String app;
    private final Loop loop;
    private final SequencedMap<Watch, Query> queued = new LinkedHashMap<>();

    private int searching;
    private boolean gatewayWasBusy;

    StandingDemand(Watches.Search ordinary, String app, Loop loop) {
        this.ordinary = ordinary;
        this.app = app;
        this.loop = loop;
    }

    /** Searches for each watch whose turn has come, and for enough others to reach every sensor that is due a read. */
    void review(List<Watch> watches, Answer whole, long nowNanos) {
        if (watches.isEmpty() || !watches.getFirst().query().makesDemand()) {
            return;
        }
        Rows rows = whole.rows();
        int ageSeconds = renewalAgeSeconds(watches.getFirst().query(), whole.kindMaxAgeSeconds());
        IntList due = new IntArrayList();
        IntList unread = new IntArrayList();
        for (int row = 0; row < rows.size(); row++) {
            // A sensor that is unchecked for another reason, such as a spent budget, would gain nothing from a search
            // now.
            Reason reason = rows.label(row) == Label.UNCHECKED ? rows.reason(row) : Reason.NOT_WAITED;
            if (reason == Reason.NOT_WAITED && rows.ageSeconds(row) > ageSeconds) {
                due.add(row);
            } else if (reason == Reason.NO_MODEL) {
                unread.add(row);
            }
        }
        for (Watch watch : watches) {
            IntPredicate inside = row -> watch.contains(rows.lat(row), rows.lon(row));
            boolean hasTurn = !watch.wasDemandedSince(nowNanos - PERIOD_NANOS);
            // A sensor that has never been read may be one that cannot be, so it is tried only in a watch's turn.
            boolean reachesUnread = hasTurn && unread.removeIf(inside);
            if (due.removeIf(inside) || reachesUnread) {
                Query waiting = watch.query().withWaitMillis(gatewayWasBusy ? BUSY_WAIT_MILLIS : Query.MAX_WAIT_MILLIS);
                queued.putFirst(
                        watch, waiting.maxAgeSeconds() == null ? waiting : waiting.withMaxAgeSeconds(ageSeconds));
                watch.markDemanded(nowNanos);
            } else if (hasTurn) {
                // With no wait, the planner reads ahead of this demand, at the moments when a read is worth most.
                queued.putIfAbsent(watch, watch.query().withWaitMillis(0));
                watch.markDemanded(nowNanos);
            }
        }
        searchNext();
    }

    /** The planner itself renews evidence just before the kind's limit, and knows when a push will make that needless. */
    private static int renewalAgeSeconds(Query query, int kindMaxAgeSeconds) {
        int seconds = WatchLimits.maxAgeSeconds(query, kindMaxAgeSeconds);
        return seconds < kindMaxAgeSeconds ? Math.max(1, seconds - WatchLimits.RENEWAL_LEAD_SECONDS) : seconds;
    }

    private void take(Query asked, Rows rows) {
        if (asked.waitMillis() > 0) {
            gatewayWasBusy = IntStream.range(0, rows.size())
                    .anyMatch(row -> rows.label(row) == Label.UNCHECKED && rows.reason(row) == Reason.GATEWAY_BUSY);
        }
        SpareRows.giveBack(rows);
    }

    /** A few at a time, so that a group of thousands does not hold up the app's own searches. */
    private void searchNext() {
        while (searching < MOST_AT_ONCE && !queued.isEmpty()) {
            Map.Entry<Watch, Query> next = queued.pollFirstEntry();
            if (!next.getKey().isOver()) {
                searching++;
                // One that fails is made up for by the next review.
                ordinary.search(next.getValue(), app, loop)
                        .whenCompleteAsync(
                                (answer, failure) -> {
                                    if (failure == null) {
                                        take(next.getValue(), answer.rows());
                                    }
                                    searching--;
                                    searchNext();
                                },
                                loop);
            }
        }
    }
}
