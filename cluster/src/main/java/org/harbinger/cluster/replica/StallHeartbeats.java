package org.harbinger.cluster.replica;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.harbinger.cluster.Rpc;
import org.harbinger.cluster.wire.Alive;
import org.harbinger.cluster.wire.Envelope;
import org.harbinger.runtime.Host;
import org.harbinger.runtime.Loop;

/**
 * Tells peers, from the network's loop, that the replicas of a loop which has fallen behind are alive. Those loops give
 * way to queries, and on a new process to the compiler too, so they can stall for longer than an election's timeout on
 * every server at once. An election then would only add to the work. Pulses promise nothing, so no safety rests on this.
 */
final class StallHeartbeats {
    private static final long LATE_NANOS = 3 * ReplicaLane.TICK_NANOS / 2;

    /** After this the loop may never come back, and its groups are better off with other leaders. */
    private static final long LONGEST_NANOS = Duration.ofSeconds(10).toNanos();

    private final Host host;
    private final Loop loop;
    private final Outbox outbox;
    private final List<ReplicaLane> lanes;
    private final Map<Long, Replica> directory;

    StallHeartbeats(Host host, Rpc rpc, List<ReplicaLane> lanes, Map<Long, Replica> directory) {
        this.host = host;
        this.loop = host.networkLoop();
        this.outbox = new Outbox(loop, rpc, Services.BATCH);
        this.lanes = lanes;
        this.directory = directory;
    }

    void start() {
        loop.repeat(ReplicaLane.TICK_NANOS, this::tick);
    }

    /** Answers leaders for the followers of a lane that is stalled, or still loading them. Thread-safe. */
    void answerIfStalled(ReplicaLane lane, String fromServer, List<Envelope> envelopes) {
        if (isStalled(lane)) {
            loop.execute(() -> envelopes.stream()
                    .filter(in -> in.hasAppend() || in.hasPulse() || in.hasOffer())
                    .forEach(in -> outbox.add(
                            fromServer,
                            Messages.replyTo(in)
                                    .setTerm(in.getTerm())
                                    .setAlive(Alive.getDefaultInstance())
                                    .build())));
        }
    }

    private void tick() {
        for (ReplicaLane lane : lanes) {
            if (isStalled(lane)) {
                directory.values().stream()
                        .filter(replica -> replica.lane.equals(lane))
                        .forEach(this::pulseIfLeading);
            }
        }
    }

    private boolean isStalled(ReplicaLane lane) {
        long stalledNanos = host.clock().monotonicNanos() - lane.lastTickNanos();
        return stalledNanos > LATE_NANOS && stalledNanos < LONGEST_NANOS;
    }

    private void pulseIfLeading(Replica replica) {
        ReadState state = replica.reads.published();
        if (state.leading()) {
            Envelope.Builder pulse = Envelope.newBuilder().setTerm(state.term()).setPulse(true);
            state.otherVoters().forEach(voter -> outbox.add(voter.server(), replica.address(voter, pulse)));
        }
    }
}
