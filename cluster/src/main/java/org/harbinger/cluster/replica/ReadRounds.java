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
import org.harbinger.runtime.Clock;
import org.harbinger.runtime.Host;
import org.harbinger.runtime.Loop;

/**
 * Runs the {@link ReadConfirmer} of all a server's groups on the loop that has its connections. So the questions of all
 * groups share one frame for each peer, and neither they nor their answers wait for a loop that is applying or
 * planning.
 */
final class ReadRounds {
    /**
     * After a batch of rounds the next waits this long for each group in it, up to a limit. So a busy server trades some
     * latency for far fewer frames and wake-ups, and a lone client does not.
     */
    private static final long GAP_NANOS_PER_GROUP = 500_000;

    private static final long MOST_GAP_NANOS = 1_000_000;

    final Loop loop;
    final RecentStalls stalls;
    final SlowServers slowServers;
    private final Clock clock;
    private final Outbox outbox;
    private final Map<Long, Replica> directory;
    private final Queue<ReadConfirmer> wanting = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean due = new AtomicBoolean();

    /** Those that may have a question open, or a lease to renew. They are ticked until they have neither. */
    private final Set<ReadConfirmer> asking = new LinkedHashSet<>();

    private long tick;
    private long nextBatchNanos;

    ReadRounds(Host host, Rpc rpc, Map<Long, Replica> directory) {
        this.loop = host.networkLoop();
        this.clock = host.clock();
        this.outbox = new Outbox(loop, rpc, Services.READS);
        this.directory = directory;
        this.stalls = new RecentStalls(clock.monotonicNanos());
        this.slowServers = new SlowServers(clock);
        this.nextBatchNanos = clock.monotonicNanos();
    }

    /** How many ticks have run while questions were open. This falls behind the clock while the loop is stalled. */
    long tick() {
        return tick;
    }

    /** Thread-safe. */
    void want(ReadConfirmer reads) {
        wanting.add(reads);
        if (!due.get() && due.compareAndSet(false, true)) {
            loop.execute(this::beginRounds);
        }
    }

    /** Thread-safe. Each message is lost unless it is for the very replica that this server has. */
    void receive(String fromServer, List<Envelope> envelopes) {
        loop.execute(() -> {
            for (Envelope in : envelopes) {
                Replica replica = directory.get(in.getGroup());
                if (replica != null
                        && in.getToId() == replica.seat.id()
                        && in.getGeneration() == replica.generation()) {
                    replica.reads.receive(new Seat(fromServer, in.getFromId()), in);
                }
            }
        });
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
            ReadConfirmer reads = wanting.remove();
            if (asking.isEmpty()) {
                loop.schedule(ReplicaLane.TICK_NANOS, this::onTick);
            }
            asking.add(reads);
            reads.beginRound();
        }
    }

    private void onTick() {
        tick++;
        asking.removeIf(reads -> !reads.tick());
        if (!asking.isEmpty()) {
            loop.schedule(ReplicaLane.TICK_NANOS, this::onTick);
        }
    }
}
