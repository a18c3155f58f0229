package org.harbinger.server.routes;

import java.util.concurrent.CompletableFuture;
import org.harbinger.api.DrawnArea;
import org.harbinger.api.Query;
import org.harbinger.index.IndexNode;
import org.harbinger.index.search.ShapeIntake;
import org.harbinger.server.http.Request;
import org.harbinger.wire.Parameters;
import org.harbinger.wire.SearchBody;
import org.harbinger.wire.SearchUrl;
import org.harbinger.wire.SensorsBody;

/** Reads the polygon or the route in the body of a search or a watch. */
public record ShapeBodies(IndexNode node, ShapeIntake intake) {

    /** A large shape can take seconds, so its caller is judged again afterwards. */
    CompletableFuture<DrawnArea> read(Request request, byte[] body) {
        return intake.read(body, SearchBody::parse, request.caller(), node.queueOf(request.loop()))
                .thenApply(area -> {
                    request.requireStillAllowed();
                    return area;
                });
    }

    /** The same for a search by id. */
    CompletableFuture<Query> readSensors(Request request, byte[] body) {
        Parameters given = request.parameters();
        return intake.parse(
                        body,
                        bytes -> SearchUrl.parse(given, SensorsBody.parse(bytes, given)),
                        request.caller(),
                        node.queueOf(request.loop()))
                .thenApply(query -> {
                    request.requireStillAllowed();
                    return query;
                });
    }
}
