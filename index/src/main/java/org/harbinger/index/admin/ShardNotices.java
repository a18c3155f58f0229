package org.harbinger.index.admin;

import java.util.concurrent.CompletableFuture;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.Patience;
import org.harbinger.index.directory.ShardCalls;
import org.harbinger.index.map.Topology;
import org.harbinger.index.shard.KindSpecs;
import org.harbinger.index.shard.wire.Command;
import org.harbinger.index.shard.wire.Distrust;
import org.harbinger.index.shard.wire.Open;

/**
 * Takes a saved change of the map to the shards before it is acknowledged. A shard goes by its own server's copy, and may have
 * a majority among servers that are cut off from the map.
 */
record ShardNotices(Announcer announcer, ShardCalls shards) {
    /** Completes once every shard of the kind judges values as {@code saved} says. */
    CompletableFuture<Void> redefine(String kind, Topology saved, Patience patience) {
        Command.Builder command = Command.newBuilder()
                .setOpen(Open.newBuilder().setKind(KindSpecs.of(saved.requireKind(kind), saved.version())));
        // The limit on ages is in no log: each search takes it from its server's map.
        return announcer.announce(saved).thenCompose(_ -> Futures.discard(shards.submitToAll(kind, command, patience)));
    }

    /** Completes once no shard reads a sensor by an older map. A server that is marked as down may still lead one. */
    CompletableFuture<Void> bindToMap(Topology saved, Patience patience) {
        return announcer
                .announceToAll(saved)
                .handle((_, failure) -> failure == null
                        && saved.serverNames().stream()
                                .noneMatch(server -> saved.isDown(server)
                                        || announcer.map().topology().isDown(server)))
                .thenCompose(allHaveIt -> allHaveIt ? Futures.done() : closeToOlderMaps(saved, patience));
    }

    /** Has every shard turn away searches that go by an older map, and read nothing while its leader has one. */
    CompletableFuture<Void> closeToOlderMaps(Topology saved, Patience patience) {
        Command.Builder closing = Command.newBuilder()
                .setDistrust(
                        Distrust.newBuilder().setMapVersion(saved.version()).setCautious(true));
        return Futures.discard(Futures.each(saved.kinds(), kind -> shards.submitToAll(kind.name(), closing, patience)));
    }
}
