package org.harbinger.index.admin;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.harbinger.api.Gateway;
import org.harbinger.api.Refusal;
import org.harbinger.cluster.Versions;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.RetryDeadline;
import org.harbinger.index.metadata.MetadataCache;
import org.harbinger.index.metadata.MetadataWriter;
import org.harbinger.index.metadata.SharedGateways;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.probe.GatewayCensus;
import org.harbinger.runtime.Host;

/**
 * Saves a {@link GatewayWrite}, and afterwards tells the shards. A gateway that another cluster may have used is resumed in three steps.
 * It must answer this cluster, which shows that it has left the other. Then every budget counts as spent. Only then is it saved.
 */
record GatewayWriter(
        Host host,
        MetadataCache metadata,
        MetadataWriter writer,
        Versions versions,
        Restores restores,
        ShardNotices notices) {
    private static final int MOST_NAMED = 10;

    /** Unless {@code mostGateways} is 0, a write that adds gateways commits only if that leaves the cluster no more. */
    CompletableFuture<List<Gateway>> write(Function<Topology, GatewayWrite> plan, int mostGateways) {
        return metadata.serve(deadline -> resumedBy(plan, deadline)
                .thenCompose(resumed -> silentAmong(resumed)
                        .thenAccept(GatewayWriter::requireNone)
                        .thenCompose(_ -> save(plan, resumed, mostGateways, deadline))));
    }

    /** As in {@link Admin#restoreGateways}. */
    CompletableFuture<List<String>> restore(List<Gateway> saved, boolean mayRun) {
        return metadata.serve(deadline -> writer.check(
                        deadline,
                        seen -> GatewayWrite.ofBackup(saved, mayRun, Set.of(), seen)
                                .edit(seen))
                .thenCompose(seen -> silentAmong(mayRun ? GatewayWrite.toRunAfterRestore(saved, seen) : List.of())
                        .thenCompose(silent -> {
                            Set<String> ids = Set.copyOf(silent);
                            Function<Topology, GatewayWrite> plan =
                                    now -> GatewayWrite.ofBackup(saved, mayRun, ids, now);
                            List<Gateway> resumed =
                                    SharedGateways.resumedAmong(plan.apply(seen).gateways(), seen);
                            return save(plan, resumed, 0, deadline).thenApply(_ -> silent);
                        })));
    }

    private CompletableFuture<List<Gateway>> resumedBy(Function<Topology, GatewayWrite> plan, RetryDeadline deadline) {
        return writer.check(deadline, seen -> plan.apply(seen).edit(seen))
                .thenApply(seen -> SharedGateways.resumedAmong(plan.apply(seen).gateways(), seen));
    }

    private CompletableFuture<List<String>> silentAmong(List<Gateway> gateways) {
        return GatewayCensus.silentAmong(gateways, host, metadata.topology().generation());
    }

    private static void requireNone(List<String> silent) {
        if (!silent.isEmpty()) {
            throw new Refusal(
                    Refusal.Code.CONFLICT,
                    "paused",
                    "a gateway that was paused during a restore is resumed only once it answers this cluster, since another may still"
                            + " be reading its sensors. Check the address, and restart it with this cluster's credentials."
                            + " Nothing was saved. No answer came from: "
                            + String.join(", ", silent.subList(0, Math.min(silent.size(), MOST_NAMED)))
                            + (silent.size() > MOST_NAMED ? " and " + (silent.size() - MOST_NAMED) + " more" : ""));
        }
    }

    /** {@code answered} are the only shared gateways that it may resume. */
    private CompletableFuture<List<Gateway>> save(
            Function<Topology, GatewayWrite> plan, List<Gateway> answered, int mostGateways, RetryDeadline deadline) {
        AtomicReference<List<Gateway>> saved = new AtomicReference<>(List.of());
        AtomicBoolean anyExisted = new AtomicBoolean();
        return (answered.isEmpty() ? Futures.done() : restores.distrustAgain(deadline))
                .thenCompose(_ -> writer.edit(deadline, seen -> {
                    GatewayWrite write = plan.apply(seen);
                    if (!Set.copyOf(answered).containsAll(SharedGateways.resumedAmong(write.gateways(), seen))) {
                        throw new Refusal(
                                Refusal.Code.UNAVAILABLE,
                                "a gateway was changed while it was being resumed; try again");
                    }
                    saved.set(write.gateways());
                    // One that is as it was counts too, since this may repeat a write that a shard never heard of.
                    anyExisted.set(write.gateways().stream().anyMatch(one -> seen.gateway(one.id()) != null));
                    return mostGateways > 0 ? write.editUpTo(mostGateways, seen) : write.edit(seen);
                }))
                .thenCompose(written -> anyExisted.get() ? notices.bindToMetadata(written, deadline) : Futures.done())
                .thenApply(_ -> saved.get());
    }
}
