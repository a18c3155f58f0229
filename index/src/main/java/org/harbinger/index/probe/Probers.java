package org.harbinger.index.probe;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.harbinger.api.ClusterVersion;
import org.harbinger.cluster.ClusterException;
import org.harbinger.cluster.Group;
import org.harbinger.cluster.Replicas;
import org.harbinger.cluster.Rpc;
import org.harbinger.cluster.Versions;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.Service;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.search.wire.AskReads;
import org.harbinger.index.search.wire.ReadsReply;
import org.harbinger.index.shard.ShardLeader;
import org.harbinger.index.shard.ShardMachine;
import org.harbinger.index.shard.ShardState;
import org.harbinger.index.time.ServerClock;
import org.harbinger.runtime.Host;

/** Starts a {@link Prober} for each shard that this server leads, and passes on to it the reads that queries ask for. */
public final class Probers implements ShardLeader.Factory {
    private final Host host;
    private final ServerClock clock;
    private final Replicas replicas;
    private final Versions versions;
    private final Supplier<Topology> topology;
    private final GatewayPort port;
    private final List<BatchTimer> timers;
    private final List<BatchTimer> offBeatTimers;

    public Probers(Host host, ServerClock clock, Rpc rpc, Replicas replicas, Supplier<Topology> topology) {
        this.host = host;
        this.clock = clock;
        this.replicas = replicas;
        this.versions = rpc.versions();
        this.topology = topology;
        this.port = new GatewayPort(host.network(), () -> topology.get().generation());
        this.timers = host.loops().stream()
                .map(loop -> new BatchTimer(loop, host.clock(), 0))
                .toList();
        this.offBeatTimers = host.loops().stream()
                .map(loop -> new BatchTimer(loop, host.clock(), BatchTimer.PERIOD_NANOS / 2))
                .toList();
        rpc.register(Service.READ_SENSORS.number(), new ReadRequests(rpc, host.loops(), this::onLeader));
    }

    @Override
    public ShardLeader start(Group group, ShardState state) {
        return new Prober(
                group,
                batched(group),
                betweenBatches(group),
                state,
                host.newRandom().nextLong() | 1,
                clock,
                port,
                topology);
    }

    @Override
    public BatchTimer batched(Group group) {
        return timers.get(host.loops().indexOf(group.loop()));
    }

    @Override
    public Executor betweenBatches(Group group) {
        return offBeatTimers.get(host.loops().indexOf(group.loop()));
    }

    private CompletableFuture<ReadsReply> onLeader(AskReads ask) {
        long arrivedNanos = clock.monotonicNanos();
        Group group = replicas.local(ask.getGroup());
        if (group == null) {
            return notLeader();
        }
        return Futures.done()
                .thenComposeAsync(
                        _ -> group.machine() instanceof ShardMachine machine
                                        && machine.leader() instanceof Prober prober
                                ? prober.request(ask, arrivedNanos, versions.has(ClusterVersion.RELEASE_0_5))
                                : notLeader(),
                        batched(group));
    }

    private static CompletableFuture<ReadsReply> notLeader() {
        return CompletableFuture.failedFuture(
                new ClusterException(ClusterException.Reason.NOT_LEADER, "this server does not lead the shard"));
    }
}
