package org.harbinger.index.watch;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.harbinger.api.Refusal;
import org.harbinger.api.WatchEvent;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.search.IncrementalSearch;
import org.harbinger.index.time.ServerClock;
import org.harbinger.runtime.ByteBudget;
import org.harbinger.runtime.Loop;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The groups of watches that one loop serves, and the way from them to the loops of their connections. Confined to its loop. */
final class WatchLane {
    private static final Logger LOG = LoggerFactory.getLogger(WatchLane.class);

    /** Events that are made within this time cross to another loop together, and there share their system calls. */
    private static final long BATCH_NANOS = 5_000_000;

    private record Letter(Watch watch, WatchEvent event) {}

    private final Loop loop;
    private final ServerClock clock;
    private final IncrementalSearch incremental;
    private final Watches.Search ordinary;
    private final ByteBudget budget;

    /** Other threads ask only for its size. */
    private final Map<GroupKey, WatchGroup> groups = new ConcurrentHashMap<>();

    private final Map<Loop, List<Letter>> outbox = new LinkedHashMap<>();
    private int groupsEver;

    WatchLane(Loop loop, ServerClock clock, IncrementalSearch incremental, Watches.Search ordinary, ByteBudget budget) {
        this.loop = loop;
        this.clock = clock;
        this.incremental = incremental;
        this.ordinary = ordinary;
        this.budget = budget;
    }

    void join(GroupKey key, Watch watch) {
        groups.computeIfAbsent(
                        key,
                        _ -> new WatchGroup(
                                this,
                                key,
                                groupsEver++,
                                incremental,
                                new StandingDemand(ordinary, key.app(), loop),
                                budget.open(key.app(), ByteBudget.Share.STANDING)))
                .join(watch);
    }

    void retire(GroupKey key) {
        groups.remove(key);
    }

    int groups() {
        return groups.size();
    }

    void send(Watch watch, WatchEvent event) {
        if (outbox.isEmpty()) {
            loop.schedule(BATCH_NANOS, this::flush);
        }
        outbox.computeIfAbsent(watch.loop(), _ -> new ArrayList<>()).add(new Letter(watch, event));
    }

    void end(Watch watch, Refusal reason) {
        watch.markEnded();
        send(watch, new WatchEvent.End(reason));
    }

    private void flush() {
        outbox.forEach((to, letters) ->
                to.execute(() -> letters.forEach(letter -> letter.watch().deliver(letter.event()))));
        outbox.clear();
    }

    /** Any failure but a refusal is a bug, whose details stay in the log. */
    static Refusal asRefusal(Throwable failure) {
        if (Futures.cause(failure) instanceof Refusal refusal) {
            return refusal;
        }
        LOG.error("A watch's search failed", failure);
        return new Refusal(Refusal.Code.UNAVAILABLE, "the server failed; its log says why");
    }

    Loop loop() {
        return loop;
    }

    /** A clock that also runs while the machine is suspended, so that a watch is blind when the machine wakes. */
    long nowNanos() {
        return clock.monotonicNanos() + clock.sleptMillis() * 1_000_000;
    }

    long wallMillis() {
        return clock.wallMillis();
    }
}
