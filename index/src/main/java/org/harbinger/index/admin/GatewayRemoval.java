package org.harbinger.index.admin;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.Gateway;
import org.harbinger.api.Refusal;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.RetryDeadline;
import org.harbinger.index.directory.Directory;
import org.harbinger.index.directory.ShardCalls;
import org.harbinger.index.directory.wire.ShardRead;
import org.harbinger.index.metadata.Entries;
import org.harbinger.index.metadata.MetadataWriter;
import org.harbinger.index.metadata.StraySensors;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.metadata.wire.Entry;

/**
 * Deletes a gateway that has no sensors, without stranding one that is being registered meanwhile.
 *
 * <ol>
 *   <li>Close the gateway in the metadata, so that a server with that metadata puts no sensor behind it.
 *   <li>Fence the directory, so that no server with older metadata can. Each partition says if one is on its way.
 *   <li>Delete the gateway if none is, and no shard has one; and otherwise open it again.
 * </ol>
 *
 * <p>If the request stops after the first step, {@link Removals} takes the others. Putting the gateway calls them off.
 */
record GatewayRemoval(
        MetadataWriter writer,
        ShardCalls shards,
        Directory directory,
        Restores restores,
        String id,
        RetryDeadline deadline) {
    /** Says whether there was such a gateway. The first look spares one that is plainly in use from being closed. */
    CompletableFuture<Boolean> run() {
        return deadline.retry(writer.metadata()::refresh)
                .thenCompose(topology -> topology.gateway(id) == null || attemptIn(topology) != 0
                        ? CompletableFuture.completedFuture(Optional.<String>empty())
                        : anySensor(topology))
                .thenCompose(sensor -> {
                    refuseIfUsed(sensor);
                    return writer.edit(deadline, MetadataWriter.gateway(id), this::closing);
                })
                .thenCompose(closed -> closed.gateway(id) == null
                        ? CompletableFuture.completedFuture(false)
                        : carryOn(closed).thenApply(_ -> true));
    }

    private List<Entry> closing(Topology seen) {
        return seen.gateway(id) == null || attemptIn(seen) != 0
                ? List.of()
                : List.of(Entries.of(seen.cluster().toBuilder().putClosedGateways(id, seen.version())));
    }

    /** The steps after the first. */
    CompletableFuture<Void> carryOn(Topology closed) {
        return directory
                .fenceGateway(id, closed.version(), deadline)
                .thenCompose(quiet -> quiet
                        ? deadline.retry(writer.metadata()::refresh).thenCompose(this::anySensor)
                        : CompletableFuture.completedFuture(Optional.of("one that is being registered")))
                .thenCompose(sensor -> (sensor.isEmpty() ? spendIfLeft() : Futures.done())
                        .thenCompose(_ -> writer.metadata()
                                .edit(deadline, seen -> ending(seen, attemptIn(closed), sensor.isEmpty())))
                        .thenAccept(_ -> refuseIfUsed(sensor)));
    }

    /** The deletion is the operator's word that the gateway is off. Until now, another cluster may have read the sensors that left it. */
    private CompletableFuture<Void> spendIfLeft() {
        return StraySensors.awaitedGateways(writer.metadata().topology()).contains(id)
                ? restores.distrustAgain(deadline)
                : Futures.done();
    }

    private List<Entry> ending(Topology seen, long attempt, boolean unused) {
        Gateway gateway = seen.gateway(id);
        if (gateway == null) {
            return List.of();
        }
        if (attempt == 0 || attemptIn(seen) != attempt) {
            throw new Refusal(Refusal.Code.CONFLICT, "gateway " + id + " was put again or came into use meanwhile");
        }
        var cluster = seen.cluster().toBuilder().removeClosedGateways(id);
        if (!unused) {
            return List.of(Entries.of(cluster));
        }
        StraySensors.release(id, cluster);
        return List.of(Entries.of(cluster), Entries.deleted(Entries.of(gateway)));
    }

    private long attemptIn(Topology topology) {
        return topology.cluster().getClosedGatewaysOrDefault(id, 0);
    }

    private CompletableFuture<Optional<String>> anySensor(Topology topology) {
        return Futures.gather(
                        topology.kinds(),
                        kind -> shards.readAll(
                                kind.name(), ShardRead.newBuilder().setGateway(id), deadline))
                .thenApply(replies -> replies.stream()
                        .flatMap(reply -> reply.getSensorsList().stream())
                        .map(sensor -> sensor.getRegistration().getId())
                        .findFirst());
    }

    private void refuseIfUsed(Optional<String> sensor) {
        if (sensor.isPresent()) {
            throw new Refusal(
                    Refusal.Code.CONFLICT,
                    "gateway " + id + " still has sensors, such as " + sensor.get()
                            + "; move or remove them, or pause the gateway");
        }
    }
}
