package org.harbinger.cluster.replica;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.harbinger.cluster.ClusterException;
import org.harbinger.cluster.ClusterException.Reason;
import org.harbinger.cluster.QuorumRead;
import org.harbinger.cluster.wire.Envelope;
import org.harbinger.cluster.wire.LogEnd;
import org.harbinger.cluster.wire.Position;

/**
 * Proves without a leader that a replica's log holds every committed entry (after Charapko, Ailijiang and Demirbas,
 * "Linearizable Quorum Reads in Paxos", 2019).
 *
 * <p>The replica asks the other voters where their logs end. If a quorum, with itself, is no further ahead, then it could have
 * won their votes, and so it has all that a new leader must have. Nothing is promised or stored, and no clock is trusted.
 * docs/internals/reads.md has the argument, and {@code quorum-read.pml} checks it.
 *
 * <p>It runs on the loop of {@link ReadRounds}, and knows its replica by its {@link LogTail}. An answer also counts for every
 * earlier round, which is how a lost message is made good.
 */
final class QuorumReads {
    static final long TICK_NANOS = Duration.ofMillis(50).toNanos();

    private static final int REPEAT_TICKS = 4;
    private static final long TIMEOUT_TICKS = ReadRounds.TIMEOUT_TICKS * ReplicaLane.TICK_NANOS / TICK_NANOS;

    private record Round(long number, long tick, CompletableFuture<QuorumRead> callers) {}

    private final Replica replica;
    private final ReadRounds rounds;
    private final NextRound<QuorumRead> next;
    private final ClusterException unavailable;
    private final Deque<Round> open = new ArrayDeque<>();
    private final Map<Seat, LogEnd> latestAnswers = new HashMap<>();
    private long tick;
    private long askedTick;
    private boolean ticking;

    QuorumReads(Replica replica) {
        this.replica = replica;
        this.rounds = replica.server.rounds();
        this.next = new NextRound<>(rounds, this::beginRound);
        this.unavailable = new ClusterException(Reason.UNAVAILABLE, "group " + replica.id() + " cannot reach a quorum");
    }

    /** A lease proves the same, with no question. Thread-safe. */
    CompletableFuture<QuorumRead> read() {
        return replica.lease.point() == null ? next.join() : CompletableFuture.completedFuture(proof(replica.tail()));
    }

    private QuorumRead proof(LogTail tail) {
        return new QuorumRead.Proof(tail.unappliedKeys(), replica.reads.lastPoint(), tail.stuck());
    }

    private void beginRound(CompletableFuture<QuorumRead> callers) {
        open.add(new Round(ask(), tick, callers));
        decide();
        tickLater();
    }

    /** Gives the number of the question. */
    private long ask() {
        long number = replica.reads.newNumber();
        askedTick = tick;
        for (Seat voter : replica.tail().members().voters()) {
            if (!voter.equals(replica.seat)) {
                rounds.silentServers.asked(voter.server());
                rounds.send(
                        voter.server(),
                        replica.address(voter, Envelope.newBuilder().setAskLogEnd(number)));
            }
        }
        return number;
    }

    void onAnswer(Seat voter, LogEnd answer) {
        LogEnd known = latestAnswers.get(voter);
        if (!open.isEmpty()
                && replica.reads.hasIssued(
                        answer.getRound(), known == null ? open.getFirst().number : known.getRound())) {
            latestAnswers.put(voter, answer);
            decide();
        }
    }

    private void tickLater() {
        if (!ticking && !open.isEmpty()) {
            ticking = true;
            rounds.loop.schedule(TICK_NANOS, this::onTick);
        }
    }

    private void onTick() {
        ticking = false;
        tick++;
        decide();
        if (!open.isEmpty() && tick - askedTick >= REPEAT_TICKS) {
            ask();
        }
        tickLater();
    }

    private void decide() {
        while (!open.isEmpty() && decide(open.getFirst(), replica.tail())) {
            open.remove();
        }
        if (open.isEmpty()) {
            latestAnswers.clear();
        }
    }

    /** Says whether the round is over. */
    private boolean decide(Round round, LogTail own) {
        if (!own.testifies() || !replica.isSound()) {
            return round.callers.completeExceptionally(unavailable);
        }
        Map<Seat, Position> ends = endsSince(round, own);
        if (own.members().isQuorum(voter -> ends.containsKey(voter) && !isAhead(ends.get(voter), own))) {
            return round.callers.complete(proof(own));
        }
        boolean hopeless = tick - round.tick >= TIMEOUT_TICKS
                || !own.members().isQuorum(voter -> ends.containsKey(voter) || mayYetAnswer(voter, round));
        Map.Entry<Seat, Position> furthest = ends.entrySet().stream()
                .max(Comparator.comparing(Map.Entry::getValue, RaftModels.COMPLETENESS))
                .orElseThrow();
        if (isAhead(furthest.getValue(), own)
                && (hopeless || (own.members().isQuorum(ends::containsKey) && !replica.reads.isCatchingUp()))) {
            return round.callers.complete(
                    new QuorumRead.Behind(furthest.getKey().server()));
        }
        return hopeless && round.callers.completeExceptionally(unavailable);
    }

    /** Where the voters' logs have ended at some moment since the round began. */
    private Map<Seat, Position> endsSince(Round round, LogTail own) {
        Map<Seat, Position> ends = new LinkedHashMap<>();
        ends.put(replica.seat, own.last());
        for (Seat voter : own.members().voters()) {
            LogEnd answer = latestAnswers.get(voter);
            if (answer != null && answer.hasLast() && counts(answer, round)) {
                ends.put(voter, answer.getLast());
            }
        }
        return ends;
    }

    private boolean mayYetAnswer(Seat voter, Round round) {
        LogEnd answer = latestAnswers.get(voter);
        return (answer == null || !counts(answer, round)) && !rounds.silentServers.contains(voter.server());
    }

    private static boolean counts(LogEnd answer, Round round) {
        return answer.getRound() - round.number >= 0;
    }

    private static boolean isAhead(Position end, LogTail own) {
        return RaftModels.COMPLETENESS.compare(end, own.last()) > 0;
    }
}
