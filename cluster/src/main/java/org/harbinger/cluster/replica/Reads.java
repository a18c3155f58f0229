package org.harbinger.cluster.replica;

import com.google.protobuf.ByteString;
import io.microraft.RaftEndpoint;
import io.microraft.impl.state.RaftState;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.harbinger.cluster.ClusterException;
import org.harbinger.cluster.ClusterException.Reason;
import org.harbinger.cluster.ReadPoint;
import org.harbinger.cluster.wire.Envelope;
import org.harbinger.cluster.wire.ReadAnswer;
import org.harbinger.cluster.wire.ReadAsk;
import org.jspecify.annotations.Nullable;

/**
 * Confirms reads with one round trip, on the leader or a follower, and with no lease or clock.
 *
 * <p>A group has at most three voters, so the leader and any one other are a majority. If both are seen in the leader's
 * term after a read began, no later leader can have committed anything before it, and the leader's commit index covers
 * every earlier write. A follower's question is its own testimony, so the leader answers at once. A leader asks its
 * followers, and takes the first answer.
 *
 * <p>All callers since the last round share the next one. An answer also settles every earlier round, which is how a
 * lost message is made good.
 */
final class Reads {
    private static final int TIMEOUT_TICKS = 4;
    private static final int MAX_ROUNDS = 2_048;

    /** A handover or a quick election is worth waiting for this long. */
    private static final long GRACE_NANOS = Duration.ofMillis(50).toNanos();

    /** The callers that share one question. */
    private static final class Round {
        final CompletableFuture<ReadPoint> callers;
        final long tick;
        long number;
        int term;
        long commitIndex;
        ReadPoint point = new ReadPoint(0, ByteString.EMPTY);

        Round(CompletableFuture<ReadPoint> callers, long tick) {
            this.callers = callers;
            this.tick = tick;
        }
    }

    private final Replica replica;
    private final AtomicReference<@Nullable CompletableFuture<ReadPoint>> next = new AtomicReference<>();
    private final Deque<Round> unanswered = new ArrayDeque<>();
    private final Deque<Round> unapplied = new ArrayDeque<>();
    private final ClusterException unavailable;
    private long lastNumber;
    private volatile boolean possible;
    private volatile long failFastFromNanos;

    Reads(Replica replica) {
        this.replica = replica;
        // A random start keeps an answer to the previous process from matching a round of this one.
        this.lastNumber = replica.lane.random.nextLong();
        this.failFastFromNanos = replica.server.nowNanos();
        this.unavailable = new ClusterException(
                Reason.UNAVAILABLE, "group " + replica.id() + " cannot confirm that it is current");
    }

    /** Thread-safe. */
    CompletableFuture<ReadPoint> confirm() {
        if (!possible && replica.server.nowNanos() - failFastFromNanos >= 0) {
            return CompletableFuture.failedFuture(unavailable);
        }
        CompletableFuture<ReadPoint> shared = next.get();
        if (shared != null) {
            return shared;
        }
        CompletableFuture<ReadPoint> fresh = new CompletableFuture<>();
        shared = next.compareAndExchange(null, fresh);
        if (shared != null) {
            return shared;
        }
        replica.lane.wantRound(this);
        return fresh;
    }

    /** Closes the shared future to new callers, and only then asks. */
    void beginRound() {
        CompletableFuture<ReadPoint> callers = next.getAndSet(null);
        if (callers == null) {
            return;
        }
        if (replica.isClosed() || unanswered.size() + unapplied.size() >= MAX_ROUNDS) {
            callers.completeExceptionally(unavailable);
        } else {
            unanswered.add(new Round(callers, replica.lane.tick()));
            ask();
        }
    }

    /** Call after each step. */
    void advance(boolean isPossible) {
        if (possible != isPossible) {
            failFastFromNanos = replica.server.nowNanos() + GRACE_NANOS;
            possible = isPossible;
            ask();
        }
        completeApplied();
    }

    void tick() {
        boolean hopeless = !possible && replica.server.nowNanos() - failFastFromNanos >= 0;
        failThrough(unanswered, hopeless ? Long.MAX_VALUE : replica.lane.tick() - TIMEOUT_TICKS);
        failThrough(unapplied, replica.lane.tick() - TIMEOUT_TICKS);
        if (!unanswered.isEmpty() && unanswered.getLast().tick < replica.lane.tick() - 1) {
            unanswered.add(new Round(new CompletableFuture<>(), replica.lane.tick()));
            ask();
        }
    }

    void close() {
        failFastFromNanos = replica.server.nowNanos();
        possible = false;
        failThrough(unanswered, Long.MAX_VALUE);
        failThrough(unapplied, Long.MAX_VALUE);
    }

    void onAsk(Seat asker, Envelope in) {
        RaftState state = replica.core.state;
        if (in.getTerm() != state.term() || !replica.gate.isOpen()) {
            return;
        }
        ReadAnswer.Builder answer =
                ReadAnswer.newBuilder().setRound(in.getReadAsk().getRound());
        if (in.getReadAsk().getFromLeader()) {
            replica.send(asker, replica.envelope().setReadAnswer(answer));
        } else if (replica.isLeading() && state.isVotingMember(asker)) {
            answer.setCommitIndex(state.commitIndex()).setStamp(replica.driver.readStamp());
            replica.send(asker, replica.envelope().setReadAnswer(answer));
        }
    }

    void onAnswer(Seat answerer, Envelope in) {
        ReadAnswer answer = in.getReadAnswer();
        Round answered = null;
        for (Round round : unanswered) {
            if (round.number == answer.getRound() && round.term == in.getTerm()) {
                answered = round;
                break;
            }
        }
        if (answered == null || in.getTerm() != replica.core.state.term()) {
            return;
        }
        if (answer.getCommitIndex() > 0) {
            answered.commitIndex = answer.getCommitIndex();
            answered.point = new ReadPoint(answered.point.askedAtNanos(), answer.getStamp());
            settleThrough(answered);
            // Saves waiting for the leader's next append to say the same.
            replica.core.learnCommitted(answer.getCommitIndex());
        } else if (replica.isLeading() && replica.core.state.isVotingMember(answerer)) {
            settleThrough(answered);
        }
    }

    /** Asks for the latest round, and so for all. */
    private void ask() {
        Round round = unanswered.peekLast();
        RaftState state = replica.core.state;
        if (round == null || !possible || state.leader() == null) {
            return;
        }
        boolean leading = replica.isLeading();
        round.number = ++lastNumber;
        round.term = state.term();
        round.commitIndex = state.commitIndex();
        round.point = new ReadPoint(replica.server.nowNanos(), leading ? replica.driver.readStamp() : ByteString.EMPTY);
        if (leading && state.remoteVotingMembers().isEmpty()) {
            settleThrough(round);
            completeApplied();
            return;
        }
        ReadAsk ask = ReadAsk.newBuilder()
                .setRound(round.number)
                .setFromLeader(leading)
                .build();
        for (RaftEndpoint other : leading ? state.remoteVotingMembers() : List.of(state.leader())) {
            replica.send((Seat) other, replica.envelope().setReadAsk(ask));
        }
    }

    private void settleThrough(Round answered) {
        Round round;
        do {
            round = unanswered.remove();
            round.commitIndex = answered.commitIndex;
            round.point = answered.point;
            unapplied.add(round);
        } while (!round.equals(answered));
    }

    private void completeApplied() {
        while (!unapplied.isEmpty() && unapplied.getFirst().commitIndex <= replica.core.state.lastApplied()) {
            Round round = unapplied.remove();
            round.callers.complete(round.point);
        }
    }

    private void failThrough(Deque<Round> rounds, long lastTick) {
        while (!rounds.isEmpty() && rounds.getFirst().tick <= lastTick) {
            rounds.remove().callers.completeExceptionally(unavailable);
        }
    }
}
