package org.harbinger.index.time;

import java.util.concurrent.CompletableFuture;
import org.harbinger.index.calls.Futures;
import org.harbinger.runtime.Host;
import org.harbinger.runtime.SteadyClock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries a server's own time over a restart, by the machine's uptime. A wall clock that was set back during the stop is then
 * treated like one that is set back under a running server, and cannot make evidence younger. A reboot loses the count.
 * For one loop. See journal/bugs/ages-after-wrong-clocks.md.
 */
final class CarriedTime {
    private static final Logger LOG = LoggerFactory.getLogger(CarriedTime.class);
    private static final String FILE = "clock";
    private static final long PERIOD_MILLIS = 10_000;

    /** A gain of this much, as after a suspend, is saved at once. */
    private static final long LEAP_MILLIS = Agreement.APART_MILLIS / 2;

    /** Uptime, like any monotonic clock, may run fast by one part in this many. */
    private static final long DRIFT_PARTS = 1_000;

    private final Host host;
    private CompletableFuture<?> saving = Futures.done();
    private long dueMillis = Long.MIN_VALUE;

    /** The time's lead over the monotonic clock, when it was last saved. */
    private long lastLeadMillis = Long.MIN_VALUE;

    private long stepBackMillis;
    private boolean unbroken;

    /** Moves {@code own} ahead to the earliest that the last process's time can have reached. Blocks. */
    CarriedTime(Host host, SteadyClock own) {
        this.host = host;
        UptimeStamp.read(host.disk(), FILE)
                .ifPresent(last -> host.uptime()
                        .ifPresent(now ->
                                last.millisBefore(now).ifPresent(passed -> catchUp(own, last.wallMillis(), passed))));
    }

    private void catchUp(SteadyClock own, long lastMillis, long passedMillis) {
        unbroken = Agreement.isNear(lastMillis + passedMillis, own.wallMillis());
        long behindMillis = lastMillis + passedMillis - passedMillis / DRIFT_PARTS - own.wallMillis();
        // Even small steps are made up, since they add up over restarts.
        own.advance(Math.max(0, behindMillis));
        if (behindMillis >= Agreement.APART_MILLIS) {
            LOG.warn("The wall clock has been set back by {} s since this server last ran.", behindMillis / 1000);
            stepBackMillis = behindMillis + 2 * (passedMillis / DRIFT_PARTS);
        }
    }

    /** The most that the wall clock can have been behind the last process's time at the start, or 0 if it was near or ahead. */
    long stepBackMillis() {
        return stepBackMillis;
    }

    /** Whether the wall clock showed the last process's time, and the uptime since, at the start. */
    boolean isUnbroken() {
        return unbroken;
    }

    /** Saves the time if that is due. Call it often, with the time's lead over the monotonic clock. */
    void note(long leadMillis) {
        long nowMillis = monotonicMillis();
        if (!saving.isDone() || (nowMillis < dueMillis && leadMillis - LEAP_MILLIS < lastLeadMillis)) {
            return;
        }
        // A step back is saved one period late, by when the shards have dropped the dates that it spoils.
        long savedLeadMillis = Math.max(leadMillis, lastLeadMillis);
        lastLeadMillis = leadMillis;
        dueMillis = nowMillis + PERIOD_MILLIS;
        saving = Futures.done()
                .thenComposeAsync(_ -> save(savedLeadMillis), host.fileWork())
                .exceptionally(failure -> {
                    LOG.debug("Cannot write {}", FILE, failure);
                    return null;
                });
    }

    /** The time is read before the uptime, so a pause between them can only make it too early. */
    private CompletableFuture<Void> save(long leadMillis) {
        long ownMillis = monotonicMillis() + leadMillis;
        return host.uptime()
                .map(uptime -> new UptimeStamp(uptime, ownMillis).write(host.disk(), FILE))
                .orElseGet(Futures::done);
    }

    private long monotonicMillis() {
        return Math.floorDiv(host.clock().monotonicNanos(), 1_000_000);
    }
}
