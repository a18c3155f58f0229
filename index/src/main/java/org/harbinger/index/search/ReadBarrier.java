package org.harbinger.index.search;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.harbinger.cluster.Group;
import org.harbinger.cluster.QuorumRead;
import org.harbinger.cluster.ReadPoint;
import org.harbinger.index.shard.ReadProof;
import org.harbinger.runtime.Cancellable;
import org.harbinger.runtime.Loop;
import org.jspecify.annotations.Nullable;

/**
 * One read's wait for proof that its replica is current, when no lease gives that at once. Confined to the read's loop.
 *
 * <p>It asks the leader first, whose proof leaves nothing in doubt. If that is late it asks a quorum as well, and takes the
 * first proof that will do. It ends without one once no quorum can be reached, so that the client goes elsewhere.
 */
abstract class ReadBarrier {
    /** The longest that a read waits while a quorum still answers. An election takes much less. */
    static final long TIMEOUT_MILLIS = 3_500;

    /** A leader is late after twice its usual time, and this much. */
    private static final long LEADER_LATE_NANOS = 5_000_000;

    private static final long LONGEST_RETRY_NANOS = 40_000_000;

    private final Group group;
    private final Loop loop;
    private final RoundWaits rounds;
    private final List<Cancellable> waits = new ArrayList<>(2);
    private boolean closed;
    private @Nullable CompletableFuture<ReadPoint> confirming;
    private Cancellable leaderTimer = () -> {};
    private Cancellable quorumTimer = () -> {};
    private Cancellable deadline = () -> {};
    private boolean mayWait;
    private long retryNanos = 1_000_000;

    ReadBarrier(Group group, Loop loop, RoundWaits rounds) {
        this.rounds = rounds;
        this.group = group;
        this.loop = loop;
    }

    /** Whether the query is still under way, and the replica still here. */
    abstract boolean isWanted();

    /** What a quorum's proof is worth to this read; null if an entry in doubt may change which sensors it finds. */
    abstract @Nullable ReadProof judge(QuorumRead.Proof proof);

    /** Passes the read on to a server whose replica is further ahead, if it may. */
    abstract boolean passOn(String server);

    /** Called once, unless the read is passed on. Null if there is no proof. */
    abstract void open(@Nullable ReadProof proof);

    /**
     * @param waitNanos how long the query may still wait for sensors, and so may as well wait for the best proof
     * @param mostNanos a bound on the whole wait
     */
    final void await(long waitNanos, long mostNanos) {
        closed = false;
        long timeoutNanos = Math.min(TIMEOUT_MILLIS * 1_000_000, mostNanos);
        mayWait = waitNanos > 0;
        deadline = mayWait
                ? loop.schedule(waitNanos, () -> endWait(Math.max(LONGEST_RETRY_NANOS, timeoutNanos - waitNanos)))
                : loop.schedule(timeoutNanos, this::giveUp);
        quorumTimer = loop.schedule(2 * group.usualRoundNanos() + LEADER_LATE_NANOS, this::askQuorum);
        askLeader();
    }

    private void endWait(long timeoutNanos) {
        mayWait = false;
        deadline = loop.schedule(timeoutNanos, this::giveUp);
        askQuorum();
    }

    private void askLeader() {
        if (isWanted()) {
            confirming = group.confirmRead();
            listenTo(confirming, this::onLeader);
        } else {
            end(null);
        }
    }

    private void onLeader(@Nullable ReadPoint point) {
        if (point == null) {
            leaderTimer = loop.schedule(nextRetryNanos(), this::askLeader);
        } else {
            end(ReadProof.confirmed(point));
        }
    }

    private void askQuorum() {
        quorumTimer.cancel();
        listenTo(group.readByQuorum(), this::onQuorum);
    }

    private void onQuorum(@Nullable QuorumRead read) {
        quorumTimer.cancel();
        quorumTimer = loop.schedule(nextRetryNanos(), this::askQuorum);
        if (isConfirmed()) {
            return;
        }
        switch (read) {
            case QuorumRead.Proof found -> {
                ReadProof proof = judge(found);
                if (proof != null && (!mayWait || proof.isFlawless())) {
                    end(proof);
                } else if (found.stuck() && !mayWait) {
                    end(null);
                }
            }
            case QuorumRead.Behind behind -> {
                if (passOn(behind.server())) {
                    close();
                }
            }
            case null -> end(null);
        }
    }

    /** The listener gets null if the round fails. */
    private <T> void listenTo(CompletableFuture<T> round, Consumer<@Nullable T> listener) {
        BiConsumer<T, @Nullable Throwable> unlessClosed = (result, failure) -> {
            if (!closed) {
                listener.accept(failure == null ? result : null);
            }
        };
        waits.add(rounds.await(round, () -> round.whenCompleteAsync(unlessClosed, loop)));
    }

    private long nextRetryNanos() {
        retryNanos = Math.min(2 * retryNanos, LONGEST_RETRY_NANOS);
        return retryNanos;
    }

    /** On a busy loop the leader's confirmation may be in, but queued behind the task at hand. */
    private boolean isConfirmed() {
        return confirming != null && confirming.state() == Future.State.SUCCESS;
    }

    private void giveUp() {
        if (!isConfirmed()) {
            end(null);
        }
    }

    private void end(@Nullable ReadProof proof) {
        close();
        open(proof);
    }

    private void close() {
        closed = true;
        waits.forEach(Cancellable::cancel);
        leaderTimer.cancel();
        quorumTimer.cancel();
        deadline.cancel();
    }
}
