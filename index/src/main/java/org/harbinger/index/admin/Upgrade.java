package org.harbinger.index.admin;

import com.google.protobuf.ByteString;
import com.google.protobuf.UInt32Value;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.harbinger.api.Refusal;
import org.harbinger.cluster.Rpc;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.RetryDeadline;
import org.harbinger.index.calls.Service;
import org.harbinger.index.metadata.Entries;
import org.harbinger.index.metadata.MetadataCache;
import org.harbinger.index.metadata.Server;
import org.harbinger.index.metadata.Surveys;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.placement.wire.Heartbeat;

/**
 * Ends a rolling upgrade. Each step is safe to repeat, and a server that misses one learns the version from its next frame.
 *
 * <ol>
 *   <li>Ask every server that is not down what it speaks, and stop unless they all have the same newest version.
 *   <li>Write that version to this server's folder. There is no way back from here. Have the others write it too.
 *   <li>Use the version on this server, and call on the others, which then use it too.
 * </ol>
 *
 * <p>The others write it only for speed: a server that had yet to would drop frames until it had. So one that fails to does not
 * stop step 3. Stopping there would leave a version that no status shows, and that the next restart puts in use.
 */
public final class Upgrade {
    private static final Duration PREPARE_TIMEOUT = Duration.ofSeconds(10);

    private final Rpc rpc;
    private final MetadataCache metadata;
    private final Surveys surveys;

    /**
     * What a call did.
     *
     * @param down the servers that were not asked. They can return only if they speak the version.
     */
    public record Outcome(int previousVersion, int version, List<String> down) {}

    public Upgrade(Rpc rpc, MetadataCache metadata, Surveys surveys) {
        this.rpc = rpc;
        this.metadata = metadata;
        this.surveys = surveys;
        rpc.register(
                Service.PREPARE_VERSION.number(),
                (_, request) -> rpc.versions()
                        .prepare(Futures.parse(UInt32Value.parser(), request).getValue())
                        .thenApply(_ -> ByteString.EMPTY));
    }

    /** Moves the cluster to the newest version that its servers speak. Fails with a {@link Refusal}. */
    public CompletableFuture<Outcome> finalizeUpgrade() {
        return metadata.serve(deadline -> deadline.retry(metadata::refresh).thenCompose(topology -> {
            deadline.arrival().requireToken(topology.operatorTokenHash());
            if (topology.isRecovering()) {
                throw conflict("a forced recovery must finish first; see status");
            }
            List<String> running = names(topology, server -> !server.down());
            int previous = rpc.versions().inUse();
            return ask(running)
                    .thenApply(reports -> agreedVersion(running, reports))
                    .thenCompose(version -> switchTo(version, running, deadline)
                            .thenApply(_ -> new Outcome(previous, version, names(topology, Server::down))));
        }));
    }

    private CompletableFuture<?> switchTo(int version, List<String> servers, RetryDeadline deadline) {
        deadline.requireStillWanted();
        ByteString request = UInt32Value.of(version).toByteString();
        return rpc.versions()
                .prepare(version)
                .thenCompose(_ -> Futures.each(
                        servers,
                        server -> rpc.call(server, Service.PREPARE_VERSION.number(), request, PREPARE_TIMEOUT)
                                .handle((_, _) -> server)))
                .thenCompose(_ -> rpc.versions().use(version))
                .thenCompose(_ -> servers.size() == 1 ? logVersion() : Futures.done())
                .thenCompose(_ -> ask(servers));
    }

    /** A lone server that loses its {@code server} file has only its log to tell it the version. That is in use even if this fails. */
    private CompletableFuture<Void> logVersion() {
        return Futures.discard(metadata.edit(seen -> List.of(Entries.of(seen.cluster().toBuilder())))
                .exceptionally(_ -> metadata.topology()));
    }

    private int agreedVersion(List<String> servers, Map<String, Heartbeat> reports) {
        int newest = reports.values().stream()
                .mapToInt(Heartbeat::getNewestVersion)
                .reduce(rpc.versions().spoken().newest(), Math::max);
        refuseIfAny(
                servers,
                server -> !reports.containsKey(server),
                "did not answer; start them, or wait until they count as down");
        refuseIfAny(
                servers,
                server -> reports.getOrDefault(server, Heartbeat.getDefaultInstance())
                                .getNewestVersion()
                        < newest,
                "do not speak cluster version " + newest + " yet; upgrade them first");
        refuseIfAny(
                servers,
                server -> reports.getOrDefault(server, Heartbeat.getDefaultInstance())
                        .getDiskFull(),
                "cannot write to their disks; see status");
        return newest;
    }

    private static void refuseIfAny(List<String> servers, Predicate<String> test, String problem) {
        List<String> found = servers.stream().filter(test).toList();
        if (!found.isEmpty()) {
            throw conflict("nothing was finalized, since these servers " + problem + ": " + String.join(", ", found));
        }
    }

    private CompletableFuture<? extends Map<String, Heartbeat>> ask(List<String> servers) {
        return surveys.of(servers, Service.REPORT, Heartbeat.parser());
    }

    private static List<String> names(Topology topology, Predicate<Server> test) {
        return topology.servers().stream().filter(test).map(Server::name).toList();
    }

    private static Refusal conflict(String message) {
        return new Refusal(Refusal.Code.CONFLICT, message);
    }
}
