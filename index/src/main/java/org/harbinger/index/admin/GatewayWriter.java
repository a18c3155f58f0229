package org.harbinger.index.admin;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.harbinger.api.ClusterVersion;
import org.harbinger.api.Gateway;
import org.harbinger.cluster.Versions;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.metadata.MetadataCache;
import org.harbinger.index.metadata.MetadataWriter;
import org.harbinger.index.metadata.SharedGateways;
import org.harbinger.index.metadata.Topology;

/** Saves a {@link GatewayWrite}. First it spends the budgets that another cluster may have used, and afterwards it tells the shards. */
record GatewayWriter(
        MetadataCache metadata, MetadataWriter writer, Versions versions, Restores restores, ShardNotices notices) {
    CompletableFuture<List<Gateway>> write(Function<Topology, GatewayWrite> plan) {
        return write(plan, 0);
    }

    /** Unless {@code mostGateways} is 0, a write that adds gateways commits only if that leaves the cluster no more. */
    CompletableFuture<List<Gateway>> write(Function<Topology, GatewayWrite> plan, int mostGateways) {
        return metadata.serve(deadline -> {
            AtomicReference<List<Gateway>> saved = new AtomicReference<>(List.of());
            AtomicBoolean anyExisted = new AtomicBoolean();
            return writer.check(deadline, seen -> plan.apply(seen).edit(seen))
                    .thenCompose(
                            seen -> SharedGateways.resumesAny(plan.apply(seen).gateways(), seen)
                                    ? restores.distrustAgain(deadline)
                                    : Futures.done())
                    .thenCompose(_ -> writer.edit(deadline, seen -> {
                        GatewayWrite write = plan.apply(seen);
                        if (!write.gateways().stream().allMatch(Gateway::relays)) {
                            versions.require(ClusterVersion.PUSHED_READINGS);
                        }
                        saved.set(write.gateways());
                        // One that is as it was counts too, since this may repeat a write that a shard never heard of.
                        anyExisted.set(write.gateways().stream().anyMatch(one -> seen.gateway(one.id()) != null));
                        return mostGateways > 0 && versions.has(ClusterVersion.SAFER_RULES)
                                ? write.editUpTo(mostGateways, seen)
                                : write.edit(seen);
                    }))
                    .thenCompose(
                            written -> anyExisted.get() ? notices.bindToMetadata(written, deadline) : Futures.done())
                    .thenApply(_ -> saved.get());
        });
    }
}
