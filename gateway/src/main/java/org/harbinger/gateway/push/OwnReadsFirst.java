package org.harbinger.gateway.push;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.harbinger.api.PushedReading;
import org.harbinger.gateway.Siblings;
import org.harbinger.runtime.Clock;

/**
 * Leaves out a sibling's value if that sensor is read itself at the same time, as when one search asks for both. The cluster could not tell
 * which of the two is the later, and any noise between them would leave the sensor unchecked. Thread-safe.
 */
public final class OwnReadsFirst implements Siblings {
    /** To a server, a read may begin this much earlier than it does here, and end this much later. */
    private static final long PAUSE_NANOS = 250_000_000;

    /** A probe that has not ended by then was never sent. It also bounds how long a value is held. */
    private static final long LONGEST_READ_NANOS = 20_000_000_000L;

    private enum Stage {
        ASKED,
        ANSWERED
    }

    private record Event(String sensor, Stage stage) {}

    private final Consumer<PushedReading> next;
    private final Clock clock;
    private final Executor afterPause;

    /** When each last happened, the oldest first. */
    private final SequencedMap<Event, Long> eventNanos = new LinkedHashMap<>();

    public OwnReadsFirst(Consumer<PushedReading> next, Clock clock) {
        this(next, clock, CompletableFuture.delayedExecutor(PAUSE_NANOS, TimeUnit.NANOSECONDS));
    }

    OwnReadsFirst(Consumer<PushedReading> next, Clock clock, Executor afterPause) {
        this.next = next;
        this.clock = clock;
        this.afterPause = afterPause;
    }

    @Override
    public synchronized void reading(String sensor) {
        note(new Event(sensor, Stage.ASKED));
    }

    @Override
    public synchronized void read(String sensor, boolean gaveValue) {
        eventNanos.remove(new Event(sensor, Stage.ASKED));
        if (gaveValue) {
            note(new Event(sensor, Stage.ANSWERED));
        }
    }

    @Override
    public void accept(PushedReading reading) {
        next.accept(reading);
    }

    @Override
    public void offer(PushedReading reading, long tookNanos) {
        long heardNanos = clock.monotonicNanos();
        afterPause.execute(() -> decide(reading, heardNanos - tookNanos, heardNanos));
    }

    private synchronized void decide(PushedReading reading, long sentNanos, long heardNanos) {
        Long answeredNanos = eventNanos.get(new Event(reading.id(), Stage.ANSWERED));
        if (answeredNanos != null && sentNanos - answeredNanos <= PAUSE_NANOS) {
            return;
        }
        Long askedNanos = eventNanos.get(new Event(reading.id(), Stage.ASKED));
        if (askedNanos != null && isRecent(askedNanos) && isRecent(heardNanos)) {
            afterPause.execute(() -> decide(reading, sentNanos, heardNanos));
        } else {
            next.accept(reading);
        }
    }

    private void note(Event event) {
        eventNanos.putLast(event, clock.monotonicNanos());
        while (!eventNanos.isEmpty() && !isRecent(eventNanos.sequencedValues().getFirst())) {
            eventNanos.pollFirstEntry();
        }
    }

    private boolean isRecent(long nanos) {
        return clock.monotonicNanos() - nanos < LONGEST_READ_NANOS;
    }
}
