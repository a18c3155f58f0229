package org.harbinger.index.metadata;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.harbinger.cluster.Group;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.RetryDeadline;
import org.harbinger.index.metadata.wire.Entry;
import org.harbinger.index.metadata.wire.IssuedTickets;
import org.harbinger.index.metadata.wire.TicketRange;
import org.harbinger.runtime.Clock;
import org.jspecify.annotations.Nullable;

/**
 * Issues tickets on the metadata leader. Each is higher than all that were issued before it was asked for. Thread-safe.
 *
 * <p>The issuer reserves a range of numbers in the metadata, above every earlier range, and hands them out from memory. Each
 * request makes a confirmed read of the metadata, which shows that no other server has reserved a range since. So the order
 * rests on no clock, and most tickets cost no write to a disk. A server that asks from afar makes that read itself, at the same time.
 *
 * <p>The numbers also rise by one each microsecond. {@link Tickets} uses that for requests that carry no ticket.
 */
final class TicketIssuer {
    /** 17 seconds' worth. Over that, two clocks drift apart by less than the time within which writes are simultaneous. */
    private static final long RANGE = 1L << 24;

    /** A forced recovery may forget ranges. An epoch is at least a second, in which far fewer numbers are used up. */
    private static final long TICKETS_AN_EPOCH = 1L << 30;

    /** If the wall clock gains this much between two tickets, the monotonic one may have stood still in a suspend. */
    private static final long SUSPEND_MILLIS = 20;

    /**
     * The ranges that this server has reserved one after another, while its clock ran.
     *
     * @param startNanos when the number was {@code from}. No lower ticket was issued after that.
     */
    private record Run(long epoch, long from, long startNanos, long to) {
        long numberAt(long nanos) {
            return from + TimeUnit.NANOSECONDS.toMicros(nanos - startNanos);
        }

        TicketRange range(long reached) {
            return TicketRange.newBuilder()
                    .setFrom(from)
                    .setTo(to)
                    .setReached(reached)
                    .build();
        }
    }

    private final Clock clock;
    private final MetadataCache metadata;
    private @Nullable Run run;
    private long next;
    private long lastIssuedNanos;
    private long lookedNanos;
    private long lookedWallMillis;
    private CompletableFuture<Void> reserving = Futures.done();

    TicketIssuer(Clock clock, MetadataCache metadata) {
        this.clock = clock;
        this.metadata = metadata;
        this.lastIssuedNanos = clock.monotonicNanos();
    }

    /** Issues {@code count} consecutive numbers, if {@code group}, this server's replica of the metadata, leads. Tries once. */
    CompletableFuture<IssuedTickets> issue(Group group, int count) {
        return issueAfter(group.confirmRead(), group, count);
    }

    /** The same at once, for a caller that confirms this server's lead itself, by a read that begins after its request did. */
    CompletableFuture<IssuedTickets> issueUnconfirmed(Group group, int count) {
        return issueAfter(Futures.done(), group, count);
    }

    private CompletableFuture<IssuedTickets> issueAfter(CompletableFuture<?> confirmed, Group group, int count) {
        return confirmed.thenComposeAsync(
                _ -> {
                    Topology seen = metadata.topology();
                    if (!group.isLeading() || seen.version() == 0) {
                        throw RetryDeadline.notYet("the metadata has no leader");
                    }
                    return take(seen, count)
                            .map(CompletableFuture::completedFuture)
                            .orElseGet(() -> reserve(seen).thenCompose(_ -> issue(group, count)));
                },
                group.loop());
    }

    private synchronized Optional<IssuedTickets> take(Topology seen, int count) {
        long nowNanos = clock.monotonicNanos();
        if (wasSuspended(nowNanos)) {
            run = null;
        }
        if (run == null || !holdsRange(run, seen)) {
            return Optional.empty();
        }
        long first = Math.max(next, run.numberAt(nowNanos));
        if (first + count > run.to) {
            return Optional.empty();
        }
        next = first + count;
        lastIssuedNanos = nowNanos;
        return Optional.of(IssuedTickets.newBuilder()
                .setClusterId(seen.clusterId())
                .setEpoch(run.epoch)
                .setFirst(first)
                .setRange(run.range(run.numberAt(nowNanos)))
                .build());
    }

    private static boolean holdsRange(Run run, Topology seen) {
        return run.epoch == seen.epoch() && run.to == seen.tickets().getTo();
    }

    private boolean wasSuspended(long nowNanos) {
        long wallMillis = clock.wallMillis();
        long passedMillis = TimeUnit.NANOSECONDS.toMillis(nowNanos - lookedNanos);
        boolean suspended =
                wallMillis - lookedWallMillis > passedMillis + passedMillis / Tickets.DRIFT_ONE_IN + SUSPEND_MILLIS;
        lookedNanos = nowNanos;
        lookedWallMillis = wallMillis;
        return suspended;
    }

    private synchronized CompletableFuture<Void> reserve(Topology seen) {
        if (!reserving.isDone()) {
            return reserving;
        }
        long nowNanos = clock.monotonicNanos();
        long free = Math.max(seen.tickets().getTo(), seen.epoch() * TICKETS_AN_EPOCH + 1);
        Run begun = run != null && holdsRange(run, seen)
                ? run
                : new Run(seen.epoch(), free, nowNanos - quietNanos(nowNanos), free);
        long reached = begun.numberAt(nowNanos);
        Run longer = new Run(begun.epoch, begun.from, begun.startNanos, Math.max(free, reached) + RANGE);
        Entry entry = Entry.newBuilder().setTickets(longer.range(reached)).build();
        reserving = metadata.write(seen, List.of(entry)).thenRun(() -> adopt(longer, free));
        return reserving;
    }

    /** For how long nobody has issued a ticket, up to the longest that a request waits. */
    private long quietNanos(long nowNanos) {
        return Math.min(
                RetryDeadline.USUAL_NANOS, Math.min(nowNanos - metadata.ledSinceNanos(), nowNanos - lastIssuedNanos));
    }

    private synchronized void adopt(Run reserved, long free) {
        run = reserved;
        next = free;
    }
}
