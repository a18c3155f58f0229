package org.harbinger.server.routes;

import io.netty.handler.codec.http.HttpHeaders;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.harbinger.api.Coverage;
import org.harbinger.api.Refusal;
import org.harbinger.index.IndexNode;
import org.harbinger.index.metadata.ApiKey;
import org.harbinger.server.http.Route;
import org.harbinger.wire.Fields;
import org.harbinger.wire.PushLines;

/** A source's word that it has missed none of its sensors' messages. */
public final class CoverageRoute {
    /** {@code current} is false if the coverage ends too long ago for any silence to count. */
    private record Taken(String gateway, boolean current) {}

    private CoverageRoute() {}

    /** {@code keyOf} gives a request's key, unless it is the operator's. */
    public static Route of(IndexNode node, Function<HttpHeaders, Optional<ApiKey>> keyOf) {
        return Route.of("POST " + PushLines.COVERAGE_PATH, Route.Access.PUSHER, request -> {
            Fields fields = request.fields().allowOnly(List.of("gateway", "since", "through"));
            Optional<String> own = keyOf.apply(request.headers()).map(ApiKey::pushGateway);
            String gateway = own.isEmpty() || fields.has("gateway") ? fields.id("gateway") : own.get();
            Refusal.require(own.orElse(gateway).equals(gateway), "gateway", "is not the one that this key pushes for");
            // This server's copy of the metadata may lack a gateway that has only just been registered.
            Refusal.require(
                    node.topology().gateway(gateway) != null
                            || node.admin().currentTopology().join().gateway(gateway) != null,
                    "gateway",
                    "is not registered");
            Coverage coverage = new Coverage(fields.timeMillis("since"), fields.timeMillis("through"));
            return new Taken(gateway, node.sources().state(gateway, coverage));
        });
    }
}
