package org.harbinger.client;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.Refusal;
import org.harbinger.client.transport.Transport;

/**
 * Keeps one thread from sending searches faster than it can read their answers. Not thread-safe.
 *
 * <p>Sending is far cheaper than reading. A thread that is short of CPU or memory, or that runs slow callbacks, would
 * send everything and then read each answer just too late. So only a few searches leave between two looks at the
 * sockets, and each look reads all that has come (after Mogul and Ramakrishnan, "Eliminating receive livelock", 1996).
 *
 * <p>The others are held, and the newest leaves first, so that a backlog delays no search that comes after it (Maurer,
 * "Fail at scale", 2015). A burst is all sent in the end. Once a search has been held for too long the thread counts as
 * overloaded, and until it is calm again it refuses what it cannot send at once. See journal/collapse.md.
 */
final class SendPacer {
    private static final int SENT_PER_LOOK = 64;
    private static final long BURST_TIMEOUT_NANOS = 3_000_000_000L;
    private static final long OVERLOAD_TIMEOUT_NANOS = 20_000_000;
    /** An overload is over when nothing has been refused for this long. */
    private static final long CALM_NANOS = 500_000_000;

    private static final int MOST_HELD = 65_536;
    private static final CompletableFuture<Long> AT_ONCE = CompletableFuture.completedFuture(0L);

    private record Held(long sinceNanos, CompletableFuture<Long> turn) {}

    private final Transport transport;
    private final Deque<Held> held = new ArrayDeque<>();
    private int sentSinceLook;
    private long overloadedUntilNanos;

    SendPacer(Transport transport) {
        this.transport = transport;
        this.overloadedUntilNanos = transport.monotonicNanos();
    }

    /** Completes when one more search may be sent, with the nanoseconds for which it was held, or fails with a refusal. */
    CompletableFuture<Long> awaitTurn() {
        if (sentSinceLook < SENT_PER_LOOK) {
            countSent();
            return AT_ONCE;
        }
        Held search = new Held(transport.monotonicNanos(), new CompletableFuture<>());
        held.addLast(search);
        if (held.size() > MOST_HELD) {
            refuseOldest(search.sinceNanos);
        }
        return search.turn;
    }

    /** Lets every held search go on, so that a client that is closing can fail them. */
    void releaseAll() {
        while (!held.isEmpty()) {
            held.removeFirst().turn.complete(0L);
        }
    }

    private void countSent() {
        if (++sentSinceLook == SENT_PER_LOOK) {
            transport.schedule(0, this::afterLook); // A timer, unlike a task, runs after the sockets have been read.
        }
    }

    private void afterLook() {
        long nowNanos = transport.monotonicNanos();
        sentSinceLook = 0;
        while (!held.isEmpty() && nowNanos - held.getFirst().sinceNanos > BURST_TIMEOUT_NANOS) {
            refuseOldest(nowNanos);
        }
        while (!held.isEmpty() && sentSinceLook < SENT_PER_LOOK) {
            countSent();
            Held newest = held.removeLast();
            newest.turn.complete(nowNanos - newest.sinceNanos);
        }
        while (!held.isEmpty()
                && overloadedUntilNanos - nowNanos > 0
                && nowNanos - held.getFirst().sinceNanos > OVERLOAD_TIMEOUT_NANOS) {
            refuseOldest(nowNanos);
        }
    }

    private void refuseOldest(long nowNanos) {
        overloadedUntilNanos = nowNanos + CALM_NANOS;
        held.removeFirst()
                .turn
                .completeExceptionally(
                        new Refusal(
                                Refusal.Code.OVER_QUOTA,
                                "this client cannot read answers as fast as it is asked; give it more threads, or quicker callbacks"));
    }
}
