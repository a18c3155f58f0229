package org.harbinger.index.metadata;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.harbinger.api.Refusal;
import org.harbinger.cluster.Replicas;
import org.harbinger.cluster.Rpc;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.GroupReads;
import org.harbinger.index.calls.RequestArrival;
import org.harbinger.index.calls.RetryDeadline;
import org.harbinger.index.calls.Ticket;
import org.harbinger.index.calls.WriteOrder;
import org.harbinger.index.metadata.wire.TicketRange;
import org.harbinger.index.metadata.wire.WriteStamp;
import org.harbinger.runtime.Clock;
import org.jspecify.annotations.Nullable;

/**
 * Gets tickets for clients, and gives each write its {@link WriteOrder}. Thread-safe.
 *
 * <p>A request without a ticket is given one here. That may be long after it arrived, so the ticket alone would let it
 * undo a write that came in between. But ticket numbers count the issuer's microseconds, so the wait can be taken off:
 * that gives the highest ticket that the request may follow. No two servers' clocks are compared. If the issuer changed
 * during the wait, the former one's numbers are counted on from when this server learnt of its range.
 */
public final class Tickets {
    /** The most for one call. */
    public static final int MAX_COUNT = 1_000;

    /** Two monotonic clocks may differ in speed by this much. */
    static final int DRIFT_ONE_IN = 500;

    /** More than are reserved while one request waits, unless the metadata leader keeps changing. */
    private static final int RANGES_KEPT = 8;

    /** A write's order, and metadata that was current after its rows were read, in which its ticket is good. */
    public record Admission(WriteOrder order, Topology topology, LongConsumer onOvertaken) {
        /** The failure of this write, which has to give way to {@code last}. */
        public Refusal overtaken(String thing, WriteStamp last) {
            onOvertaken.accept(last.getTicket());
            return order.overtaken(thing, last);
        }

        /** What counts of a stored stamp. A ticket that this metadata never reserved is of a history that a recovery gave up. */
        public WriteStamp counted(WriteStamp stored) {
            return stored.getTicket() < topology.tickets().getTo() ? stored : WriteStamp.getDefaultInstance();
        }
    }

    /** A range, and a time by which its issuer's numbers had reached what it says. */
    private record Sample(TicketRange range, long nanos) {}

    /** A ticket whose write had been saved by that time. */
    private record Winner(long clusterId, long epoch, long ticket, long nanos) {}

    private final Clock clock;
    private final Replicas replicas;
    private final MetadataCache metadata;
    private final TicketCalls calls;
    /** The latest ranges in this server's metadata, oldest first. A request may have arrived before the last was reserved. */
    private volatile List<Sample> cached;

    /** The last that overtook a write here. A slow sample puts the issuer's number too low, and must not make the repeat lose to it again. */
    private volatile Winner winner = new Winner(0, 0, 0, 0);

    public Tickets(Clock clock, Rpc rpc, Replicas replicas, MetadataCache metadata) {
        this.clock = clock;
        this.replicas = replicas;
        this.metadata = metadata;
        this.calls = new TicketCalls(rpc, replicas, metadata, new TicketIssuer(clock, metadata));
        this.cached = List.of(new Sample(metadata.topology().tickets(), clock.monotonicNanos()));
        metadata.listen(_ -> {
            TicketRange range = metadata.topology().tickets();
            if (!range.equals(cached.getLast().range)) {
                // Ranges only rise, unless this server has given up its metadata for another.
                Stream<Sample> kept = cached.stream()
                        .skip(Math.max(0, cached.size() + 1 - RANGES_KEPT))
                        .filter(old -> old.range.getTo() < range.getTo());
                cached = Stream.concat(kept, Stream.of(new Sample(range, clock.monotonicNanos())))
                        .toList();
            }
        });
    }

    /** Tickets for a client, in rising order. */
    public CompletableFuture<List<String>> issue(int count, RetryDeadline deadline) {
        Refusal.require(count >= 1 && count <= MAX_COUNT, "count", "must be from 1 to " + MAX_COUNT);
        return deadline.retry(() -> calls.issue(count))
                .thenApply(issued -> LongStream.range(issued.getFirst(), issued.getFirst() + count)
                        .mapToObj(number -> new Ticket(issued.getEpoch(), number).text(issued.getClusterId()))
                        .toList());
    }

    /** Asks for the ticket of a request that has none. Call it before reading anything, which may take long. */
    public void prepare(RetryDeadline deadline) {
        if (deadline.arrival().terms().ticket() == null) {
            var _ = deadline.arrival().order(last -> orderOnArrival(deadline, last));
        }
    }

    /** Reads the metadata, and finds the request's order in it. The caller judges the token, and repeats this if it fails. */
    public CompletableFuture<Admission> admit(RetryDeadline deadline) {
        return admit(deadline, metadata::refresh);
    }

    /**
     * Gives what to call in place of {@link #admit}, for a write to one sensor. Where round trips are long, this server gets a lease on
     * the metadata while the caller reads the sensor's row, and admitting then takes no round trip.
     */
    public Supplier<CompletableFuture<Admission>> admitSoon(RetryDeadline deadline) {
        CompletableFuture<?> leased = GroupReads.isFar(replicas.local(Topology.METADATA_GROUP))
                ? metadata.refreshByLease().handle((_, _) -> true)
                : Futures.done();
        return () -> leased.thenCompose(_ -> admit(deadline, metadata::refreshByLease));
    }

    private CompletableFuture<Admission> admit(RetryDeadline deadline, Supplier<CompletableFuture<Topology>> read) {
        RequestArrival arrival = deadline.arrival();
        String carried = arrival.terms().ticket();
        if (carried != null) {
            return read.get().thenApply(topology -> admission(orderOf(carried, arrival, topology), topology));
        }
        return arrival.order(last -> orderOnArrival(deadline, last)).thenCombine(read.get(), (order, topology) -> {
            if (order.epoch() != topology.epoch()) {
                throw RetryDeadline.notYet("a forced recovery has begun");
            }
            return admission(order, topology);
        });
    }

    private Admission admission(WriteOrder order, Topology topology) {
        return new Admission(
                order,
                topology,
                ticket -> winner = new Winner(topology.clusterId(), topology.epoch(), ticket, clock.monotonicNanos()));
    }

    /** The winner's ticket if this server knew of its write before the request had been here for the simultaneous time, or else 0. */
    private long savedBefore(RequestArrival arrival) {
        Winner known = winner;
        Topology topology = metadata.topology();
        long sinceMillis = TimeUnit.NANOSECONDS.toMillis(clock.monotonicNanos() - known.nanos);
        boolean isOfThisHistory = known.clusterId == topology.clusterId() && known.epoch == topology.epoch();
        return isOfThisHistory && arrival.waitedMillis() - sinceMillis < WriteOrder.SIMULTANEOUS_MILLIS - 1
                ? known.ticket
                : 0;
    }

    private WriteOrder orderOf(String text, RequestArrival arrival, Topology topology) {
        Ticket ticket = Ticket.parse(text, topology.clusterId());
        boolean recovered = ticket.epoch() != topology.epoch();
        if (recovered
                || ticket.number()
                        < topology.lastWrite(MetadataWriter.RESTORE_START).getTicket()) {
            Refusal expired = new Refusal(
                    Refusal.Code.CONFLICT,
                    Ticket.HEADER,
                    "this write's ticket is from before a " + (recovered ? "forced recovery" : "restore")
                            + "; make it again, with a new ticket, if it is still wanted");
            throw arrival.hasSent() ? expired.inDoubt() : expired;
        }
        if (ticket.number() <= 0 || ticket.number() >= topology.tickets().getTo()) {
            throw Ticket.neverIssued();
        }
        return WriteOrder.of(ticket, arrival.terms().mark());
    }

    /** Keeps the {@code last} order, unless it failed or a recovery has ended its ticket. */
    private CompletableFuture<WriteOrder> orderOnArrival(
            RetryDeadline deadline, @Nullable CompletableFuture<WriteOrder> last) {
        RequestArrival arrival = deadline.arrival();
        WriteOrder old = last != null && last.state() == Future.State.SUCCESS ? last.resultNow() : null;
        if (last != null
                && (!last.isDone()
                        || (old != null && old.epoch() == metadata.topology().epoch()))) {
            return last;
        }
        long former = old == null
                ? cached.stream()
                        .mapToLong(sample -> mayFollow(arrival, sample))
                        .reduce(savedBefore(arrival), Math::max)
                : old.mayFollow();
        return deadline.retry(() -> calls.issue(1)).thenApply(issued -> {
            long ticket = issued.getFirst();
            Sample fresh = new Sample(issued.getRange(), clock.monotonicNanos());
            long mayFollow = Math.max(mayFollow(arrival, fresh), Math.min(former, ticket));
            int mark = old == null ? arrival.terms().mark() : old.mark();
            return new WriteOrder(
                    issued.getEpoch(), ticket, mark == 0 ? Long.hashCode(ticket) : mark, mayFollow, false);
        });
    }

    /** The highest ticket that, by this sample, was issued before the request had been here for the simultaneous time. */
    private long mayFollow(RequestArrival arrival, Sample sample) {
        long sinceSampleMicros = TimeUnit.NANOSECONDS.toMicros(clock.monotonicNanos() - sample.nanos)
                + TimeUnit.MILLISECONDS.toMicros(WriteOrder.SIMULTANEOUS_MILLIS - arrival.waitedMillis() - 1);
        long number = sample.range.getReached() + sinceSampleMicros - Math.abs(sinceSampleMicros) / DRIFT_ONE_IN;
        return number < sample.range.getFrom() ? 0 : Math.max(0, Math.min(number, sample.range.getTo() - 1));
    }
}
