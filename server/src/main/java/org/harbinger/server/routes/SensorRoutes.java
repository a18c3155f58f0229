package org.harbinger.server.routes;

import static org.harbinger.server.http.Route.Access.APP;
import static org.harbinger.server.http.Route.Access.OPERATOR;

import com.google.protobuf.ByteString;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.harbinger.api.Attributes;
import org.harbinger.api.Liabilities;
import org.harbinger.api.Names;
import org.harbinger.api.Purpose;
import org.harbinger.api.Reach;
import org.harbinger.api.Reading;
import org.harbinger.api.Refusal;
import org.harbinger.api.SameGateway;
import org.harbinger.api.Sensor;
import org.harbinger.api.SensorDraft;
import org.harbinger.api.SensorEstimate;
import org.harbinger.api.SensorWrite;
import org.harbinger.api.WireNames;
import org.harbinger.index.IndexNode;
import org.harbinger.index.audit.Contact;
import org.harbinger.index.audit.ContactAudit;
import org.harbinger.index.directory.Registry;
import org.harbinger.index.metadata.ClosedParts;
import org.harbinger.index.shard.SavedOrders;
import org.harbinger.server.http.Reply;
import org.harbinger.server.http.Request;
import org.harbinger.server.http.Route;
import org.harbinger.wire.Bodies;
import org.harbinger.wire.Fields;
import org.harbinger.wire.Model;
import org.harbinger.wire.Parameters;
import org.harbinger.wire.SearchUrl;
import org.harbinger.wire.SensorState;
import org.harbinger.wire.Written;
import org.jspecify.annotations.Nullable;

/** Sensors and their models. */
public final class SensorRoutes {
    private static final int DEFAULT_PAGE = 1000;
    private static final int MAX_LOOKUP_BYTES = 2 << 20;

    /** A usual sensor, while its page is made. A backup's four pages at once fit in a heap of 256 MB. */
    static final long LISTED_SENSOR_BYTES = 1_000;

    private record ContactView(
            long seq,
            Instant at,
            String gateway,
            Purpose purpose,
            @Nullable String app,
            Contact.Result result,
            @Nullable Double value) {}

    private static final int FIRST_VERSION_WITH_DEVICES = 8;
    private static final int FIRST_VERSION_WITH_HEARTBEATS = 10;

    private record PastHour(List<ContactView> contacts, boolean complete, boolean armed) {}

    private final IndexNode node;
    private final Registry registry;
    private final ContactAudit audit;

    public SensorRoutes(IndexNode node) {
        this.node = node;
        this.registry = node.registry();
        this.audit = node.audit();
    }

    public List<Route> routes() {
        return List.of(
                Route.of("GET /v1/sensors", OPERATOR, this::list)
                        .taking("cursor", "limit", "models", "min_misses", "stuck", "part", "parts"),
                Route.of("POST /v1/sensors", OPERATOR, this::putAll)
                        .taking("dry_run", SameGateway.PARAMETER)
                        .withBodyUpTo(JsonLines.MAX_BYTES),
                Route.of("POST /v1/sensor-lookups", OPERATOR, this::lookUp)
                        .taking("models")
                        .withBodyUpTo(MAX_LOOKUP_BYTES),
                Route.of("GET /v1/sensors/{id}", APP, request -> stateOf(registered(request), false)),
                Route.of("PUT /v1/sensors/{id}", OPERATOR, this::put),
                Route.of("PATCH /v1/sensors/{id}", OPERATOR, this::change),
                Route.of(
                        "DELETE /v1/sensors/{id}",
                        OPERATOR,
                        request -> new Removal(request.write(() -> registry.delete(idIn(request))))),
                Route.of(
                        "DELETE /v1/sensors/{id}/read-cap",
                        OPERATOR,
                        request -> written(idIn(request), request.write(() -> registry.clearReadCap(idIn(request))))),
                Route.of("GET /v1/sensors/{id}/estimate", APP, this::estimate)
                        .taking("gte", "gt", "lte", "lt", "in_s", "at"),
                Route.of("GET /v1/sensors/{id}/contacts", OPERATOR, this::contacts),
                Route.of("GET /v1/sensors/{id}/model", APP, this::model),
                Route.of("PUT /v1/sensors/{id}/model", OPERATOR, this::putModel),
                Route.of("POST /v1/models", OPERATOR, this::putModels).withBodyUpTo(JsonLines.MAX_BYTES));
    }

    private Written put(Request request) {
        SensorDraft sensor = Bodies.sensor(request.fields(), idIn(request));
        return written(sensor.id(), request.write(() -> registry.put(sensor)));
    }

    private Written change(Request request) {
        List<String> names = List.of(
                "paused",
                "reads_per_hour",
                "out_of_service",
                "reports",
                "device",
                "name",
                "attributes",
                "heartbeat_s",
                "reach",
                "reads_per_day");
        Fields fields = request.fields().allowOnly(names);
        List<String> given = names.stream().filter(fields::has).toList();
        Map<String, String> changes = Objects.requireNonNullElse(fields.optionalTexts("attributes"), Map.of());
        UnaryOperator<Sensor> change = old -> new Sensor(
                old.id(),
                old.kind(),
                old.gateway(),
                old.lat(),
                old.lon(),
                fields.text("name", old.name()),
                old.capacity(),
                fields.integer("reads_per_hour", old.readsPerHour()),
                fields.flag("paused", old.paused()),
                fields.flag("out_of_service", old.outOfService()),
                fields.flag("reports", old.reports()),
                Attributes.of(old.attributes()).with(changes),
                fields.has("device") ? fields.id("device") : old.device(),
                fields.integer("heartbeat_s", old.heartbeatSeconds()),
                fields.has("reach") ? Bodies.reach(fields) : old.reach(),
                fields.integer("reads_per_day", old.readsPerDay()));
        return written(idIn(request), request.write(() -> registry.change(idIn(request), given, change)));
    }

    private Object putAll(Request request) {
        boolean dryRun = request.parameters().flag("dry_run");
        Function<SensorDraft, SensorWrite> guard =
                request.parameters().flag(SameGateway.PARAMETER) ? SameGateway::new : draft -> draft;
        return JsonLines.parse(request.body(), fields -> guard.apply(Bodies.sensor(fields, null)))
                .writeTo(request, dryRun ? registry.dryRun()::apply : registry::putAll);
    }

    private Reply list(Request request) {
        Parameters given = request.parameters();
        int limit = given.integer("limit", DEFAULT_PAGE);
        Refusal.require(limit >= 1 && limit <= Registry.MAX_BATCH, "limit", "must be from 1 to 10000");
        request.hold(LISTED_SENSOR_BYTES * limit);
        int minMisses = given.integer("min_misses", 0);
        boolean onlyStuck = given.flag("stuck");
        boolean models = given.flag("models");
        boolean wasWhole = isWhole();
        Registry.Page page = registry.list(
                        new Registry.Share(given.integer("part", 0), given.integer("parts", 1)),
                        given.optional("cursor"),
                        limit,
                        models)
                .join();
        List<SensorState> sensors = page.sensors().stream()
                .filter(sensor -> sensor.misses() >= minMisses && (sensor.stuck() || !onlyStuck))
                .map(sensor -> stateOf(sensor, models))
                .toList();
        if (sensors.stream().anyMatch(one -> !one.sensor().device().isEmpty())) {
            CommandVersion.requireIfNamed(request, FIRST_VERSION_WITH_DEVICES);
        }
        if (sensors.stream()
                .map(SensorState::sensor)
                .anyMatch(one -> one.heartbeatSeconds() + one.readsPerDay() > 0 || one.reach() != Reach.ALWAYS)) {
            CommandVersion.requireIfNamed(request, FIRST_VERSION_WITH_HEARTBEATS);
        }
        return replyWith(new SensorState.Page(sensors, page.next(), wasWhole && isWhole()), request);
    }

    /** Half of what was held for each sensor is for its JSON. */
    private static Reply replyWith(SensorState.Page page, Request request) {
        return request.replyWithin(LISTED_SENSOR_BYTES / 2 * page.sensors().size(), "application/json", page);
    }

    private boolean isWhole() {
        return !new ClosedParts(node.topology()).mayLackSensors();
    }

    private Reply lookUp(Request request) {
        List<String> ids = request.fields().allowOnly(List.of("ids")).texts("ids");
        Refusal.require(ids.size() <= Registry.MAX_BATCH, "ids", "must hold at most 10000 ids");
        request.hold(LISTED_SENSOR_BYTES * ids.size());
        ids.forEach(id -> Names.requireId("ids", id));
        boolean models = request.parameters().flag("models");
        boolean wasWhole = isWhole();
        List<Registry.Registered> found = registry.getAll(ids, models).join();
        return replyWith(
                new SensorState.Page(
                        found.stream().map(sensor -> stateOf(sensor, models)).toList(), null, wasWhole && isWhole()),
                request);
    }

    /** A sensor that was removed within the hour still has its contacts. */
    private PastHour contacts(Request request) {
        Registry.Charges charges = registry.charges(idIn(request))
                .exceptionally(_ -> null)
                .completeOnTimeout(null, 1, TimeUnit.SECONDS)
                .join();
        Contact.History history = audit.pastHour(idIn(request), charges).join();
        if (history.contacts().isEmpty()) {
            registered(request); // A mistyped id must not look like a sensor left in peace.
        }
        List<ContactView> contacts = history.contacts().stream()
                .map(contact -> new ContactView(
                        contact.seq(),
                        Instant.ofEpochMilli(contact.atMillis()),
                        contact.gateway(),
                        contact.purpose(),
                        contact.app().isEmpty() ? null : contact.app(),
                        contact.result(),
                        Double.isNaN(contact.value()) ? null : contact.value()))
                .toList();
        return new PastHour(contacts, history.complete(), history.armed());
    }

    private SensorEstimate estimate(Request request) {
        Parameters given = request.parameters();
        boolean ranged = Stream.of("gte", "gt", "lte", "lt").anyMatch(given::has);
        return registry.estimate(idIn(request), ranged ? SearchUrl.range(given) : null, SearchUrl.later(given))
                .join();
    }

    private Model model(Request request) {
        Registry.Registered found = registered(request);
        return new Model(found.sensor().id(), found.model().toByteArray(), found.modelVersion());
    }

    private Written putModel(Request request) {
        Registry.ModelUpload upload = uploadOf(request.fields(), idIn(request));
        return written(upload.id(), request.write(() -> registry.putModel(upload)));
    }

    private Object putModels(Request request) {
        return JsonLines.parse(request.body(), fields -> uploadOf(fields, null)).writeTo(request, registry::putModels);
    }

    private Registry.Registered registered(Request request) {
        return registry.get(idIn(request)).join();
    }

    private static String idIn(Request request) {
        Names.requireId("id", request.pathValue());
        return request.pathValue();
    }

    private static Registry.ModelUpload uploadOf(Fields fields, @Nullable String pathId) {
        Model model = Bodies.model(fields, pathId);
        Names.requireId("id", model.id());
        return new Registry.ModelUpload(model.id(), ByteString.copyFrom(model.model()));
    }

    private static Written written(String id, Registry.Saved saved) {
        return new Written(id, WireNames.of(saved.change()), saved.version());
    }

    private static SensorState stateOf(Registry.Registered found, boolean withModel) {
        Reading reading = found.reading();
        return new SensorState(
                found.sensor(),
                found.version(),
                reading == null
                        ? null
                        : new SensorState.LastReading(
                                reading.value(), reading.seq(), Instant.ofEpochMilli(reading.takenAtMillis())),
                found.readsLeft(),
                found.budgetPending(),
                found.misses(),
                found.stuck(),
                found.answeredOutOfService(),
                found.modelVersion(),
                withModel ? found.model().toByteArray() : null,
                found.modelOutdated(),
                found.liabilities().equals(Liabilities.NONE) ? null : found.liabilities(),
                found.stay().getSinceMs() == 0
                        ? null
                        : Instant.ofEpochMilli(found.stay().getSinceMs()),
                RestoreRoutes.smallMoves(found.stay()),
                withModel && !found.order().equals(SavedOrders.NONE)
                        ? found.order().toByteArray()
                        : null);
    }
}
