package org.harbinger.runtime;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;

/**
 * Lets requests start only as fast as the network can carry their replies. A request is small and its reply is large,
 * so it is the request that waits. Confined to its loop.
 *
 * <p>A burst waits its turn, for seconds if need be. A line that has stood for {@link #STANDING_NANOS} must shrink fast
 * enough to be gone in as long again. Otherwise it is an overload, and whoever cannot start almost at once is refused.
 */
public final class Turnstile {
    private static final long BURST_PATIENCE_NANOS = 3_000_000_000L;
    private static final long STANDING_NANOS = 4_000_000_000L;
    private static final long OVERLOAD_PATIENCE_NANOS = 50_000_000;
    /** In an overload, each second with a line takes this many without one to forgive, so that a lull does not end it. */
    private static final int CALM_PER_CROWDED = 4;

    private static final long LEAST_CALM_NANOS = 4_000_000_000L;
    private static final long MOST_CALM_NANOS = 16_000_000_000L;

    private static final long LOOK_NANOS = 2_000_000;
    private static final int MOST_WAITING = 4_096;
    private static final int REPLIES_AVERAGED = 64;

    private record Waiter(CompletableFuture<Boolean> turn, long sinceNanos) {}

    private final Loop loop;
    private final Clock clock;
    private final Uplink uplink;
    private final long windowBytes;
    private final Deque<Waiter> line = new ArrayDeque<>();
    private long usualReplyBytes;
    private long lineFormedNanos;
    private int longestLine;
    /** The time without a line that would end the overload; 0 if there is none. */
    private long calmOwedNanos;

    private long countedToNanos;

    /**
     * Requests start while fewer than {@code windowBytes} are queued, so the turnstile with the wider window goes
     * first.
     */
    public Turnstile(Loop loop, Clock clock, Uplink uplink, long windowBytes) {
        this.loop = loop;
        this.clock = clock;
        this.uplink = uplink;
        this.windowBytes = windowBytes;
        this.countedToNanos = clock.monotonicNanos();
    }

    /** Whether a request may start now, in which case it has been counted. If not, it can {@link #await} its turn. */
    public boolean tryPass() {
        return line.isEmpty() && take();
    }

    /** Completes on the loop, with true when the request may start or false if it is refused. */
    public CompletableFuture<Boolean> await() {
        if (line.size() >= MOST_WAITING) {
            return CompletableFuture.completedFuture(false);
        }
        long nowNanos = clock.monotonicNanos();
        if (line.isEmpty()) {
            calmOwedNanos = Math.max(0, calmOwedNanos - (nowNanos - countedToNanos));
            lineFormedNanos = nowNanos;
            longestLine = 0;
            countedToNanos = nowNanos;
            loop.schedule(LOOK_NANOS, this::advance);
        }
        Waiter waiter = new Waiter(new CompletableFuture<>(), nowNanos);
        line.add(waiter);
        return waiter.turn;
    }

    /** Notes a reply's size. Requests are counted at the usual size as they start, since their replies come too late. */
    public void replied(long bytes) {
        usualReplyBytes += (bytes - usualReplyBytes) / REPLIES_AVERAGED;
    }

    private boolean take() {
        if (uplink.queuedBytes() >= windowBytes) {
            return false;
        }
        uplink.count(usualReplyBytes);
        return true;
    }

    private void advance() {
        long nowNanos = clock.monotonicNanos();
        longestLine = Math.max(longestLine, line.size());
        if (calmOwedNanos > 0 || isStanding(nowNanos)) {
            long owedNanos = calmOwedNanos + CALM_PER_CROWDED * (nowNanos - countedToNanos);
            calmOwedNanos = calmOwedNanos == 0 ? LEAST_CALM_NANOS : Math.min(owedNanos, MOST_CALM_NANOS);
        }
        countedToNanos = nowNanos;
        long patienceNanos = calmOwedNanos > 0 ? OVERLOAD_PATIENCE_NANOS : BURST_PATIENCE_NANOS;
        while (!line.isEmpty()) {
            boolean inTime = nowNanos - line.getFirst().sinceNanos <= patienceNanos;
            if (inTime && !take()) {
                loop.schedule(LOOK_NANOS, this::advance);
                return;
            }
            Waiter waiter = line.remove();
            loop.execute(() -> waiter.turn.complete(inTime));
        }
    }

    private boolean isStanding(long nowNanos) {
        double shareAllowed = 2 - (double) (nowNanos - lineFormedNanos) / STANDING_NANOS;
        return line.size() > shareAllowed * longestLine;
    }
}
