package org.harbinger.client;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.harbinger.api.Refusal;
import org.harbinger.client.transport.Line;
import org.harbinger.wire.Json;
import tools.jackson.databind.JsonNode;

/**
 * Gets each write a ticket that was issued after it was asked for, and is higher than those asked for before it. One
 * request is under way at a time, for all the writes that were waiting when it left. Thread-safe.
 */
final class TicketQueue {
    static final String HEADER = "harbinger-ticket";

    /** The most that a server issues at once. */
    private static final int MOST_AT_ONCE = 1_000;

    private static final int MOST_WAITING = 8 * MOST_AT_ONCE;

    private static final long EXPIRY_PERIOD_NANOS = 100_000_000;

    private record Waiter(Future<?> write, CompletableFuture<String> ticket, long sinceNanos) {}

    private final Supplier<ClientLane> lanes;
    private final LongSupplier monotonicNanos;
    private final Map<String, String> headers;
    private final Queue<Waiter> waiting = new ArrayDeque<>();
    private boolean fetching;

    TicketQueue(Supplier<ClientLane> lanes, Map<String, String> headers) {
        this.lanes = lanes;
        this.monotonicNanos = lanes.get()::nowNanos;
        this.headers = headers;
    }

    /** The result may never complete if {@code write} is given up first. */
    CompletableFuture<String> take(Future<?> write) {
        Waiter waiter = new Waiter(write, new CompletableFuture<>(), monotonicNanos.getAsLong());
        synchronized (this) {
            if (waiting.size() >= MOST_WAITING) {
                return CompletableFuture.failedFuture(
                        new Refusal(Refusal.Code.OVER_QUOTA, "this client has too many requests under way"));
            }
            waiting.add(waiter);
            if (fetching) {
                return waiter.ticket;
            }
            fetching = true;
        }
        fetch();
        return waiter.ticket;
    }

    private void fetch() {
        List<Waiter> batch = nextBatch();
        if (batch.isEmpty()) {
            return;
        }
        ApiRequest<List<String>> request = new ApiRequest<>(
                ApiRequest.Kind.TICKETS,
                waitMillis -> new Line.Message("POST", "/v1/tickets?count=" + batch.size(), headers, new byte[0]),
                0,
                (reply, server, sentNanos) -> read(reply, batch.size()),
                reply -> true,
                null);
        ClientLane lane = lanes.get();
        CompletableFuture<List<String>> issued = lane.submit(() -> {
            keepExpiring(batch, lane);
            return lane.call(request);
        });
        issued.whenComplete((tickets, failure) -> {
            fetch();
            for (int i = 0; i < batch.size(); i++) {
                if (failure == null) {
                    batch.get(i).ticket.complete(tickets.get(i));
                } else {
                    batch.get(i).ticket.completeExceptionally(failure);
                }
            }
        });
    }

    /** The request's own deadline is not enough, since a write may have waited as long for the request before it. */
    private void keepExpiring(List<Waiter> batch, ClientLane lane) {
        long nowNanos = monotonicNanos.getAsLong();
        for (Waiter waiter : batch) {
            if (!waiter.ticket.isDone() && nowNanos - waiter.sinceNanos > HttpCall.TICKETS_DEADLINE_NANOS) {
                waiter.ticket.completeExceptionally(
                        new Refusal(Refusal.Code.UNAVAILABLE, "no server issued a ticket in time"));
            }
        }
        if (!batch.get(batch.size() - 1).ticket.isDone()) {
            lane.schedule(EXPIRY_PERIOD_NANOS, () -> keepExpiring(batch, lane));
        }
    }

    private synchronized List<Waiter> nextBatch() {
        List<Waiter> batch = new ArrayList<>();
        while (!waiting.isEmpty() && batch.size() < MOST_AT_ONCE) {
            Waiter next = waiting.remove();
            if (!next.write.isDone()) {
                batch.add(next);
            }
        }
        fetching = !batch.isEmpty();
        return batch;
    }

    private static List<String> read(Line.Response reply, int count) throws IOException {
        JsonNode issued = Json.MAPPER.readTree(reply.body(), 0, reply.length());
        List<String> tickets = new ArrayList<>(List.of(issued.path("ticket").asString("")));
        issued.path("more").forEach(ticket -> tickets.add(ticket.asString("")));
        if (tickets.size() != count || !tickets.stream().allMatch(ticket -> ticket.matches("[!-~]+"))) {
            throw new IOException("its reply does not hold the tickets that were asked for");
        }
        return tickets;
    }
}
