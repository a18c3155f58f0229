package org.harbinger.index.search;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.harbinger.api.Query;
import org.harbinger.cluster.Rpc;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.Service;
import org.harbinger.index.probe.BatchTimer;
import org.harbinger.index.search.wire.AskReads;
import org.harbinger.index.search.wire.AskReadsBatch;
import org.harbinger.index.search.wire.ReadsReply;
import org.harbinger.index.search.wire.ReadsReplyBatch;
import org.harbinger.index.search.wire.WantedRead;
import org.harbinger.runtime.Clock;
import org.harbinger.runtime.Host;
import org.harbinger.runtime.Loop;
import org.jspecify.annotations.Nullable;

/**
 * Where this server's queries wait for sensors. Those that want the same reads share one <em>ask</em>, and all the asks of
 * one beat go to each leader's server in one request. Each ask is answered alone, so no query waits for another's sensor.
 * Thread-safe.
 */
final class ProbeCoalescer {
    /** Asks leave this long before the leaders' beat, so as to be in time for it. */
    private static final long EARLY_NANOS = 5_000_000;
    /** How long one set of reads is waited for before asking again, so that one lost reply stalls nothing. */
    private static final int WAVE_MILLIS = 350;
    /** Kept for the request's way to the leader, and the reply's way back. */
    private static final int REPLY_MILLIS = 10;

    private static final long LEAST_WAIT_NANOS = BatchTimer.PERIOD_NANOS + EARLY_NANOS;
    /** Far longer than a leader holds a receipt back. */
    private static final Duration RECEIPT_TIMEOUT = Duration.ofMillis(Query.MAX_WAIT_MILLIS);

    /** One query's wish. {@code wake} runs on its loop, with null if the leader could not be asked in time. */
    record Parked(
            AskReads wants,
            String leader,
            String app,
            long deadlineNanos,
            Loop loop,
            Consumer<@Nullable ReadsReply> wake) {}

    private record Wish(long group, String app, List<String> ids, List<Integer> purposes) {
        static Wish of(Parked parked) {
            List<String> ids = new ArrayList<>();
            List<Integer> purposes = new ArrayList<>();
            for (WantedRead read : parked.wants.getReadsList()) {
                ids.add(read.getId());
                purposes.add(read.getPurpose());
            }
            return new Wish(parked.wants.getGroup(), parked.app, ids, purposes);
        }
    }

    /** Its first query sets its terms. */
    private record Ask(long ticket, long deadlineNanos, Wish wish, List<Parked> queries) {
        /** Whether it will be answered in time for another, and offers about as much for each read. */
        boolean serves(Parked other) {
            Parked first = queries.getFirst();
            for (int i = 0; i < first.wants.getReadsCount(); i++) {
                if (other.wants.getReads(i).getValue()
                        > 2 * first.wants.getReads(i).getValue()) {
                    return false;
                }
            }
            return deadlineNanos - other.deadlineNanos <= 0 && first.leader.equals(other.leader);
        }
    }

    private final Rpc rpc;
    private final Clock clock;
    private final Loop loop;
    private final BatchTimer batchTimer;

    // Confined to the loop.
    private final List<Parked> arrivals = new ArrayList<>();
    private final Map<Long, Ask> byTicket = new LinkedHashMap<>();
    private final Map<Wish, Ask> newestByWish = new HashMap<>();
    /** The servers that owe a receipt. */
    private final Set<String> watched = new HashSet<>();

    private long lastTicket;
    private boolean turnQueued;

    ProbeCoalescer(Host host, Rpc rpc) {
        this.rpc = rpc;
        this.clock = host.clock();
        this.loop = host.networkLoop();
        this.batchTimer = new BatchTimer(loop, clock, EARLY_NANOS);
        // A random start keeps a reply to the previous process from matching an ask of this one.
        this.lastTicket = host.newRandom().nextLong();
        rpc.register(Service.SENSORS_READ.number(), (_, message) -> {
            loop.execute(() -> hear(Futures.parse(ReadsReplyBatch.parser(), message)));
            return CompletableFuture.completedFuture(ByteString.EMPTY);
        });
    }

    /** A query that could not be answered before its deadline is woken at once. Its reads are still made, for the next. */
    void park(Parked query) {
        if (query.deadlineNanos - clock.monotonicNanos() >= LEAST_WAIT_NANOS) {
            enter(query);
            return;
        }
        query.loop.execute(() -> query.wake.accept(ReadsReply.getDefaultInstance()));
        enter(new Parked(query.wants, query.leader, query.app, query.deadlineNanos, loop, _ -> {}));
    }

    private void enter(Parked query) {
        batchTimer.execute(() -> {
            arrivals.add(query);
            queueTurn();
        });
    }

    private void queueTurn() {
        if (!turnQueued) {
            turnQueued = true;
            batchTimer.executeLast(this::turn);
        }
    }

    private void turn() {
        turnQueued = false;
        long nowNanos = clock.monotonicNanos();
        endUnanswered(ask -> ask.deadlineNanos - nowNanos <= 0);
        ask(arrivals, nowNanos);
        arrivals.clear();
        if (!byTicket.isEmpty()) {
            queueTurn();
        }
    }

    private void ask(List<Parked> queries, long nowNanos) {
        Map<String, AskReadsBatch.Builder> byLeader = new LinkedHashMap<>();
        for (Parked query : queries) {
            Wish wish = Wish.of(query);
            Ask ask = newestByWish.get(wish);
            if (ask == null || !ask.serves(query)) {
                ask = new Ask(++lastTicket, query.deadlineNanos, wish, new ArrayList<>(1));
                newestByWish.put(wish, ask);
                byTicket.put(ask.ticket, ask);
                int leftMillis = (int) Math.max(0, (query.deadlineNanos - nowNanos) / 1_000_000 - REPLY_MILLIS);
                byLeader.computeIfAbsent(query.leader, _ -> AskReadsBatch.newBuilder())
                        .addAsks(query.wants.toBuilder()
                                .setTicket(ask.ticket)
                                .setWaitMs(Math.min(WAVE_MILLIS, leftMillis))
                                .setLeftMs(leftMillis)
                                .setApp(query.app));
            }
            ask.queries.add(query);
        }
        byLeader.forEach((leader, batch) -> send(leader, batch.build()));
    }

    /**
     * Most requests are one-way messages, since a receipt costs a packet. One at a time is a call, whose receipt the leader
     * holds back for a while. That call fails as soon as the leader's server is found to be down.
     */
    private void send(String leader, AskReadsBatch batch) {
        if (!watched.add(leader)) {
            rpc.send(leader, Service.READ_SENSORS.number(), batch.toByteString());
            return;
        }
        rpc.call(leader, Service.READ_SENSORS.number(), batch.toByteString(), RECEIPT_TIMEOUT)
                .whenCompleteAsync(
                        (_, failure) -> {
                            watched.remove(leader);
                            if (failure != null) {
                                endUnanswered(
                                        ask -> ask.queries.getFirst().leader.equals(leader));
                            }
                        },
                        loop);
    }

    private void hear(ReadsReplyBatch batch) {
        for (ReadsReply reply : batch.getRepliesList()) {
            end(reply.getTicket(), reply.getNotLeading() ? null : reply);
        }
    }

    /** Ends the asks whose reply is lost. */
    private void endUnanswered(Predicate<Ask> lost) {
        byTicket.values().stream().filter(lost).toList().forEach(ask -> end(ask.ticket, null));
    }

    private void end(long ticket, @Nullable ReadsReply reply) {
        Ask ask = byTicket.remove(ticket);
        if (ask != null) {
            newestByWish.computeIfPresent(ask.wish, (_, newest) -> newest.ticket == ticket ? null : newest);
            ask.queries.forEach(query -> query.loop.execute(() -> query.wake.accept(reply)));
        }
    }
}
