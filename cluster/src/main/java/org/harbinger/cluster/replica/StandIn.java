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
final class StandIn {
    private static final long LATE_NANOS = 3 * ReplicaLane.TICK_NANOS / 2;

    /** After this the loop may never come back, and its groups are better off with other leaders. */
    private static final long LONGEST_NANOS = Duration.ofSeconds(10).toNanos();

    private final Host host;
    private final Loop loop;
    private final Outbox outbox;
    private final List<ReplicaLane> lanes;
    private final Map<Long, Replica> directory;

    StandIn(Host host, Rpc rpc, List<ReplicaLane> lanes, Map<Long, Replica> directory) {
        this.host = host;
        this.loop = host.networkLoop();
        this.outbox = new Outbox(loop, rpc, Services.BATCH);
        this.lanes = lanes;
        this.directory = directory;
    }

    void start() {
        loop.repeat(ReplicaLane.TICK_NANOS, this::tick);
    }

    private void tick() {
        long nowNanos = host.clock().monotonicNanos();
        for (ReplicaLane lane : lanes) {
            long stalledNanos = nowNanos - lane.lastTickNanos();
            if (stalledNanos > LATE_NANOS && stalledNanos < LONGEST_NANOS) {
                directory.values().stream()
                        .filter(replica -> replica.lane.equals(lane))
                        .forEach(this::speakFor);
            }
        }
    }

    private void speakFor(Replica replica) {
        ReadState state = replica.reads.published();
        Envelope.Builder body = Envelope.newBuilder().setTerm(state.term());
        Seat leader = state.leader();
        if (state.leading()) {
            body.setPulse(true);
            state.otherVoters().forEach(voter -> outbox.add(voter.server(), replica.address(voter, body)));
        } else if (leader != null && !leader.equals(replica.seat)) {
            outbox.add(leader.server(), replica.address(leader, body.setAlive(Alive.getDefaultInstance())));
        }
    }
}
