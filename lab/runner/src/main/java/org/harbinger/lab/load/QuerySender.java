package org.harbinger.lab.load;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.harbinger.lab.evidence.Witness;
import org.harbinger.lab.traffic.Traffic;

/**
 * Sends traffic open-loop: each request leaves when it is due, however many are unanswered, and is timed from then.
 * All state belongs to the cluster's loop. That loop sends the requests too, unless the cluster has lanes for it.
 */
public final class QuerySender {
    /** A sender that has fallen behind lets the loop take in answers after this many requests. */
    private static final int MOST_IN_A_ROW = 256;

    private final Schedule schedule;
    private final Lane lane;
    private final Traffic traffic;
    private final Witness witness;
    private final CompletableFuture<Void> done = new CompletableFuture<>();
    private int underWay;

    private QuerySender(Schedule schedule, Traffic traffic, Witness witness) {
        this.schedule = schedule;
        this.lane = Lane.of(schedule.cluster());
        this.traffic = traffic;
        this.witness = witness;
    }

    /** Completes when every request has been answered or has failed. Cancelling it stops the sending. */
    public static CompletableFuture<Void> send(Schedule schedule, Traffic traffic, Witness witness) {
        List<Lane> lanes = schedule.cluster().lanes();
        if (!lanes.isEmpty()) {
            return Dealer.deal(schedule, traffic, lanes, witness);
        }
        QuerySender sender = new QuerySender(schedule, traffic, witness);
        schedule.cluster().loop().execute(sender::sendDue);
        return sender.done;
    }

    private void sendDue() {
        long nowNanos = schedule.nowNanos();
        for (int sent = 0; sent < MOST_IN_A_ROW && traffic.hasNext() && traffic.nextNanos() <= nowNanos; sent++) {
            Flight flight = new Flight(traffic.next(), schedule, lane, this::ended);
            if (++underWay > Flight.MOST_UNDER_WAY) {
                flight.failUnsent();
            } else {
                flight.start();
            }
        }
        if (traffic.hasNext() && !done.isCancelled()) {
            lane.loop().schedule(Math.max(0, traffic.nextNanos() - schedule.nowNanos()), this::sendDue);
        }
        finishIfIdle();
    }

    private void ended(Flight flight) {
        flight.tell(witness);
        underWay--;
        finishIfIdle();
    }

    private void finishIfIdle() {
        if (underWay == 0 && !traffic.hasNext()) {
            done.complete(null);
        }
    }
}
