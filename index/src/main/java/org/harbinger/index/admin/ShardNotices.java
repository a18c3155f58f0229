package org.harbinger.index.admin;

import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.Kind;
import org.harbinger.api.Refusal;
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
    /** Completes once every shard of the kind judges values and ages as {@code saved} says. */
    CompletableFuture<Void> redefine(String name, Topology saved, Patience patience) {
        Kind kind = saved.requireKind(name);
        Command.Builder command =
                Command.newBuilder().setOpen(Open.newBuilder().setKind(KindSpecs.of(kind, saved.version())));
        // The limit on ages is in no log: each replica takes it from its server's map.
        return afterSaving(bind(List.of(kind), saved, patience)
                .thenCompose(_ -> shards.submitToAllAtOnce(name, command, patience)));
    }

    /** Completes once no shard reads a sensor, or answers a search, by an older map. */
    CompletableFuture<Void> bindToMap(Topology saved, Patience patience) {
        return afterSaving(bind(saved.kinds(), saved, patience));
    }

    /** Has every shard turn away searches that go by an older map, and read nothing while its leader has one. */
    CompletableFuture<Void> closeToOlderMaps(Topology saved, Patience patience) {
        return close(saved.kinds(), saved, patience);
    }

    /** A server that is marked as down may still lead a shard. */
    private CompletableFuture<Void> bind(Collection<Kind> kinds, Topology saved, Patience patience) {
        return announcer
                .announceToAll(saved)
                .handle((_, failure) -> failure == null
                        && saved.serverNames().stream()
                                .noneMatch(server -> saved.isDown(server)
                                        || announcer.map().topology().isDown(server)))
                .thenCompose(allHaveIt -> allHaveIt ? Futures.done() : close(kinds, saved, patience));
    }

    private CompletableFuture<Void> close(Collection<Kind> kinds, Topology saved, Patience patience) {
        Command.Builder closing = Command.newBuilder()
                .setDistrust(
                        Distrust.newBuilder().setMapVersion(saved.version()).setCautious(true));
        return Futures.discard(Futures.each(kinds, kind -> shards.submitToAllAtOnce(kind.name(), closing, patience)));
    }

    private static CompletableFuture<Void> afterSaving(CompletableFuture<Void> notice) {
        return notice.exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                Futures.cause(failure) instanceof Refusal refusal && refusal.code() == Refusal.Code.UNAVAILABLE
                        ? new Refusal(
                                Refusal.Code.UNAVAILABLE,
                                "the change is saved, but a shard may not go by it yet; repeat it to be sure: "
                                        + refusal.getMessage())
                        : Futures.cause(failure)));
    }
}
