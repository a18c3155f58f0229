package org.harbinger.server.routes;

import io.netty.handler.codec.http.HttpHeaders;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.harbinger.api.Coverage;
import org.harbinger.api.Refusal;
import org.harbinger.api.Sensor;
import org.harbinger.index.IndexNode;
import org.harbinger.index.directory.Registry;
import org.harbinger.index.metadata.ApiKey;
import org.harbinger.server.http.Request;
import org.harbinger.server.http.Route;
import org.harbinger.wire.Fields;
import org.harbinger.wire.PushLines;
import org.jspecify.annotations.Nullable;

/** What a program that pushes needs besides: to say that it has missed no message, and to find the sensors that it speaks for. */
public final class SourceRoutes {
    /** The sensors of all gateways that one page looks through. */
    private static final int PAGE_SENSORS = 5_000;

    /** {@code current} is false if the coverage ends too long ago for any silence to count. */
    private record Taken(String gateway, boolean current) {}

    private record SensorIds(List<String> ids, @Nullable String nextCursor) {}

    private final IndexNode node;
    private final Function<HttpHeaders, Optional<ApiKey>> keyOf;

    /** {@code keyOf} gives a request's key, unless it is the operator's. */
    public SourceRoutes(IndexNode node, Function<HttpHeaders, Optional<ApiKey>> keyOf) {
        this.node = node;
        this.keyOf = keyOf;
    }

    public List<Route> routes() {
        return List.of(
                Route.of("POST " + PushLines.COVERAGE_PATH, Route.Access.PUSHER, this::cover),
                Route.of("POST " + PushLines.SENSORS_PATH, Route.Access.PUSHER, this::list));
    }

    private Taken cover(Request request) {
        Fields fields = request.fields().allowOnly(List.of("gateway", "since", "through", "loss", "lag_s"));
        String gateway = gatewayOf(request, fields);
        Coverage coverage = new Coverage(
                fields.timeMillis("since"),
                fields.timeMillis("through"),
                fields.number("loss", 0),
                1000L * fields.integer("lag_s", 0));
        String source = request.headers().get(PushLines.SOURCE_HEADER, "");
        return new Taken(gateway, node.sources().state(gateway, source, coverage));
    }

    private SensorIds list(Request request) {
        Fields fields = request.fields().allowOnly(List.of("gateway", "cursor"));
        String gateway = gatewayOf(request, fields);
        request.hold(SensorRoutes.LISTED_SENSOR_BYTES * PAGE_SENSORS);
        Registry.Page page = node.registry()
                .list(
                        new Registry.Share(0, 1),
                        fields.has("cursor") ? fields.text("cursor") : null,
                        PAGE_SENSORS,
                        false)
                .join();
        List<String> ids = page.sensors().stream()
                .map(Registry.Registered::sensor)
                .filter(sensor -> sensor.gateway().equals(gateway))
                .map(Sensor::id)
                .toList();
        return new SensorIds(ids, page.next());
    }

    private String gatewayOf(Request request, Fields fields) {
        Optional<String> own = keyOf.apply(request.headers()).map(ApiKey::pushGateway);
        String gateway = own.isEmpty() || fields.has("gateway") ? fields.id("gateway") : own.get();
        Refusal.require(own.orElse(gateway).equals(gateway), "gateway", "is not the one that this key pushes for");
        // This server's copy of the metadata may lack a gateway that has only just been registered.
        Refusal.require(
                node.topology().gateway(gateway) != null
                        || node.admin().currentTopology().join().gateway(gateway) != null,
                "gateway",
                "is not registered");
        return gateway;
    }
}
