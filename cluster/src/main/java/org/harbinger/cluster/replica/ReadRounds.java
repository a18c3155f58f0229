package org.harbinger.cluster.replica;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.harbinger.cluster.Rpc;
import org.harbinger.cluster.wire.Envelope;
import org.harbinger.cluster.wire.LogEnd;
import org.harbinger.runtime.Clock;
import org.harbinger.runtime.Host;
import org.harbinger.runtime.Loop;
import org.jspecify.annotations.Nullable;

/**
 * Runs the {@link ReadConfirmer} and {@link QuorumReads} of all a server's groups on the loop that has its connections. So the questions of all
 * groups share one frame for each peer, and neither they nor their answers wait for a loop that is applying or
 * planning.
 */
final class ReadRounds {
    /** A round that has had no outcome for four seconds fails. One packet that is lost four times running takes three. */
    static final int TIMEOUT_TICKS = 20;

    /**
     * After a batch of rounds the next waits this long for each group in it, up to a limit. So a busy server trades some
     * latency for far fewer frames and wake-ups, and a lone client does not.
     */
    private static final long GAP_NANOS_PER_GROUP = 500_000;

    private static final long MOST_GAP_NANOS = 1_000_000;

    final Loop loop;
    final SilentServers silentServers;
    final SlowServers slowServers;
    final RollCall rollCall;
    private final Clock clock;
    private final Outbox outbox;
    private final Map<Long, Replica> directory;
    private final Queue<Runnable> wanting = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean due = new AtomicBoolean();

    /** Those that may have a question open, or a lease to renew. They are ticked until they have neither. */
    private final Set<ReadConfirmer> asking = new LinkedHashSet<>();

    private long tick;
    private long nextBatchNanos;
    private volatile boolean declinesLeases;

    ReadRounds(Host host, Rpc rpc, Map<Long, Replica> directory) {
        this.loop = host.networkLoop();
        this.clock = host.clock();
        this.outbox = new Outbox(loop, rpc, Services.READS);
        this.rollCall = new RollCall(outbox, host.newRandom());
        this.directory = directory;
        this.silentServers = new SilentServers(clock);
        this.slowServers = new SlowServers(clock);
        this.nextBatchNanos = clock.monotonicNanos();
    }

    /** How many ticks have run while questions were open. This falls behind the clock while the loop is stalled. */
    long tick() {
        return tick;
    }

    /** Thread-safe. */
    boolean declinesLeases() {
        return declinesLeases;
    }

    /** Thread-safe. */
    void declineLeases(boolean declines) {
        declinesLeases = declines;
    }

    /** Thread-safe. */
    void inNextBatch(Runnable beginRound) {
        wanting.add(beginRound);
        if (!due.get() && due.compareAndSet(false, true)) {
            loop.execute(this::beginRounds);
        }
    }

    void keepTicking(ReadConfirmer reads) {
        if (asking.isEmpty()) {
            loop.schedule(ReplicaLane.TICK_NANOS, this::onTick);
        }
        asking.add(reads);
    }

    /** Thread-safe. */
    void receive(String fromServer, List<Envelope> envelopes) {
        loop.execute(() -> {
            silentServers.heard(fromServer);
            envelopes.forEach(in -> receive(new Seat(fromServer, in.getFromId()), in));
        });
    }

    private void receive(Seat from, Envelope in) {
        if (in.hasRollCall()) {
            rollCall.onCall(from.server(), in.getRollCall());
        } else if (in.hasRollCallAnswer()) {
            rollCall.onAnswer(from.server(), in.getRollCallAnswer());
        } else {
            receiveForGroup(from, in);
        }
    }

    private void receiveForGroup(Seat from, Envelope in) {
        Replica replica = addressee(in);
        if (in.hasAskLogEnd()) {
            LogTail tail = replica == null ? LogTail.NONE : replica.tail();
            LogEnd.Builder end = LogEnd.newBuilder().setRound(in.getAskLogEnd());
            if (tail.testifies()) {
                end.setLast(tail.last());
            }
            send(from.server(), Messages.replyTo(in).setLogEnd(end).build());
        } else if (replica != null && in.hasLogEnd()) {
            replica.quorumReads.onAnswer(from, in.getLogEnd());
        } else if (replica != null) {
            replica.reads.receive(from, in);
        }
    }

    /** Null unless this server has the very replica that a message is for. */
    private @Nullable Replica addressee(Envelope in) {
        Replica replica = directory.get(in.getGroup());
        return replica != null && in.getToId() == replica.seat.id() && in.getGeneration() == replica.generation()
                ? replica
                : null;
    }

    void send(String toServer, Envelope envelope) {
        outbox.add(toServer, envelope);
    }

    private void beginRounds() {
        long waitNanos = nextBatchNanos - clock.monotonicNanos();
        if (waitNanos > 0) {
            loop.schedule(waitNanos, this::beginRounds);
            return;
        }
        due.set(false);
        int groups = wanting.size();
        nextBatchNanos = clock.monotonicNanos() + Math.min(groups * GAP_NANOS_PER_GROUP, MOST_GAP_NANOS);
        for (int left = groups; left > 0; left--) {
            wanting.remove().run();
        }
    }

    private void onTick() {
        tick++;
        rollCall.begin();
        asking.removeIf(reads -> !reads.tick());
        if (!asking.isEmpty()) {
            loop.schedule(ReplicaLane.TICK_NANOS, this::onTick);
        }
    }
}
