package org.harbinger.server.routes;

import java.util.concurrent.CompletableFuture;
import org.harbinger.runtime.Loop;
import org.harbinger.server.http.Reply;
import org.harbinger.server.http.Request;
import org.harbinger.server.http.Route;
import org.harbinger.wire.SearchBody;
import org.harbinger.wire.SearchUrl;
import org.harbinger.wire.SensorsBody;

/** A search whose polygon, route or sensors are in its body. Once that has been read it goes on like any other. */
public record ShapeSearchRoute(SearchRoute searches, ShapeBodies shapes) implements Route.OnLoop {
    public Route route() {
        return Route.onLoop("POST " + SearchUrl.PATH, Route.Access.APP, this)
                .taking(SearchUrl.PARAMETERS.toArray(String[]::new))
                .withBodyUpTo(SearchBody.MAX_BYTES);
    }

    @Override
    public boolean turnsAway(String caller, Loop loop) {
        return searches.turnsAway(caller, loop);
    }

    @Override
    public CompletableFuture<Reply> handle(Request request) {
        byte[] body = request.body();
        if (SensorsBody.isOne(body)) {
            return shapes.readSensors(request, body).thenCompose(query -> searches.search(request, query));
        }
        return shapes.read(request, body)
                .thenCompose(area -> searches.search(request, SearchUrl.parse(request.parameters(), area)));
    }
}
