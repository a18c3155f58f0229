package org.harbinger.index.admin;

import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.Kind;
import org.harbinger.api.Refusal;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.RetryDeadline;
import org.harbinger.index.directory.ShardCalls;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.shard.KindSpecs;
import org.harbinger.index.shard.wire.Command;
import org.harbinger.index.shard.wire.Distrust;
import org.harbinger.index.shard.wire.Open;

/**
 * Takes a saved change of the metadata to the shards before it is acknowledged. A shard goes by its own server's copy, and may have
 * a majority among servers that are cut off from the metadata.
 */
record ShardNotices(Announcer announcer, ShardCalls shards) {
    /** Completes once every shard of the kind judges values and ages as {@code saved} says. */
    CompletableFuture<Void> redefine(String name, Topology saved, RetryDeadline deadline) {
        Kind kind = saved.requireKind(name);
        Command.Builder command =
                Command.newBuilder().setOpen(Open.newBuilder().setKind(KindSpecs.of(kind, saved.version())));
        // The limit on ages is in no log: each replica takes it from its server's metadata.
        return afterSaving(bind(List.of(kind), saved, deadline)
                .thenCompose(_ -> shards.submitToAllAtOnce(name, command, deadline)));
    }

    /** Completes once no shard reads a sensor, or answers a search, by older metadata. */
    CompletableFuture<Void> bindToMetadata(Topology saved, RetryDeadline deadline) {
        return afterSaving(bind(saved.kinds(), saved, deadline));
    }

    /** Has every shard turn away searches that go by older metadata, and read nothing while its leader has one. */
    CompletableFuture<Void> closeToOlderMetadata(Topology saved, RetryDeadline deadline) {
        return close(saved.kinds(), saved, deadline);
    }

    /**
     * Completes once no shard can save anything by a key or token that {@code saved} lacks. A leader may log such a write until it has
     * applied the closing, so a second entry follows that.
     */
    CompletableFuture<Void> shutOutEndedSecrets(Topology saved, RetryDeadline deadline) {
        return close(saved.kinds(), saved, deadline).thenCompose(_ -> settleLogs(saved, deadline));
    }

    /** Completes once all that was in any shard's log has been applied, or never will be. */
    private CompletableFuture<Void> settleLogs(Topology saved, RetryDeadline deadline) {
        Command.Builder changingNothing =
                Command.newBuilder().setDistrust(Distrust.newBuilder().setCautious(true));
        return Futures.discard(
                Futures.each(saved.kinds(), kind -> shards.submitToAllAtOnce(kind.name(), changingNothing, deadline)));
    }

    /** A server that is marked as down may still lead a shard. */
    private CompletableFuture<Void> bind(Collection<Kind> kinds, Topology saved, RetryDeadline deadline) {
        return announcer
                .announceToAll(saved)
                .handle((_, failure) -> failure == null
                        && saved.serverNames().stream()
                                .noneMatch(server -> saved.isDown(server)
                                        || announcer.metadata().topology().isDown(server)))
                .thenCompose(allHaveIt -> allHaveIt ? Futures.done() : close(kinds, saved, deadline));
    }

    private CompletableFuture<Void> close(Collection<Kind> kinds, Topology saved, RetryDeadline deadline) {
        Command.Builder closing = Command.newBuilder()
                .setDistrust(Distrust.newBuilder()
                        .setMetadataVersion(saved.version())
                        .setCautious(true));
        return Futures.discard(Futures.each(kinds, kind -> shards.submitToAllAtOnce(kind.name(), closing, deadline)));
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
