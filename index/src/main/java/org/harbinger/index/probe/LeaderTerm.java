package org.harbinger.index.probe;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.harbinger.api.Reading;
import org.harbinger.cluster.Group;
import org.harbinger.core.search.LeaderTimestamp;
import org.harbinger.core.table.SensorTable;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.shard.ShardMachine;
import org.harbinger.index.shard.wire.Applied;
import org.harbinger.index.shard.wire.Command;
import org.harbinger.index.shard.wire.Contacts;
import org.harbinger.index.shard.wire.ShardTime;
import org.harbinger.index.time.ServerClock;
import org.jspecify.annotations.Nullable;

/**
 * One spell of leadership: its shard time, and its entries in the log.
 *
 * <p>Shard time goes on from the last tick in the log at the rate of this process's monotonic clock, starting when this
 * replica applied that tick. It therefore never runs ahead of true time, and loses only what no such replica has seen pass. Each
 * entry names its term, so one whose tick was read under an earlier term changes nothing.
 *
 * <p>It stands still through a suspend too, so no ledger refills, and no reading from before one is vouched for.
 */
final class LeaderTerm {
    /** Where this term's clock began, and the first tick that belongs to it. */
    private record Start(long tickMillis, long nanos, long termStartMillis) {
        long tickMillisAt(long nowNanos) {
            return tickMillis + (nowNanos - nanos) / 1_000_000;
        }
    }

    /** The most that a leader which has restarted adds to a sensor's wait, beyond the time for which it was down. */
    private static final long MOST_UNSAVED_MILLIS = 10_000;

    /** The server whose return let this one be elected may settle a dispute about the time, once the clocks are next compared. */
    private static final long DISPUTE_WAIT_NANOS = 3_000_000_000L;

    private final long id;
    private final Group group;
    private final ServerClock clock;
    private final Runnable onOpened;
    private boolean opening;
    private volatile @Nullable Start start;

    LeaderTerm(long id, Group group, ServerClock clock, Runnable onOpened) {
        this.id = id;
        this.group = group;
        this.clock = clock;
        this.onOpened = onOpened;
    }

    ShardMachine machine() {
        return (ShardMachine) group.machine();
    }

    long id() {
        return id;
    }

    /** Starts the clock once the log shows this term, and proposes the entry that opens it until then.
     * False also while civil time is in doubt, since a leader dates readings.
     */
    boolean establish(ShardTime time) {
        if (time.getTerm() != id) {
            start = null;
            if (!opening) {
                opening = true;
                propose(Contacts.newBuilder().setOpensTerm(true)).whenComplete((_, failure) -> {
                    opening = false;
                    if (failure == null) {
                        onOpened.run();
                    }
                });
            }
        } else if (start == null) {
            long sinceMillis = machine().millisSinceLastTick();
            start = new Start(time.getTickMs() + sinceMillis, clock.monotonicNanos(), time.getTermStartMs());
        }
        if ((clock.isInDoubt() || !clock.isCompared())
                && group.status().voters().size() == 1) {
            clock.noteLeadingAlone();
        }
        Start from = start;
        return from != null
                && !clock.isInDoubt()
                && !(clock.isDisputed() && clock.monotonicNanos() - from.nanos < DISPUTE_WAIT_NANOS);
    }

    /** Stops the clock if the log now shows another term. */
    void follow(ShardTime time) {
        if (time.getTerm() != id) {
            start = null;
        }
    }

    long tickMillis() {
        Start from = start;
        return from == null ? 0 : from.tickMillisAt(clock.monotonicNanos());
    }

    /** Whether to commit a tick for its own sake. While every sensor waits for its budget, nothing else carries one. */
    boolean isTickDue(ShardTime time, SensorTable table) {
        long savedMillis = time.getTickMs();
        return tickMillis() - savedMillis >= MOST_UNSAVED_MILLIS
                && IntStream.range(0, table.slots())
                        .anyMatch(slot -> table.isLive(slot) && table.fullAtMillis(slot) > savedMillis);
    }

    /** Shard time now, or null unless this term is open. Any thread. */
    @Nullable
    LeaderTimestamp timestamp() {
        Start from = start;
        if (from == null) {
            return null;
        }
        long nowNanos = clock.monotonicNanos();
        long expiredTickMillis = from.tickMillisAt(clock.expiredThroughNanos() - Reading.VERIFIED_NANOS);
        return new LeaderTimestamp(
                from.tickMillisAt(nowNanos), Math.max(from.termStartMillis, expiredTickMillis + 1), nowNanos);
    }

    /** Commits an entry with a tick that was read in this task, and gives the number of each of its charges. */
    CompletableFuture<List<Long>> commit(Contacts.Builder entry, long tickMillis, long seenChange) {
        return propose(entry.setTickMs(tickMillis).setSeenChange(seenChange));
    }

    private CompletableFuture<List<Long>> propose(Contacts.Builder entry) {
        return group.propose(Command.newBuilder()
                        .setContacts(entry.setTerm(id))
                        .build()
                        .toByteString())
                .thenApply(result -> Futures.parse(Applied.parser(), result).getSeqsList());
    }
}
