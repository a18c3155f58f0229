package org.harbinger.lab.burn;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.harbinger.api.Sensor;
import org.harbinger.index.IndexNode;
import org.harbinger.index.calls.Futures;
import org.harbinger.lab.replay.Replay;

/**
 * Holds a write that has its ticket, and delivers it some time after a later write to the same sensor was acknowledged.
 * The delays reach from a millisecond to past the end of most faults, and it delivers each write several times.
 */
final class HoldingProxy {
    private static final int DELIVERIES = 3;
    private static final long LONGEST_HOLD_MILLIS = 300_000;

    /** The later write is aimed at the edge of a fault, and must not be kept from it. */
    private static final Duration PATIENCE = Duration.ofMillis(20);

    private final Replay replay;
    private final RandomGenerator random;
    private final List<String> saved = new ArrayList<>();

    HoldingProxy(Replay replay, RandomGenerator random) {
        this.replay = replay;
        this.random = random;
    }

    /** Makes the {@code later} write. If the cluster issues a ticket first, a write with that ticket is held meanwhile. */
    CompletableFuture<?> holdDuring(Sensor sensor, Supplier<CompletableFuture<?>> later) {
        Function<IndexNode, CompletableFuture<Void>> held = random.nextBoolean()
                ? node -> Futures.discard(node.registry().delete(sensor.id()))
                : node -> Futures.discard(node.registry().put(sensor.withAttributes(Map.of("held", "yes"))));
        CompletableFuture<String> ticket = replay.client().takeTicket();
        CompletableFuture<?> asked = new CompletableFuture<>();
        ticket.whenComplete((_, _) -> asked.complete(null));
        replay.rig().simulation().after(PATIENCE, () -> asked.complete(null));
        return asked.thenCompose(_ -> {
            boolean issued = ticket.state() == Future.State.SUCCESS;
            return later.get().thenRun(() -> {
                for (int n = 0; issued && n < DELIVERIES; n++) {
                    deliverLater(ticket.resultNow(), held, sensor.id());
                }
            });
        });
    }

    /** The held writes that a server acknowledged, which it never should. */
    List<String> saved() {
        return saved;
    }

    private void deliverLater(String ticket, Function<IndexNode, CompletableFuture<Void>> held, String id) {
        Duration hold = Duration.ofMillis(Plan.logUniform(random, 1, LONGEST_HOLD_MILLIS));
        replay.rig()
                .simulation()
                .after(
                        hold,
                        () -> replay.client()
                                .send(ticket, held)
                                .thenRun(() -> saved.add("write order: a write to " + id + " was saved " + hold
                                        + " after a later one")));
    }
}
