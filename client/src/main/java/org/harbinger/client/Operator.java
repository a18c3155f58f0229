package org.harbinger.client;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.harbinger.api.Expected;
import org.harbinger.api.Gateway;
import org.harbinger.api.Kind;
import org.harbinger.api.Refusal;
import org.harbinger.api.Release;
import org.harbinger.api.SensorDraft;
import org.harbinger.api.SensorWrite;
import org.harbinger.client.transport.Line;
import org.harbinger.wire.BulkReport;
import org.harbinger.wire.Json;
import org.harbinger.wire.Model;
import org.harbinger.wire.SensorState;
import org.harbinger.wire.Url;
import org.harbinger.wire.Written;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The registry and the cluster's controls, for whoever holds the operator's token. It is thread-safe.
 *
 * <p>A write has been saved by a majority when its future completes. Futures fail with a {@link Refusal}. After
 * {@code UNAVAILABLE} a write may or may not have happened, and is safe to repeat. To give a call up, cancel its
 * future or time it out: it is then sent no more.
 *
 * <p>Each write takes a ticket from the cluster, in the order of the calls, and every try of it carries that ticket. So
 * however long a proxy or a server holds it, it cannot undo a later write. It fails with {@code CONFLICT} if a later
 * write to the same thing was saved first.
 */
public final class Operator {
    /** A good size for a bulk call, with about four under way at once. */
    public static final int BATCH_ROWS = 10_000;

    /** A server keeps trying for this long. */
    private static final long WAIT_NANOS = 30_000_000_000L;

    /** A forced recovery sits out several elections, and then compares every shard with the directory. */
    private static final long RECOVERY_WAIT_NANOS = 600_000_000_000L;

    private static final String RECOVERIES = "/v1/recoveries";

    /** The paths whose writes are ordered by tickets. The others, such as a recovery, may have no leader to issue one. */
    private static final Pattern ORDERED = Pattern.compile(
            "/v1/(sensors|models|gateways|kinds|keys|settings|servers|operator-token|restores)(?![^/?])");

    private final Supplier<ClientLane> lanes;
    private final TicketQueue tickets;
    private final Map<String, String> headers;

    Operator(Supplier<ClientLane> lanes, Map<String, TicketQueue> queuesByToken, String token) {
        this.lanes = lanes;
        if (!token.matches("[!-~]*")) { // Checked here, since the HTTP library's complaint could quote the token.
            throw new IllegalArgumentException("the operator's token holds a space or a character that no token has");
        }
        this.headers = token.isEmpty()
                ? Map.of("user-agent", Release.USER_AGENT, "accept-encoding", "gzip")
                : Map.of(
                        "user-agent",
                        Release.USER_AGENT,
                        "accept-encoding",
                        "gzip",
                        "authorization",
                        "Bearer " + token);
        this.tickets = queuesByToken.computeIfAbsent(token, unused -> new TicketQueue(lanes, headers));
    }

    /** Pushes readings of any sensor. */
    public Pusher pusher() {
        return new Pusher(lanes, headers);
    }

    /** Registers, changes or moves a sensor. */
    public CompletableFuture<Written> putSensor(SensorWrite sensor) {
        return call("PUT", sensorPath(sensor.id()), sensor, Written.class);
    }

    /** Registers a sensor, or fails with {@code PRECONDITION_FAILED} if its id is registered. */
    public CompletableFuture<Written> createSensor(SensorWrite sensor) {
        return putSensor(sensor, Map.of("if-none-match", "*"));
    }

    /** Changes or moves a sensor, or fails with {@code PRECONDITION_FAILED} unless it is registered with this version. */
    public CompletableFuture<Written> replaceSensor(SensorWrite sensor, long version) {
        return putSensor(sensor, Map.of("if-match", "\"" + version + "\""));
    }

    private CompletableFuture<Written> putSensor(SensorWrite sensor, Map<String, String> condition) {
        byte[] json = Json.WRITES.writeValueAsBytes(sensor);
        return send("PUT", sensorPath(sensor.id()), json, condition, Written.class, new Tries());
    }

    /** Line n of the report is the n-th sensor. With {@code dryRun}, nothing is changed. */
    public CompletableFuture<BulkReport> putSensors(List<? extends SensorWrite> sensors, boolean dryRun) {
        return bulk("/v1/sensors?dry_run=" + dryRun, Json.lines(Json.WRITES, sensors));
    }

    /** The same, but a sensor whose id belongs to another gateway's is refused. A server up to 0.3.0 refuses the call as {@code INVALID}. */
    public CompletableFuture<BulkReport> putSensorsOfSameGateway(List<SensorDraft> sensors) {
        return bulk("/v1/sensors?same_gateway=true", Json.lines(Json.WRITES, sensors));
    }

    /** Adds those of a backup's lines of {@link SensorState} that are not registered, during a restore. */
    public CompletableFuture<BulkReport> restoreSensors(byte[] jsonLines) {
        return bulk("/v1/restores/current/sensors", jsonLines.clone());
    }

    /** As {@link #restoreSensors}, for a backup of this very cluster. */
    public CompletableFuture<BulkReport> restoreOwnSensors(byte[] jsonLines) {
        return bulk("/v1/restores/current/sensors?own=true", jsonLines.clone());
    }

    public CompletableFuture<SensorState> sensor(String id) {
        return call("GET", sensorPath(id), null, SensorState.class);
    }

    /** Those of {@code ids}, at most {@link #BATCH_ROWS}, that are registered. */
    public CompletableFuture<List<SensorState>> sensors(List<String> ids, boolean withModels) {
        return linked(
                call("POST", "/v1/sensor-lookups?models=" + withModels, Map.of("ids", ids), SensorState.Page.class),
                SensorState.Page::sensors);
    }

    /** One page of all sensors, from the start if {@code cursor} is null. */
    public CompletableFuture<SensorState.Page> listSensors(@Nullable String cursor, int limit, boolean withModels) {
        return listSensors("limit=" + limit + "&models=" + withModels, cursor);
    }

    /** The same, with any of the listing's parameters, as in {@code min_misses=3&limit=100}. */
    public CompletableFuture<SensorState.Page> listSensors(String parameters, @Nullable String cursor) {
        String from = cursor == null ? "" : "&cursor=" + Url.encode(cursor);
        return call("GET", "/v1/sensors?" + parameters + from, null, SensorState.Page.class);
    }

    /** What came of a removal. In each case the thing is gone. */
    public enum Removal {
        REMOVED,
        THERE_WAS_NONE,
        /** A repeat found none, so an earlier try may have removed it. */
        UNKNOWN
    }

    /** Deletes what is at {@code target}, such as {@code /v1/keys/app}. */
    public CompletableFuture<Removal> remove(String target) {
        Tries tries = new Tries();
        return linked(
                send("DELETE", target, new byte[0], Map.of(), JsonNode.class, tries),
                reply -> reply.path("existed").asBoolean()
                        ? Removal.REMOVED
                        : tries.anyUnanswered() ? Removal.UNKNOWN : Removal.THERE_WAS_NONE);
    }

    /** Says whether the last try found such a sensor. See {@link #remove} for what an earlier one may have done. */
    public CompletableFuture<Boolean> deleteSensor(String id) {
        return linked(
                call("DELETE", sensorPath(id), null),
                reply -> reply.path("existed").asBoolean());
    }

    public CompletableFuture<Written> putModel(Model model) {
        return call("PUT", sensorPath(model.id()) + "/model", model, Written.class);
    }

    public CompletableFuture<BulkReport> putModels(List<Model> models) {
        return bulk("/v1/models", Json.lines(models));
    }

    public CompletableFuture<Model> model(String sensorId) {
        return call("GET", sensorPath(sensorId) + "/model", null, Model.class);
    }

    public CompletableFuture<Kind> putKind(Kind kind) {
        return call("PUT", "/v1/kinds/" + kind.name(), kind, Kind.class);
    }

    /** Call it before registering tens of thousands of sensors. Gives the number of shards that the kind then has. */
    public CompletableFuture<Integer> expect(String kind, Expected expected) {
        return linked(
                call("POST", "/v1/kinds/" + Url.encode(kind) + "/expected", expected),
                reply -> reply.path("shards").asInt());
    }

    /** Deletes a kind that has no sensors, and says whether the last try found it. */
    public CompletableFuture<Boolean> deleteKind(String kind) {
        return linked(
                call("DELETE", "/v1/kinds/" + Url.encode(kind), null),
                reply -> reply.path("existed").asBoolean());
    }

    public CompletableFuture<List<Kind>> kinds() {
        return list("kinds", Kind[].class);
    }

    /** Uploads the fitted model that a kind's sensors share. Upload it before theirs. */
    public CompletableFuture<Void> putKindModel(String kind, byte[] model) {
        return withoutReply(call("PUT", kindModelPath(kind), Model.of(kind, model)));
    }

    /** Empty if none was uploaded. */
    public CompletableFuture<byte[]> kindModel(String kind) {
        return linked(call("GET", kindModelPath(kind), null, Model.class), Model::model);
    }

    /** Adds, changes, pauses or resumes gateways, all or none. */
    public CompletableFuture<Void> putGateways(List<Gateway> gateways) {
        return withoutReply(send("POST", "/v1/gateways", Json.lines(gateways), Map.of(), JsonNode.class, new Tries()));
    }

    public CompletableFuture<List<Gateway>> gateways() {
        return list("gateways", Gateway[].class);
    }

    /** The cluster's health, servers, groups and problems, as openapi.yaml describes them. */
    public CompletableFuture<JsonNode> status() {
        return call("GET", "/v1/status", null);
    }

    /** Changes the settings named, such as {@code shard_sensors}, and gives all of them. */
    public CompletableFuture<JsonNode> changeSettings(Map<String, ? extends Number> changes) {
        return call("PATCH", "/v1/settings", changes);
    }

    /** Halves the {@code count} busiest shards, and gives the number split. */
    public CompletableFuture<Integer> splitBusiest(int count) {
        return linked(
                call("POST", "/v1/splits", Map.of("count", count)),
                reply -> reply.path("split").asInt());
    }

    /** Any other call of the HTTP API. {@code body}, unless null, is sent as JSON. */
    public CompletableFuture<JsonNode> call(String method, String target, @Nullable Object body) {
        return call(method, target, body, JsonNode.class);
    }

    private <T> CompletableFuture<List<T>> list(String name, Class<T[]> type) {
        return linked(
                call("GET", "/v1/" + name, null), reply -> List.of(Json.MAPPER.treeToValue(reply.path(name), type)));
    }

    private <T> CompletableFuture<T> call(String method, String target, @Nullable Object body, Class<T> replyType) {
        byte[] json = body == null ? new byte[0] : Json.WRITES.writeValueAsBytes(body);
        return send(method, target, json, Map.of(), replyType, new Tries());
    }

    /** A line that a later write has overtaken may have been saved before that, by a try that was never answered. */
    private CompletableFuture<BulkReport> bulk(String target, byte[] lines) {
        Tries tries = new Tries();
        CompletableFuture<BulkReport> call =
                begin("POST", target, Map.of(), BulkReport.class, tries, sender -> SplitBatches.send(lines, sender));
        return linked(call, report -> {
            for (BulkReport.RefusedLine line : report.refused()) {
                if (tries.anyUnanswered() && TicketQueue.HEADER.equalsIgnoreCase(line.parameter())) {
                    throw new Refusal(Refusal.Code.CONFLICT, line.parameter(), line.detail()).inDoubt();
                }
            }
            return report;
        });
    }

    private <T> CompletableFuture<T> send(
            String method, String target, byte[] body, Map<String, String> condition, Class<T> replyType, Tries tries) {
        return begin(method, target, condition, replyType, tries, sender -> sender.apply(body));
    }

    /** Takes a ticket if the call needs one. Then {@code exchange} sends one body or more, each with that ticket. */
    private <T> CompletableFuture<T> begin(
            String method,
            String target,
            Map<String, String> condition,
            Class<T> replyType,
            Tries tries,
            Function<Function<byte[], CompletableFuture<T>>, CompletableFuture<T>> exchange) {
        boolean writes = !method.equals("GET") && !isOnlyALook(target);
        CompletableFuture<T> outcome = new CompletableFuture<>();
        CompletableFuture<Map<String, String>> ticketed =
                writes && ORDERED.matcher(target).lookingAt()
                        ? tickets.take(outcome).thenApply(ticket -> headersWith(ticket, condition))
                        : CompletableFuture.completedFuture(headers);
        ticketed.thenCompose(all -> exchange.apply(body -> transmit(
                        new Line.Message(method, target, all, body), replyType, writes ? tries : null, outcome)))
                .handle((reply, failure) ->
                        failure == null ? outcome.complete(reply) : outcome.completeExceptionally(failure));
        return outcome;
    }

    private Map<String, String> headersWith(String ticket, Map<String, String> condition) {
        Map<String, String> all = new TreeMap<>(headers);
        all.putAll(condition);
        all.put(TicketQueue.HEADER, ticket);
        return all;
    }

    /** Keeps trying until {@code outcome} is done. Only a write has {@code tries}. */
    private <T> CompletableFuture<T> transmit(
            Line.Message message, Class<T> replyType, @Nullable Tries tries, CompletableFuture<T> outcome) {
        ApiRequest<T> request = new ApiRequest<>(
                tries == null ? ApiRequest.Kind.READ : ApiRequest.Kind.WRITE,
                waitMillis -> {
                    if (outcome.isDone()) {
                        throw new Refusal(Refusal.Code.UNAVAILABLE, "the call was given up");
                    }
                    return message;
                },
                message.target().equals(RECOVERIES) ? RECOVERY_WAIT_NANOS : WAIT_NANOS + uploadNanos(message.body()),
                (reply, server, sentNanos) -> Json.MAPPER.readValue(reply.body(), 0, reply.length(), replyType),
                reply -> true,
                null,
                tries);
        return lanes.get().callUntilGivenUp(outcome, request);
    }

    private static <T, R> CompletableFuture<R> linked(CompletableFuture<T> call, Function<T, R> read) {
        return givingUp(call, call.thenApply(read));
    }

    private static CompletableFuture<Void> withoutReply(CompletableFuture<?> call) {
        return givingUp(call, call.thenAccept(reply -> {}));
    }

    /** Whoever gives up {@code derived} gives up the call. */
    private static <R> CompletableFuture<R> givingUp(CompletableFuture<?> call, CompletableFuture<R> derived) {
        derived.whenComplete((value, cause) -> call.cancel(false));
        return derived;
    }

    /** A second for each 25 kB, up to a minute. The kernel takes the end of a body long before it is sent, so progress cannot show that time. */
    private static long uploadNanos(byte[] body) {
        return TimeUnit.SECONDS.toNanos(Math.min(60, body.length / 25_000));
    }

    /** These have a body, and change nothing. */
    private static boolean isOnlyALook(String target) {
        return target.startsWith("/v1/sensor-lookups") || target.equals("/v1/sensors?dry_run=true");
    }

    private static String sensorPath(String id) {
        return "/v1/sensors/" + Url.encode(id);
    }

    private static String kindModelPath(String kind) {
        return "/v1/kinds/" + Url.encode(kind) + "/model";
    }
}
