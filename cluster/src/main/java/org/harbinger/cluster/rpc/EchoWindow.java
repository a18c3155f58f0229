package org.harbinger.cluster.rpc;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.harbinger.runtime.Clock;
import org.harbinger.runtime.Uplink;

/**
 * Finds out how much of what a server sent is stuck in the network. Sockets cannot say: the kernel takes a whole answer
 * at once, and the queue may be in a switch. Thread-safe.
 *
 * <p>So as bytes go out, small echoes go to other servers, and wait in the same queues. When one returns, all that was
 * counted before it has left. What was counted since is queued, less what the network holds when it
 * flows freely. That is heeded only during <em>congestion</em>, which begins after
 * a long run of echoes that were not back in their usual time, and ends after a long run that were. A pause of this
 * process sends no echoes, so it is not taken for congestion. Nor is silence: a server that is cut off still answers.
 */
final class EchoWindow implements Uplink {
    private static final long BYTES_PER_ECHO = 64 << 10;
    private static final long LEAST_GAP_NANOS = 10_000_000;
    /** An echo is late if it takes this much longer than the quickest of the last few minutes. */
    private static final long SLACK_NANOS = 20_000_000;

    private static final long LONGEST_USUAL_NANOS = 100_000_000;
    private static final long MEMORY_NANOS = 120_000_000_000L;
    private static final int ECHOES_TO_BEGIN = 12;
    private static final long QUIET_TO_END_NANOS = 2_000_000_000;
    /** With no echo back for this long, one is taken as lost and another is sent. */
    private static final long LOST_NANOS = 100_000_000;

    private static final long SILENCE_NANOS = 1_000_000_000;

    private final Clock clock;
    private final Supplier<CompletableFuture<Boolean>> echo;
    private final AtomicLong countedBytes = new AtomicLong();
    private volatile long heardNanos;
    private volatile boolean congested;
    private volatile long echoedBytes;
    private volatile long lastEchoNanos;

    // Guarded by this.
    private long leftBytes;
    /** What the network carries in an echo's usual time, at its latest rate. That much is on its way, not queued. */
    private long flowingBytes;

    private int echoesSinceTimely;
    private long lastLateNanos;
    private long quickestNanos = LONGEST_USUAL_NANOS;
    private long quickestBeforeNanos = LONGEST_USUAL_NANOS;
    private long forgetAtNanos;

    /** {@code echo} sends one to some live server, and completes with whether it returned. */
    EchoWindow(Clock clock, Supplier<CompletableFuture<Boolean>> echo) {
        this.clock = clock;
        this.echo = echo;
        this.heardNanos = clock.monotonicNanos() - SILENCE_NANOS;
        this.lastEchoNanos = heardNanos;
        this.forgetAtNanos = heardNanos;
    }

    /** Notes that anything at all has come from another server. */
    void heard() {
        heardNanos = clock.monotonicNanos();
    }

    @Override
    public void count(long bytes) {
        if (countedBytes.addAndGet(bytes) - echoedBytes >= BYTES_PER_ECHO) {
            echoUnlessSentWithin(LEAST_GAP_NANOS);
        }
    }

    @Override
    public long queuedBytes() {
        if (!congested) {
            return 0;
        }
        long nowNanos = clock.monotonicNanos();
        // Nothing is counted while the window is full, and only an echo can open it.
        echoUnlessSentWithin(countedBytes.get() > echoedBytes ? LEAST_GAP_NANOS : LOST_NANOS);
        synchronized (this) {
            boolean silent = nowNanos - heardNanos >= SILENCE_NANOS;
            return silent ? 0 : Math.max(0, countedBytes.get() - leftBytes - flowingBytes);
        }
    }

    private void echoUnlessSentWithin(long gapNanos) {
        long sentNanos = clock.monotonicNanos();
        if (sentNanos - lastEchoNanos < gapNanos) {
            return;
        }
        long bytes = countedBytes.get();
        long aheadBytes;
        synchronized (this) {
            if (sentNanos - lastEchoNanos < gapNanos) {
                return;
            }
            lastEchoNanos = sentNanos;
            echoedBytes = bytes;
            if (sentNanos - heardNanos >= SILENCE_NANOS) {
                leftBytes = bytes;
                return;
            }
            aheadBytes = bytes - leftBytes;
            if (++echoesSinceTimely >= ECHOES_TO_BEGIN) {
                congested = true;
                lastLateNanos = sentNanos;
            }
        }
        var _ = echo.get().thenAccept(back -> {
            if (back) {
                returned(bytes, aheadBytes, sentNanos);
            }
        });
    }

    private synchronized void returned(long bytes, long aheadBytes, long sentNanos) {
        long nowNanos = clock.monotonicNanos();
        if (nowNanos - forgetAtNanos >= 0) {
            forgetAtNanos = nowNanos + MEMORY_NANOS;
            quickestBeforeNanos = quickestNanos;
            quickestNanos = LONGEST_USUAL_NANOS;
        }
        long tookNanos = nowNanos - sentNanos;
        quickestNanos = Math.min(quickestNanos, tookNanos);
        long usualNanos = Math.min(quickestNanos, quickestBeforeNanos) + SLACK_NANOS;
        if (bytes >= leftBytes) {
            leftBytes = bytes;
            flowingBytes = (long) ((double) aheadBytes * usualNanos / Math.max(tookNanos, LEAST_GAP_NANOS));
        }
        if (tookNanos > usualNanos) {
            lastLateNanos = nowNanos;
        } else {
            echoesSinceTimely = 0;
            congested = congested && nowNanos - lastLateNanos < QUIET_TO_END_NANOS;
        }
    }
}
