package org.harbinger.index.search;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.harbinger.cluster.Group;
import org.harbinger.cluster.Replicas;
import org.harbinger.cluster.Rpc;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.Service;
import org.harbinger.index.metadata.ShardRange;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.search.wire.Pin;
import org.harbinger.index.search.wire.PinRenewal;
import org.harbinger.index.shard.ShardMachine;
import org.harbinger.runtime.Loop;

/**
 * Tells every replica of a listing's shards that the listing is still being read, so that it keeps the departure records which later pages
 * need. A replica cannot tell by itself, since the pages so far may have come from other replicas, and other shards. However many
 * pages there are, a server sends each other server one message a second. If that is lost, the next page makes up for it. Thread-safe.
 */
final class PinRenewals {
    private static final long GATHER_NANOS = 1_000_000_000;
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    private final Rpc rpc;
    private final Supplier<Topology> topology;

    /** The earliest change, by group. Guarded by this. */
    private Map<Long, Long> unsent = new TreeMap<>();

    PinRenewals(Rpc rpc, Replicas replicas, Supplier<Topology> topology) {
        this.rpc = rpc;
        this.topology = topology;
        rpc.register(Service.RENEW_PINS.number(), (_, request) -> {
            Futures.parse(PinRenewal.parser(), request).getChangesMap().forEach((id, change) -> {
                Group group = replicas.local(id);
                if (group != null && group.machine() instanceof ShardMachine shard) {
                    shard.renewPin(change);
                }
            });
            return CompletableFuture.completedFuture(ByteString.EMPTY);
        });
    }

    void renew(String kind, List<Pin> pins, Topology metadata, Loop loop) {
        for (Pin pin : pins) {
            for (ShardRange range :
                    QueryShards.rangesOf(kind, pin.getFromCell(), pin.getFromCell() + pin.getCells(), metadata)) {
                note(range.group(), pin.getChange(), loop);
            }
        }
    }

    private synchronized void note(long group, long change, Loop loop) {
        if (unsent.isEmpty()) {
            loop.schedule(GATHER_NANOS, this::send);
        }
        unsent.merge(group, change, Math::min);
    }

    private synchronized Map<Long, Long> takeUnsent() {
        Map<Long, Long> taken = unsent;
        unsent = new TreeMap<>();
        return taken;
    }

    private void send() {
        Map<String, PinRenewal.Builder> byServer = new TreeMap<>();
        takeUnsent().forEach((group, change) -> {
            for (String server : topology.get().membersOf(group)) {
                byServer.computeIfAbsent(server, _ -> PinRenewal.newBuilder()).putChanges(group, change);
            }
        });
        byServer.forEach((server, renewal) -> {
            var _ = rpc.call(
                    server, Service.RENEW_PINS.number(), renewal.build().toByteString(), TIMEOUT);
        });
    }
}
