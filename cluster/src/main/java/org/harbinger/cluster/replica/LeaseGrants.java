package org.harbinger.cluster.replica;

import io.microraft.RaftEndpoint;
import io.microraft.impl.state.RaftState;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The leader's side of each {@link ReadLease}: it commits no entry before every holder has logged it, on its disk or only in memory.
 *
 * <p>Nothing is stored, and a new leader is told nothing. Every lease of an earlier term was asked for before the
 * election, so it takes each member for a holder from then on, until the member has answered in the new term or such a
 * lease would have lapsed. The last leader is known to have logged its own entries, so its death delays the next write,
 * but not the entry that begins the term, which is all that reads wait for.
 *
 * <p>A follower that keeps writes waiting gets no lease for a while, and its reads take rounds.
 */
final class LeaseGrants {
    /** The extra covers the drift of both clocks, and suspends that are too short to notice. */
    private static final long HONOUR_NANOS =
            ReadLease.NANOS + Duration.ofMillis(50).toNanos();

    private static final long SLOW_NANOS = Duration.ofMillis(150).toNanos();
    private static final long REFUSE_NANOS = Duration.ofSeconds(2).toNanos();

    /** What this leader owes one member. */
    private static final class Holder {
        long untilNanos;
        /** Whether that is for a lease which an earlier leader may have granted. */
        boolean inherited;
        /** How far its log is known to match without its saying so. */
        long knownIndex;

        /** The entry that it has lacked for longest while a majority had it, or 0. */
        long lackedIndex;

        long lackedSinceNanos;
        long refusedUntilNanos;

        Holder(long nowNanos) {
            untilNanos = nowNanos;
            refusedUntilNanos = nowNanos;
        }

        void refuseIfSlow(long nowNanos) {
            if (lackedIndex != 0 && nowNanos - lackedSinceNanos > SLOW_NANOS) {
                refusedUntilNanos = nowNanos + REFUSE_NANOS;
            }
        }
    }

    private final Replica replica;
    private @Nullable Seat lastLeader;
    private int lastLeaderTerm;

    // Shared with the loop of ReadRounds.
    private final Map<Seat, Holder> holders = new LinkedHashMap<>();
    private int term;
    private long releasedIndex;

    LeaseGrants(Replica replica) {
        this.replica = replica;
    }

    /** Call on a follower that has heard from the leader of its term. */
    void follow(Seat leader) {
        lastLeader = leader;
        lastLeaderTerm = replica.core.state.term();
    }

    /** Call on a leader for each entry that it appends. The first of a term has no command. */
    void appended(int entryTerm, long index) {
        if (entryTerm != term) {
            beginTerm(entryTerm, index);
        }
    }

    private synchronized void beginTerm(int newTerm, long firstIndex) {
        term = newTerm;
        holders.clear();
        RaftState state = replica.core.state;
        state.committedGroupMembers().getMembers().forEach(member -> inherit(member, firstIndex));
        state.effectiveGroupMembers().getMembers().forEach(member -> inherit(member, firstIndex));
    }

    private void inherit(RaftEndpoint member, long firstIndex) {
        if (member instanceof Seat seat && !seat.equals(replica.seat)) {
            Holder holder = new Holder(replica.server.nowNanos());
            holder.untilNanos += HONOUR_NANOS;
            holder.inherited = true;
            boolean madeTheLog = seat.equals(lastLeader) && replica.core.termAt(firstIndex - 1) == lastLeaderTerm;
            holder.knownIndex = madeTheLog ? firstIndex : 0;
            holders.put(seat, holder);
        }
    }

    /**
     * Grants a lease that begins once the follower has applied the index that this returns, or refuses with 0.
     * Thread-safe.
     */
    synchronized long grant(Seat follower, int askedTerm) {
        long nowNanos = replica.server.nowNanos();
        Holder holder = holders.get(follower);
        if (askedTerm != term || holder == null) {
            return 0;
        }
        holder.refuseIfSlow(nowNanos);
        if (nowNanos - holder.refusedUntilNanos < 0) {
            return 0;
        }
        holder.untilNanos = nowNanos + HONOUR_NANOS;
        holder.inherited = false;
        holder.knownIndex = 0;
        return releasedIndex;
    }

    /** How much of what a majority has stored may be committed. The caller must commit it in this step. */
    synchronized long release(long storedIndex) {
        long nowNanos = replica.server.nowNanos();
        for (Seat voter : replica.core.otherVoters()) {
            if (!holders.containsKey(voter)) {
                holders.put(voter, new Holder(nowNanos));
            }
        }
        long index = storedIndex;
        for (Map.Entry<Seat, Holder> each : holders.entrySet()) {
            Holder holder = each.getValue();
            long loggedIndex = replica.followers.loggedBy(each.getKey());
            notePace(holder, loggedIndex, storedIndex, nowNanos);
            if (nowNanos - holder.untilNanos < 0 && !(holder.inherited && loggedIndex > 0)) {
                index = Math.min(index, Math.max(loggedIndex, holder.knownIndex));
            }
        }
        // Raft commits the entries of earlier terms only through one of its own.
        if (index > releasedIndex && replica.core.termAt(index) == term) {
            releasedIndex = index;
        }
        return releasedIndex;
    }

    private static void notePace(Holder holder, long loggedIndex, long storedIndex, long nowNanos) {
        holder.refuseIfSlow(nowNanos);
        if (loggedIndex >= holder.lackedIndex) {
            holder.lackedIndex = loggedIndex < storedIndex ? storedIndex : 0;
            holder.lackedSinceNanos = nowNanos;
        }
    }

    /** Calls back for each follower that holds a lease of this term. */
    synchronized void forEachHolder(Consumer<Seat> action) {
        long nowNanos = replica.server.nowNanos();
        holders.forEach((seat, holder) -> {
            if (!holder.inherited && nowNanos - holder.untilNanos < 0) {
                action.accept(seat);
            }
        });
    }

    /** Forgets members that have left, and gives the time until the next lease lapses. Call on a leader's tick. */
    synchronized long tick() {
        long nowNanos = replica.server.nowNanos();
        holders.entrySet()
                .removeIf(each -> nowNanos - each.getValue().untilNanos >= 0
                        && !replica.core.otherVoters().contains(each.getKey()));
        long soonestNanos = Long.MAX_VALUE;
        for (Holder holder : holders.values()) {
            if (holder.lackedIndex != 0 && nowNanos - holder.untilNanos < 0) {
                soonestNanos = Math.min(soonestNanos, holder.untilNanos - nowNanos);
            }
        }
        return soonestNanos;
    }
}
