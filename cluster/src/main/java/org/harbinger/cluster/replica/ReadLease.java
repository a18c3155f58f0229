package org.harbinger.cluster.replica;

import io.microraft.impl.state.RaftState;
import java.time.Duration;
import java.util.Arrays;
import java.util.function.LongPredicate;
import org.harbinger.cluster.ReadPoint;
import org.jspecify.annotations.Nullable;

/**
 * Lets a replica read without a round (Moraru, Andersen and Kaminsky, "Paxos Quorum Leases", 2014).
 *
 * <p>A lease is a confirmed round that lasts. Until it lapses, {@link LeaseGrants} lets no leader commit an entry that
 * this replica has not logged. So whatever any replica has shown is either applied here or waits in this log, and a read
 * that none of the waiting entries touches is current. Any other read takes a round.
 *
 * <p>It is timed from the question, by this replica's clock, and a new term or a suspend ends it. Only a replica that
 * is being read holds one, since it makes writes wait for that replica.
 */
final class ReadLease {
    /** Outlasts the tick of {@link ReadRounds} that renews it. */
    static final long NANOS = Duration.ofMillis(300).toNanos();

    /** Renewals go on for this many ticks after the last read. */
    private static final int LINGER_TICKS = 25;

    /** With more waiting than this, most reads would be touched, and looking would cost more than a round. */
    private static final int MOST_KEYS = 128;

    private static final int MOST_ENTRIES = 16;
    private static final long[] NO_KEYS = {};

    private record Held(ReadPoint point, int term, long sleptMillis) {}

    private final Replica replica;
    private volatile @Nullable Held held;
    private volatile int wantedTicks;

    /** What the entries that are logged and not applied touch; null for everything. */
    private volatile long @Nullable [] unappliedKeys;

    ReadLease(Replica replica) {
        this.replica = replica;
    }

    /** See {@link org.harbinger.cluster.Group#readNow}. Thread-safe. */
    @Nullable
    ReadPoint read(LongPredicate touched) {
        if (wantedTicks != LINGER_TICKS) {
            wantedTicks = LINGER_TICKS;
        }
        Held lease = held;
        long[] keys = unappliedKeys;
        if (lease == null || keys == null || !isInForce(lease)) {
            return null;
        }
        for (long key : keys) {
            if (touched.test(key)) {
                return null;
            }
        }
        return lease.point;
    }

    private boolean isInForce(Held lease) {
        ReadState now = replica.reads.published();
        return now.readable()
                && now.term() == lease.term
                && replica.server.nowNanos() - lease.point.askedAtNanos() < NANOS
                && replica.server.suspends().sleptMillis() == lease.sleptMillis;
    }

    /** Thread-safe. */
    boolean isWanted() {
        return wantedTicks > 0;
    }

    /** On the loop of {@link ReadRounds}. A read that races with this is noted by the next. */
    void tick() {
        wantedTicks = Math.max(0, wantedTicks - 1);
    }

    /**
     * Call once a round that was granted a lease has been applied. Thread-safe.
     *
     * @param sleptMillis the length of all suspends before its question
     */
    void take(ReadPoint point, int term, long sleptMillis) {
        held = new Held(point, term, sleptMillis);
    }

    /** On the replica's loop, after each step, and so before the leader or a follower can hear of a new entry. */
    void advance() {
        unappliedKeys = findUnappliedKeys();
    }

    /** Stops at an entry that touches everything, so a machine is asked about none that follow until it is applied. */
    private long @Nullable [] findUnappliedKeys() {
        RaftState state = replica.core.state;
        long waiting = replica.core.lastIndex() - state.lastApplied();
        if (waiting > (isWanted() ? MOST_ENTRIES : 0)) {
            return null;
        }
        long[] all = NO_KEYS;
        for (long index = state.lastApplied() + 1; index <= replica.core.lastIndex(); index++) {
            long[] keys = state.log().getLogEntry(index).getOperation() instanceof EntryHolder holder
                    ? holder.keys(replica.driver)
                    : null;
            if (keys == null || all.length + keys.length > MOST_KEYS) {
                return null;
            }
            all = Arrays.copyOf(all, all.length + keys.length);
            System.arraycopy(keys, 0, all, all.length - keys.length, keys.length);
        }
        return all;
    }
}
