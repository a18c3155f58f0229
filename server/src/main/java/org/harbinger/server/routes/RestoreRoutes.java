package org.harbinger.server.routes;

import static org.harbinger.server.http.Route.Access.OPERATOR;

import com.google.protobuf.ByteString;
import java.time.Instant;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.harbinger.api.Area;
import org.harbinger.api.ClusterGeneration;
import org.harbinger.api.ClusterVersion;
import org.harbinger.api.Gateway;
import org.harbinger.api.Kind;
import org.harbinger.api.Liabilities;
import org.harbinger.api.Names;
import org.harbinger.api.Reading;
import org.harbinger.api.Refusal;
import org.harbinger.index.IndexNode;
import org.harbinger.index.admin.Admin;
import org.harbinger.index.directory.BackedUp;
import org.harbinger.index.directory.Directory;
import org.harbinger.index.directory.Registry;
import org.harbinger.index.metadata.ApiKey;
import org.harbinger.index.metadata.LoadedBackups;
import org.harbinger.index.metadata.Recoveries;
import org.harbinger.index.metadata.StatedGeneration;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.metadata.wire.LoadedBackup;
import org.harbinger.index.shard.SavedOrders;
import org.harbinger.index.shard.wire.LocationEpoch;
import org.harbinger.server.http.Reply;
import org.harbinger.server.http.Request;
import org.harbinger.server.http.Route;
import org.harbinger.wire.Bodies;
import org.harbinger.wire.Fields;
import org.harbinger.wire.RestoreBasis;
import org.harbinger.wire.SensorState;
import org.jspecify.annotations.Nullable;

/** The steps of a restore: say that it is under way, add the keys and gateways, prepare budgets and numbers, add the sensors, and end it. */
public final class RestoreRoutes {
    /** The hashes of ended secrets in one request. */
    public static final int MOST_ENDED_AT_ONCE = 500;

    /** Two for each of the places that a shard keeps. */
    private static final int MOST_VIA_NUMBERS = 32;

    private final Admin admin;
    private final IndexNode node;
    private final String credentialsId;

    public RestoreRoutes(IndexNode node, String credentialsId) {
        this.credentialsId = credentialsId;
        this.admin = node.admin();
        this.node = node;
    }

    public List<Route> routes() {
        return List.of(
                Route.of(
                        "POST /v1/backups",
                        OPERATOR,
                        request -> Map.of("backup_mark", Long.toHexString(request.write(admin::beginBackup)))),
                Route.of("PUT /v1/restores/current/kinds/{kind}", OPERATOR, this::replaceKind),
                Route.of("PUT /v1/restores/current", OPERATOR, this::begin).taking("backup"),
                Route.of("DELETE /v1/restores/current", OPERATOR, request -> mark(request, false))
                        .taking("backup"),
                Route.of(
                        "GET /v1/restores/basis",
                        OPERATOR,
                        _ -> basis(admin.currentTopology().join())),
                Route.of("POST /v1/restores/current/gateways", OPERATOR, this::gateways)
                        .taking("may_run")
                        .withBodyUpTo(CatalogRoutes.MAX_BODY_BYTES),
                Route.of("POST /v1/restores/current/keys", OPERATOR, this::key),
                Route.of("POST /v1/restores/current/ended-secrets", OPERATOR, this::endSecrets),
                Route.of("POST /v1/restores/current/origin", OPERATOR, this::noteBackup),
                Route.of("GET /v1/restores/removed-caps", OPERATOR, this::removedCaps)
                        .taking("cursor"),
                Route.of("POST /v1/restores/current/removed-caps", OPERATOR, this::restoreCaps)
                        .withBodyUpTo(JsonLines.MAX_BYTES),
                Route.of("POST /v1/restores", OPERATOR, this::prepare),
                Route.of("POST /v1/restores/current/versions", OPERATOR, this::leapVersions)
                        .taking("cursor"),
                Route.of("POST /v1/restores/current/end", OPERATOR, this::end).taking("backup"),
                Route.of("POST /v1/restores/current/sensors", OPERATOR, this::sensors)
                        .taking("own")
                        .withBodyUpTo(JsonLines.MAX_BYTES));
    }

    /** Throws a {@link Refusal} for the first of a backup's lines that no cluster would take, whatever it holds. */
    public static void checkSensors(byte[] jsonLines) {
        Map<String, BackedUp> byId = new HashMap<>();
        JsonLines.parse(jsonLines, fields -> {
                    BackedUp row = backedUp(fields);
                    row.checkModel();
                    BackedUp first = byId.putIfAbsent(row.sensor().id(), row);
                    Refusal.require(first == null || first.equals(row), "id", "is that of an earlier, different line");
                    return row;
                })
                .refused()
                .forEach(bad -> {
                    String whose = bad.id() == null ? "a sensor's line" : "sensor " + bad.id();
                    throw new Refusal(Refusal.Code.INVALID, whose + ": " + bad.detail());
                });
    }

    /** Throws a {@link Refusal} unless the fields are a key of a backup. */
    public static ApiKey keyOf(Fields fields) {
        fields.allowOnly(List.of("name", "queries_per_s", "secret_hash", "push", "feed", "other_names"));
        return new ApiKey(
                fields.text("name"),
                fields.text("secret_hash"),
                fields.number("queries_per_s"),
                fields.text("push", ""),
                fields.flag("feed", false));
    }

    private Map<String, Integer> key(Request request) {
        Fields fields = request.fields();
        ApiKey key = keyOf(fields);
        if (key.feed()) {
            node.feed().requireAvailable();
        }
        List<String> otherNames = fields.has("other_names") ? fields.texts("other_names") : List.of();
        return Map.of("saved", request.write(() -> admin.restoreKey(key, otherNames)) ? 1 : 0);
    }

    private Map<String, List<String>> endSecrets(Request request) {
        List<String> hashes = request.fields().allowOnly(List.of("hashes")).texts("hashes");
        Refusal.require(hashes.size() <= MOST_ENDED_AT_ONCE, "hashes", "must be at most " + MOST_ENDED_AT_ONCE);
        List<String> revoked = request.write(() -> admin.endSecrets(Set.copyOf(hashes)));
        node.revocations().awaitSaved().join();
        return Map.of("revoked", revoked);
    }

    private Map<String, Object> gateways(Request request) {
        List<Gateway> saved = JsonLines.parse(request.body(), fields -> Bodies.gateway(fields, null))
                .all(mostGateways());
        boolean mayRun = request.parameters().flag("may_run");
        return Map.of("saved", saved.size(), "silent", request.write(() -> admin.restoreGateways(saved, mayRun)));
    }

    private Reply sensors(Request request) {
        boolean own = request.parameters().flag("own");
        return JsonLines.parse(request.body(), RestoreRoutes::backedUp)
                .writeTo(request, rows -> admin.restoreSensors(rows, own));
    }

    /** A backup by an earlier release may have more than the limit, and is taken by a heap that has room for them. */
    private static long mostGateways() {
        return Math.max(
                Admin.MAX_GATEWAYS, Admin.MAX_GATEWAYS * Runtime.getRuntime().maxMemory() / (512 << 20));
    }

    private Map<String, Boolean> begin(Request request) {
        CommandVersion.require(request, node.clusterVersion());
        return mark(request, true);
    }

    private Map<String, Boolean> mark(Request request, boolean underWay) {
        String backup = backupOf(request);
        return Map.of("existed", request.write(() -> admin.markRestore(underWay, backup)));
    }

    private static String backupOf(Request request) {
        String backup = request.parameters().optional("backup");
        if (backup == null) {
            return "";
        }
        Names.requireId("backup", backup);
        return backup;
    }

    private Map<String, String> leapVersions(Request request) {
        String cursor = request.parameters().optional("cursor");
        return request.write(() -> admin.leapVersions(cursor))
                .map(next -> Map.of("next_cursor", next))
                .orElse(Map.of());
    }

    private Map<String, List<String>> end(Request request) {
        Fields fields = request.fields().allowOnly(List.of("backup_mark", "epoch", "lacks_sensors"));
        long mark = markOf(fields.text("backup_mark", "0"));
        long epoch = fields.has("epoch") ? fields.wholeNumber("epoch") : 0;
        String backup = backupOf(request);
        if (fields.flag("lacks_sensors", false)) {
            request.write(admin::noteMissingSensors);
        }
        return Map.of("missing", request.write(() -> admin.endRestore(backup, mark, epoch)));
    }

    /** Throws a {@link Refusal} unless the text is a backup's mark. */
    public static long markOf(String text) {
        Refusal.require(text.matches("\\p{XDigit}{1,16}"), "backup_mark", "must be as the backup has it");
        return HexFormat.fromHexDigitsToLong(text);
    }

    private Map<String, Integer> replaceKind(Request request) {
        Kind kind = Bodies.kind(request.fields(), request.pathValue());
        request.write(() -> admin.replaceKind(kind));
        return Map.of("saved", 1);
    }

    private RestoreBasis basis(Topology metadata) {
        long id = metadata.cluster().getId();
        boolean keepsList = node.clusterVersion() >= ClusterVersion.RELEASE_0_6.number();
        return new RestoreBasis(
                id == 0 ? "" : Long.toHexString(id),
                metadata.epoch(),
                metadata.cluster().getRestoring() || metadata.isRecovering(),
                metadata.kinds().stream()
                        .filter(kind -> kind.maxAgeSeconds() != null)
                        .map(Kind::name)
                        .toList(),
                credentialsId,
                metadata.statedGeneration().toString(),
                metadata.tickets().getTo(),
                keepsList
                        ? LoadedBackups.in(metadata.cluster()).stream()
                                .map(one -> new RestoreBasis.Loaded(
                                        one.getName(), one.getCluster(), one.getEpoch(), one.getLastTicket()))
                                .toList()
                        : null,
                keepsList ? metadata.cluster().getFollowedId() != 0 : null);
    }

    /** Throws a {@link Refusal} unless a backup can have these. */
    public static LoadedBackup stored(RestoreBasis.Loaded backup) {
        Refusal.require(backup.cluster().matches("\\p{XDigit}{0,16}"), "cluster", "must be as the backup has it");
        return LoadedBackup.newBuilder()
                .setName(backup.name())
                .setCluster(backup.cluster())
                .setEpoch(backup.epoch())
                .setLastTicket(backup.lastTicket())
                .build();
    }

    private Map<String, Integer> noteBackup(Request request) {
        Fields fields = request.fields().allowOnly(List.of("name", "cluster", "epoch", "last_ticket"));
        Names.requireId("name", fields.text("name"));
        LoadedBackup backup = stored(new RestoreBasis.Loaded(
                fields.text("name"),
                fields.text("cluster", ""),
                fields.wholeNumber("epoch"),
                fields.wholeNumber("last_ticket")));
        request.write(() -> admin.noteBackup(backup));
        return Map.of("saved", 1);
    }

    private Map<String, Object> removedCaps(Request request) {
        request.holdRows(Directory.RemovedCaps.PAGE_ROWS);
        Directory.RemovedCaps page =
                admin.removedCaps(request.parameters().optional("cursor")).join();
        String next = page.nextCursor();
        return next == null ? Map.of("caps", page.caps()) : Map.of("caps", page.caps(), "next_cursor", next);
    }

    private Map<String, Integer> restoreCaps(Request request) {
        Map<String, Integer> caps = new TreeMap<>();
        JsonLines.parse(
                        request.body(),
                        fields -> removedCap(
                                fields.allowOnly(List.of("id", "read_cap")).text("id"), fields.integer("read_cap", 0)))
                .all(Registry.MAX_BATCH)
                .forEach(cap -> caps.merge(cap.getKey(), cap.getValue(), Math::min));
        request.holdRows(caps.size());
        request.write(() -> admin.restoreRemovedCaps(caps));
        return Map.of("saved", caps.size());
    }

    /** Throws a {@link Refusal} unless a removed sensor can have left this. */
    public static Map.Entry<String, Integer> removedCap(String id, int cap) {
        Names.requireId("id", id);
        Refusal.require(cap >= 1 && cap <= Liabilities.MOST_READ_CAP, "read_cap", "must be from 1 to 25");
        return Map.entry(id, cap);
    }

    private Map<String, Integer> prepare(Request request) {
        CommandVersion.require(request, node.clusterVersion());
        Fields fields = request.fields().allowOnly(List.of("highest_seq", "highest_version", "takes_over", "follows"));
        long highestSeq = fields.wholeNumber("highest_seq");
        long highestVersion = fields.has("highest_version") ? fields.wholeNumber("highest_version") : 0;
        boolean takesOver = fields.flag("takes_over", false);
        if (fields.has("follows")) {
            Refusal.require(takesOver, "follows", "needs takes_over");
            ClusterGeneration old = generationOf("follows", fields.text("follows"));
            request.write(() -> admin.beginTakeOver(highestSeq, highestVersion, old));
        } else {
            request.write(() -> admin.beginRestore(highestSeq, highestVersion, takesOver));
        }
        return Map.of("saved", 1);
    }

    /** Throws a {@link Refusal} unless the text is a generation that a cluster can have stated. */
    public static ClusterGeneration generationOf(String field, String text) {
        ClusterGeneration stated = ClusterGeneration.parse(text);
        if (stated == null
                || stated.cluster() == 0
                || stated.number() < 0
                || StatedGeneration.epochOf(stated) >= Recoveries.epochOf(Recoveries.MAX_SEQ)) {
            throw Refusal.invalid(field, "must be the generation that the backup has");
        }
        return stated;
    }

    private static BackedUp backedUp(Fields fields) {
        Fields reading = fields.has("reading") ? fields.object("reading") : null;
        int misses = fields.integer("misses", 0);
        Refusal.require(misses >= 0, "misses", "must not be negative");
        return new BackedUp(
                Bodies.sensor(fields, null).over(null),
                reading == null ? null : new Reading(reading.number("value"), 0, reading.timeMillis("taken_at")),
                misses,
                fields.flag("answered_out_of_service", false),
                fields.has("model") ? ByteString.copyFrom(fields.base64("model")) : ByteString.EMPTY,
                fields.flag("model_outdated", false),
                fields.has("liabilities") ? liabilities(fields.object("liabilities")) : Liabilities.NONE,
                stay(fields),
                fields.has("order") ? SavedOrders.parse(fields.base64("order")) : SavedOrders.NONE);
    }

    private static LocationEpoch stay(Fields fields) {
        LocationEpoch.Builder stay =
                LocationEpoch.newBuilder().setSinceMs(fields.has("moved_at") ? fields.timeMillis("moved_at") : 0);
        if (fields.has("small_moves")) {
            Fields moves = fields.object("small_moves");
            stay.setNudgedAtMs(moves.timeMillis("last_at"))
                    .getStartBuilder()
                    .setLat(moves.number("from_lat"))
                    .setLon(moves.number("from_lon"));
            Area.requirePlace(stay.getStart().getLat(), stay.getStart().getLon());
            List<Double> via = moves.has("via") ? moves.numbers("via") : List.of();
            Refusal.require(
                    via.size() % 2 == 0 && via.size() <= MOST_VIA_NUMBERS, "via", "must be as the backup has it");
            for (int i = 0; i < via.size(); i += 2) {
                Area.requirePlace(via.get(i), via.get(i + 1));
                stay.addVisitedBuilder().setLat(via.get(i)).setLon(via.get(i + 1));
            }
        }
        return stay.build();
    }

    /** The inverse of {@link #stay}, but for {@code moved_at}. */
    static SensorState.@Nullable SmallMoves smallMoves(LocationEpoch stay) {
        return stay.hasStart()
                ? new SensorState.SmallMoves(
                        stay.getStart().getLat(),
                        stay.getStart().getLon(),
                        Instant.ofEpochMilli(stay.getNudgedAtMs()),
                        stay.getVisitedList().stream()
                                .flatMap(place -> Stream.of(place.getLat(), place.getLon()))
                                .toList())
                : null;
    }

    private static Liabilities liabilities(Fields fields) {
        return new Liabilities(
                fields.integer("arm_budget", 0),
                fields.integer("abandoned_arms", 0),
                fields.flag("offender", false),
                fields.integer("debt_s", 0),
                fields.has("arm_endpoint") ? fields.text("arm_endpoint") : null,
                fields.has("arm_boot") ? fields.text("arm_boot") : null,
                fields.has("read_cap") ? fields.integer("read_cap", 0) : null);
    }
}
