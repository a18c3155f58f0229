package org.harbinger.index.search;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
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

    /**
     * Stands between the shared rounds and a read, until that is decided. A stalled round outlasts the reads that give up on it,
     * and would keep their whole queries, rows and all, which are then charged to nobody.
     */
    private static final class Listener {
        private @Nullable ReadBarrier barrier;

        void onLeader(ReadPoint point, @Nullable Throwable failure) {
            if (barrier != null) {
                barrier.onLeader(failure == null ? point : null);
            }
        }

        void onQuorum(QuorumRead read, @Nullable Throwable failure) {
            if (barrier != null) {
                barrier.onQuorum(failure == null ? read : null);
            }
        }
    }

    private final Group group;
    private final Loop loop;
    private final Listener listener = new Listener();
    private @Nullable CompletableFuture<ReadPoint> confirming;
    private Cancellable leaderTimer = () -> {};
    private Cancellable quorumTimer = () -> {};
    private Cancellable deadline = () -> {};
    private boolean mayWait;
    private long retryNanos = 1_000_000;

    ReadBarrier(Group group, Loop loop) {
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
        listener.barrier = this;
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
            confirming.whenCompleteAsync(listener::onLeader, loop);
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
        group.readByQuorum().whenCompleteAsync(listener::onQuorum, loop);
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
        listener.barrier = null;
        leaderTimer.cancel();
        quorumTimer.cancel();
        deadline.cancel();
    }
}
