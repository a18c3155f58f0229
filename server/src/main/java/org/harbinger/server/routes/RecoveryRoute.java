package org.harbinger.server.routes;

import java.util.List;
import org.harbinger.index.IndexNode;
import org.harbinger.server.http.Request;
import org.harbinger.server.http.Route;

/** Going on without lost servers. */
record RecoveryRoute(IndexNode node) {
    record Recovery(List<String> done) {}

    Route route() {
        return Route.of("POST /v1/recoveries", Route.Access.OPERATOR, this::recover);
    }

    private Recovery recover(Request request) {
        List<String> lost = request.fields().allowOnly(List.of("lost_servers")).texts("lost_servers");
        List<String> done = request.write(() -> node.admin().forceRecovery(lost));
        node.revocations().awaitSaved().join();
        return new Recovery(done);
    }
}
