package org.harbinger.server.routes;

import static org.harbinger.server.http.Route.Access.APP;
import static org.harbinger.server.http.Route.Access.OPERATOR;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.harbinger.api.Expected;
import org.harbinger.api.Gateway;
import org.harbinger.api.Kind;
import org.harbinger.api.Refusal;
import org.harbinger.index.IndexNode;
import org.harbinger.index.admin.Admin;
import org.harbinger.index.directory.Registry;
import org.harbinger.index.directory.SavedKindModels;
import org.harbinger.index.metadata.Topology;
import org.harbinger.runtime.HostPort;
import org.harbinger.server.http.Request;
import org.harbinger.server.http.Route;
import org.harbinger.wire.Bodies;
import org.harbinger.wire.Fields;
import org.harbinger.wire.Model;
import org.jspecify.annotations.Nullable;

/** Kinds and gateways. Reads see every write that was acknowledged before them, on any server. */
public final class CatalogRoutes {
    static final int MAX_BODY_BYTES = 8 << 20;

    private final IndexNode node;
    private final Admin admin;
    private final Registry registry;

    public CatalogRoutes(IndexNode node) {
        this.node = node;
        this.admin = node.admin();
        this.registry = node.registry();
    }

    public List<Route> routes() {
        return List.of(
                Route.of("GET /v1/kinds", APP, _ -> kinds()),
                Route.of("GET /v1/kinds/{kind}", APP, this::kind),
                Route.of("PUT /v1/kinds/{kind}", OPERATOR, this::putKind),
                Route.of("PATCH /v1/kinds/{kind}", OPERATOR, this::changeKind),
                Route.of(
                        "DELETE /v1/kinds/{kind}",
                        OPERATOR,
                        request -> new Removal(request.write(() -> admin.deleteKind(request.pathValue())))),
                Route.of("POST /v1/kinds/{kind}/expected", OPERATOR, this::expect)
                        .withBodyUpTo(MAX_BODY_BYTES),
                Route.of("GET /v1/kinds/{kind}/model", OPERATOR, this::kindModel)
                        .taking("learnt"),
                Route.of("PUT /v1/kinds/{kind}/model", OPERATOR, this::putKindModel)
                        .withBodyUpTo(MAX_BODY_BYTES),
                Route.of("GET /v1/gateways", OPERATOR, this::gateways),
                Route.of("POST /v1/gateways", OPERATOR, this::putGateways).withBodyUpTo(MAX_BODY_BYTES),
                Route.of("GET /v1/gateways/{id}", OPERATOR, this::gateway),
                Route.of("PUT /v1/gateways/{id}", OPERATOR, this::putGateway),
                Route.of("PATCH /v1/gateways/{id}", OPERATOR, this::changeGateway),
                Route.of(
                        "DELETE /v1/gateways/{id}",
                        OPERATOR,
                        request -> new Removal(request.write(() -> admin.deleteGateway(request.pathValue())))));
    }

    private Map<String, List<Kind>> kinds() {
        Topology metadata = metadata();
        return Map.of(
                "kinds",
                metadata.kinds().stream().map(kind -> inForce(kind, metadata)).toList());
    }

    private static Kind inForce(Kind kind, Topology metadata) {
        return kind.withMaxAgeSeconds(kind.maxAgeSecondsAt(metadata.settings().qualityPollSeconds()));
    }

    private Kind kind(Request request) {
        Topology metadata = metadata();
        return inForce(found("kind", metadata.kind(request.pathValue())), metadata);
    }

    private Kind putKind(Request request) {
        Kind kind = Bodies.kind(request.fields(), request.pathValue());
        request.write(() -> admin.putKind(kind));
        return inForce(kind, metadata());
    }

    private Kind changeKind(Request request) {
        Fields fields = request.fields().allowOnly(List.of("unit", "min", "max", "max_age_s", "fault_codes"));
        String name = kind(request).name();
        UnaryOperator<Kind> change = old -> new Kind(
                name,
                fields.text("unit", old.unit()),
                old.family(),
                fields.number("min", old.min()),
                fields.number("max", old.max()),
                fields.has("max_age_s") ? (Integer) fields.integer("max_age_s", 0) : old.maxAgeSeconds(),
                fields.has("fault_codes") ? fields.numbers("fault_codes") : codesToKeep(old));
        return inForce(request.write(() -> admin.changeKind(name, change)), metadata());
    }

    /** Null if the kind has just the usual codes, of which a wider range takes in more. */
    private static @Nullable List<Double> codesToKeep(Kind kind) {
        Kind usual = new Kind(kind.name(), kind.unit(), kind.family(), kind.min(), kind.max());
        return kind.faultCodes().equals(usual.faultCodes()) ? null : kind.faultCodes();
    }

    private Map<String, Integer> expect(Request request) {
        Fields fields = request.fields().allowOnly(List.of("sensors", "lats", "lons"));
        Expected expected = new Expected(fields.wholeNumber("sensors"), fields.numbers("lats"), fields.numbers("lons"));
        String kind = kind(request).name();
        return Map.of("shards", request.write(() -> admin.expect(kind, expected)));
    }

    private Model kindModel(Request request) {
        String kind = kind(request).name();
        boolean takesLearnt = request.parameters().flag("learnt");
        request.hold(MAX_BODY_BYTES);
        byte[] model = registry.kindModel(kind).join().toByteArray();
        return Model.of(kind, takesLearnt ? model : SavedKindModels.ifTrained(model));
    }

    private Map<String, Integer> putKindModel(Request request) {
        Model model = Bodies.model(request.fields(), kind(request).name());
        request.write(() -> registry.putKindModel(model.id(), ByteString.copyFrom(model.model())));
        return Map.of("saved", 1);
    }

    private record ListedGateway(@JsonUnwrapped Gateway gateway, boolean silent) {}

    private Map<String, List<ListedGateway>> gateways(Request request) {
        request.holdRows(node.topology().gateways().size());
        Set<String> silent = Set.copyOf(admin.status().join().silentGateways());
        return Map.of(
                "gateways",
                metadata().gateways().stream()
                        .map(gateway -> new ListedGateway(gateway, silent.contains(gateway.id())))
                        .toList());
    }

    private Gateway gateway(Request request) {
        return found("gateway", metadata().gateway(request.pathValue()));
    }

    private Gateway putGateway(Request request) {
        Fields fields = request.fields();
        return save(request, fields, replacement(fields, request.pathValue()));
    }

    private Gateway changeGateway(Request request) {
        Fields fields = request.fields().allowOnly(List.of("paused", "reads_per_s"));
        String id = request.pathValue();
        return save(request, fields, metadata -> {
            Gateway old = found("gateway", metadata.gateway(id));
            return new Gateway(
                    id,
                    old.address(),
                    fields.number("reads_per_s", old.readsPerSecond()),
                    fields.flag("paused", old.paused()));
        });
    }

    /** The gateway in a body. It stays paused unless the body says otherwise. */
    private static Function<Topology, Gateway> replacement(Fields fields, @Nullable String pathId) {
        Gateway given = Bodies.gateway(fields, pathId);
        return metadata -> {
            Gateway old = metadata.gateway(given.id());
            Refusal.require(
                    old == null || !old.relays() || fields.has("address"),
                    "address",
                    "is required, since this gateway has one; to take that away, give an empty one");
            if (given.relays() && (old == null || !old.address().equals(given.address()))) {
                requireDiallable(given.address());
            }
            boolean paused = fields.flag("paused", old != null && old.paused());
            return new Gateway(given.id(), given.address(), given.readsPerSecond(), paused);
        };
    }

    private static void requireDiallable(String address) {
        try {
            HostPort.parse(address);
        } catch (IllegalArgumentException e) {
            throw Refusal.invalid("address", "must be a host name or IP address and a port, such as 10.0.0.7:7500");
        }
    }

    private Gateway save(Request request, Fields fields, Function<Topology, Gateway> change) {
        Set<String> toldToPause = saysPause(fields) ? Set.of(request.pathValue()) : Set.of();
        return request.write(() -> admin.changeGateways(metadata -> List.of(change.apply(metadata)), toldToPause))
                .getFirst();
    }

    private record GatewayLine(String id, boolean saysPause, Function<Topology, Gateway> change) {}

    private Map<String, Integer> putGateways(Request request) {
        List<GatewayLine> lines = JsonLines.parse(
                        request.body(),
                        fields -> new GatewayLine(fields.id("id"), saysPause(fields), replacement(fields, null)))
                .all(Admin.MAX_GATEWAYS);
        Set<String> toldToPause = lines.stream()
                .filter(GatewayLine::saysPause)
                .map(GatewayLine::id)
                .collect(Collectors.toSet());
        request.write(() -> admin.changeGateways(
                metadata -> lines.stream()
                        .map(line -> line.change().apply(metadata))
                        .toList(),
                toldToPause));
        return Map.of("saved", lines.size());
    }

    private static boolean saysPause(Fields fields) {
        return fields.flag("paused", false);
    }

    private Topology metadata() {
        return admin.currentTopology().join();
    }

    private static <T> T found(String what, @Nullable T value) {
        if (value == null) {
            throw new Refusal(Refusal.Code.NOT_FOUND, "there is no such " + what);
        }
        return value;
    }
}
