package org.harbinger.server.routes;

import static org.harbinger.server.http.Route.Access.ANYONE;
import static org.harbinger.server.http.Route.Access.OPERATOR;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.UnaryOperator;
import org.harbinger.api.Refusal;
import org.harbinger.index.IndexNode;
import org.harbinger.index.admin.Admin;
import org.harbinger.index.admin.ClusterStatus;
import org.harbinger.index.metadata.Settings;
import org.harbinger.server.http.Reply;
import org.harbinger.server.http.Request;
import org.harbinger.server.http.Route;
import org.harbinger.wire.Fields;
import org.harbinger.wire.Json;

/** Health, status, settings, and the operator's controls over servers and shards. */
public final class ClusterRoutes {
    private static final byte[] OK = "ok\n".getBytes(StandardCharsets.US_ASCII);

    /** Poor answers leave the health alone: scripts wait on it before they stop the next server. */
    record Status(@JsonUnwrapped ClusterStatus cluster, List<String> warnings) {}

    private final IndexNode node;
    private final Admin admin;
    private final StopNotice stopNotice;

    public ClusterRoutes(IndexNode node, StopNotice stopNotice) {
        this.stopNotice = stopNotice;
        this.node = node;
        this.admin = node.admin();
    }

    public List<Route> routes() {
        return List.of(
                Route.onLoop("GET /healthz", ANYONE, _ -> ok()),
                Route.onLoop("GET /readyz", ANYONE, this::readiness).taking("caught_up"),
                Route.of("GET /v1/status", Route.Access.OPERATOR, _ -> status()),
                Route.of(
                        "GET /v1/settings",
                        OPERATOR,
                        _ -> admin.currentTopology().join().settings()),
                Route.of("PATCH /v1/settings", OPERATOR, this::changeSettings),
                Route.of("PATCH /v1/servers/{name}", OPERATOR, this::drain),
                Route.of("DELETE /v1/servers/{name}", OPERATOR, this::removeServer),
                TicketRoute.of(node.registry()),
                Route.of("POST /v1/splits", OPERATOR, this::split),
                new RecoveryRoute(node).route());
    }

    private Status status() {
        return admin.status()
                .thenCombine(
                        node.quality().everywhere(),
                        (status, kinds) -> new Status(status, QualityRoute.warnings(kinds)))
                .join();
    }

    public static boolean isReady(IndexNode node) {
        return node.ready().state() == Future.State.SUCCESS && !node.isWarmingUp();
    }

    private static CompletableFuture<Reply> ok() {
        return CompletableFuture.completedFuture(Reply.of("text/plain", OK));
    }

    private CompletableFuture<Reply> readiness(Request request) {
        if (node.isWarmingUp()) {
            throw new Refusal(Refusal.Code.UNAVAILABLE, "this server is warming up");
        }
        if (!isReady(node)) {
            throw new Refusal(Refusal.Code.UNAVAILABLE, "this server has not heard from its cluster yet");
        }
        // Disks of one size fill together, and searches still work then, so they must not all leave the load balancer.
        if (node.hasOnlyBadDisk()) {
            throw new Refusal(Refusal.Code.UNAVAILABLE, "this server's disk is full or failing");
        }
        if (node.isCutOff()) {
            throw new Refusal(
                    Refusal.Code.UNAVAILABLE,
                    "this server cannot reach most of the others, or is no longer one of them");
        }
        if (node.isMetadataStuck()) {
            throw new Refusal(Refusal.Code.UNAVAILABLE, "this server is too held up to check keys and tokens");
        }
        if (node.isStarved()) {
            throw new Refusal(
                    Refusal.Code.UNAVAILABLE, "this server is short of CPU, and the others have room for its work");
        }
        if (node.isRejoining()) {
            throw new Refusal(
                    Refusal.Code.UNAVAILABLE,
                    "this server has started or returned, and has yet to get all its copies back");
        }
        if (request.parameters().flag("caught_up") && !node.isCaughtUp()) {
            throw new Refusal(Refusal.Code.UNAVAILABLE, "some of this server's replicas are still catching up");
        }
        if (!stopNotice.passesCheck()) {
            throw new Refusal(Refusal.Code.UNAVAILABLE, "this server is stopping");
        }
        return ok();
    }

    private Settings changeSettings(Request request) {
        UnaryOperator<Settings> change = changeOfSettings(request.fields());
        if (!change.apply(Settings.DEFAULT).hasUsualFeed()) {
            node.feed().requireAvailable();
        }
        Settings saved = request.write(() -> admin.changeSettings(change));
        node.revocations().awaitSaved().join();
        return saved;
    }

    /** Refuses bad values here, not on one of the loops. */
    public static UnaryOperator<Settings> changeOfSettings(Fields given) {
        Fields fields = given.allowOnly(
                List.copyOf(Json.MAPPER.valueToTree(Settings.DEFAULT).propertyNames()));
        UnaryOperator<Settings> change = old -> new Settings(
                fields.integer("shard_sensors", old.shardSensors()),
                fields.number("shard_queries_per_s", old.shardQueriesPerSecond()),
                fields.number("quality_poll_s", old.qualityPollSeconds()),
                fields.number("anonymous_queries_per_s", old.anonymousQueriesPerSecond()),
                fields.integer("dead_after_s", old.deadAfterSeconds()),
                fields.number("app_reads_per_hour", old.appReadsPerHour()),
                fields.integer("replicas", old.replicas()),
                fields.integer("metadata_replicas", old.metadataReplicas()),
                fields.integer("feed_hours", old.feedHours()),
                fields.integer("feed_shard_mb", old.feedShardMb()));
        Objects.requireNonNull(change.apply(Settings.DEFAULT));
        return change;
    }

    private Map<String, Boolean> drain(Request request) {
        Fields fields = request.fields().allowOnly(List.of("draining"));
        Refusal.require(fields.has("draining"), "draining", "is required");
        boolean draining = fields.flag("draining", false);
        request.write(() -> admin.drain(request.pathValue(), draining));
        return Map.of("draining", draining);
    }

    private Removal removeServer(Request request) {
        boolean exists = admin.currentTopology().join().server(request.pathValue()) != null;
        if (exists) {
            request.write(() -> admin.removeServer(request.pathValue()));
        }
        return new Removal(exists);
    }

    private Map<String, Integer> split(Request request) {
        int count = request.fields().allowOnly(List.of("count")).integer("count", 1);
        Refusal.require(count >= 1 && count <= 1000, "count", "must be from 1 to 1000");
        return Map.of("split", request.write(() -> admin.splitBusiest(count)));
    }
}
