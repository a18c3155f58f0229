package org.harbinger.index.shard;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.harbinger.cluster.Group;
import org.harbinger.cluster.Replicas;
import org.harbinger.cluster.Rpc;
import org.harbinger.core.plan.Planner;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.Service;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.search.wire.DemandNews;
import org.harbinger.runtime.Clock;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the planners of a shard's replicas in step. Each follower tells the leader what it has been asked, and the leader
 * sends its soft state back. Either message may be lost.
 */
final class DemandGossip {
    private final Clock clock;
    private final Rpc rpc;
    private final Supplier<Topology> topology;
    private final ShardLeader.Factory leaders;

    DemandGossip(Clock clock, Rpc rpc, Replicas replicas, Supplier<Topology> topology, ShardLeader.Factory leaders) {
        this.clock = clock;
        this.rpc = rpc;
        this.topology = topology;
        this.leaders = leaders;
        rpc.register(Service.DEMAND.number(), (_, message) -> {
            DemandNews news = Futures.parse(DemandNews.parser(), message);
            Group group = replicas.local(news.getGroup());
            if (group != null && group.machine() instanceof ShardMachine machine) {
                leaders.betweenBatches(group).execute(() -> hear(news, machine.contents(), group.isLeading()));
            }
            return CompletableFuture.completedFuture(ByteString.EMPTY);
        });
    }

    private void hear(DemandNews news, @Nullable Contents contents, boolean leading) {
        if (contents == null || news.getAdvice() == leading) {
            return;
        }
        if (leading) {
            contents.planner().mergeDemand(news.getBody().toByteArray());
        } else {
            contents.planner().takeSoftState(news.getBody().toByteArray(), clock.wallMillis());
        }
    }

    void share(Group group, boolean leading, Planner planner) {
        byte[] body = leading ? planner.softState() : planner.drainDemand();
        String leader = group.leader();
        if (body.length == 0 || leader == null) {
            return;
        }
        ByteString news = DemandNews.newBuilder()
                .setGroup(group.id())
                .setAdvice(leading)
                .setBody(UnsafeByteOperations.unsafeWrap(body))
                .build()
                .toByteString();
        for (String server : leading ? topology.get().membersOf(group.id()) : List.of(leader)) {
            if (!server.equals(rpc.self())) {
                leaders.batched(group).execute(() -> rpc.send(server, Service.DEMAND.number(), news));
            }
        }
    }
}
