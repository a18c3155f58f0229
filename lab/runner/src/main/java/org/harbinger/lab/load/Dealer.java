package org.harbinger.lab.load;

import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import org.harbinger.lab.evidence.PlannedQuery;
import org.harbinger.lab.evidence.Witness;
import org.harbinger.lab.traffic.Traffic;

/**
 * Deals requests to lanes shortly before they are due, and collects them when they have ended. It does both in batches,
 * so no thread wakes another for a single request. The requests are the same for any number of lanes.
 *
 * <p>All state but the queue of ended requests belongs to the cluster's loop. See journal/light-load.md.
 */
final class Dealer {
    private static final long PERIOD_NANOS = 2_000_000;
    /** A stall of the cluster's loop that is shorter than this delays no request. */
    private static final long AHEAD_NANOS = 50_000_000;
    /** A dealer that has fallen behind collects answers after this many requests. */
    private static final int MOST_IN_A_ROW = 4096;

    private final Schedule schedule;
    private final Traffic traffic;
    private final List<Lane> lanes;
    private final Witness witness;
    private final Queue<Flight> ended = new ConcurrentLinkedQueue<>();
    private final CompletableFuture<Void> done = new CompletableFuture<>();
    private int underWay;

    private Dealer(Schedule schedule, Traffic traffic, List<Lane> lanes, Witness witness) {
        this.schedule = schedule;
        this.traffic = traffic;
        this.lanes = lanes;
        this.witness = witness;
    }

    static CompletableFuture<Void> deal(Schedule schedule, Traffic traffic, List<Lane> lanes, Witness witness) {
        Dealer dealer = new Dealer(schedule, traffic, lanes, witness);
        schedule.cluster().loop().execute(dealer::turn);
        return dealer.done;
    }

    private void turn() {
        boolean dealing = traffic.hasNext() && !done.isCancelled();
        if (dealing) {
            dealUntil(schedule.nowNanos() + AHEAD_NANOS);
        }
        for (Flight flight = ended.poll(); flight != null; flight = ended.poll()) {
            flight.tell(witness);
            underWay--;
        }
        if (dealing || underWay > 0) {
            schedule.cluster().loop().schedule(PERIOD_NANOS, this::turn);
        } else {
            done.complete(null);
        }
    }

    private void dealUntil(long untilNanos) {
        List<List<Flight>> hands = Stream.<List<Flight>>generate(ArrayList::new)
                .limit(lanes.size())
                .toList();
        for (int dealt = 0; dealt < MOST_IN_A_ROW && traffic.hasNext() && traffic.nextNanos() <= untilNanos; dealt++) {
            PlannedQuery request = traffic.next();
            int lane = Math.floorMod(request.client(), lanes.size());
            Flight flight = new Flight(request, schedule, lanes.get(lane), ended::add);
            if (++underWay > Flight.MOST_UNDER_WAY) {
                flight.failUnsent();
            } else {
                hands.get(lane).add(flight);
            }
        }
        for (int lane = 0; lane < lanes.size(); lane++) {
            List<Flight> hand = hands.get(lane);
            if (!hand.isEmpty()) {
                lanes.get(lane).loop().execute(() -> hand.forEach(Flight::startWhenDue));
            }
        }
    }
}
