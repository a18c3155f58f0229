package org.harbinger.index.watch;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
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

    private final Watches.Search ordinary;
    private final String app;
    private final Loop loop;
    private final SequencedSet<Watch> queued = new LinkedHashSet<>();
    private int kindMaxAgeSeconds;
    private int searching;

    StandingDemand(Watches.Search ordinary, String app, Loop loop) {
        this.ordinary = ordinary;
        this.app = app;
        this.loop = loop;
    }

    /** Searches for each watch whose turn has come, and for enough others to reach every sensor that is due a read. */
    void review(List<Watch> watches, Answer whole, long nowNanos) {
        kindMaxAgeSeconds = whole.kindMaxAgeSeconds();
        if (watches.isEmpty()) {
            return;
        }
        Rows rows = whole.rows();
        IntList due = rowsDue(rows, renewalAgeSeconds(watches.getFirst().query()));
        for (Watch watch : watches) {
            boolean reachesSome = due.removeIf((int row) -> watch.contains(rows.lat(row), rows.lon(row)));
            if (reachesSome || !watch.wasDemandedSince(nowNanos - PERIOD_NANOS)) {
                watch.markDemanded(nowNanos);
                if (reachesSome) {
                    queued.addFirst(watch);
                } else {
                    queued.add(watch);
                }
            }
        }
        searchNext();
    }

    /** A sensor that is unchecked for any other reason, such as a spent budget, would gain nothing from a search now. */
    private static IntList rowsDue(Rows rows, int ageSeconds) {
        IntList due = new IntArrayList();
        for (int row = 0; row < rows.size(); row++) {
            if (rows.ageSeconds(row) > ageSeconds
                    && (rows.label(row) != Label.UNCHECKED || rows.reason(row) == Reason.NOT_WAITED)) {
                due.add(row);
            }
        }
        return due;
    }

    /** The planner itself renews evidence just before the kind's limit, and knows when a push will make that needless. */
    private int renewalAgeSeconds(Query query) {
        int seconds = WatchLimits.maxAgeSeconds(query, kindMaxAgeSeconds);
        return seconds < kindMaxAgeSeconds ? Math.max(1, seconds - WatchLimits.RENEWAL_LEAD_SECONDS) : seconds;
    }

    /** A few at a time, so that a group of thousands does not hold up the app's own searches. */
    private void searchNext() {
        while (searching < MOST_AT_ONCE && !queued.isEmpty()) {
            Watch watch = queued.removeFirst();
            if (!watch.isOver()) {
                searching++;
                // One that fails is made up for by the next review.
                ordinary.search(renewing(watch.query()), app, loop)
                        .whenCompleteAsync(
                                (answer, failure) -> {
                                    if (failure == null) {
                                        SpareRows.giveBack(answer.rows());
                                    }
                                    searching--;
                                    searchNext();
                                },
                                loop);
            }
        }
    }

    private Query renewing(Query query) {
        Query waiting = query.withWaitMillis(Query.MAX_WAIT_MILLIS);
        return query.maxAgeSeconds() == null ? waiting : waiting.withMaxAgeSeconds(renewalAgeSeconds(query));
    }
}
