package org.harbinger.server.routes;

import static org.harbinger.index.metadata.OperatorTokens.NEW_TOKEN;

import java.util.List;
import org.harbinger.index.IndexNode;
import org.harbinger.server.Secrets;
import org.harbinger.server.http.Request;
import org.harbinger.server.http.Route;
import org.harbinger.wire.Fields;

/** Going on without lost servers. The caller chooses the token that this may need, so a lost reply cannot lock them out. */
record RecoveryRoute(IndexNode node) {
    /** @param newTokenInForce whether the request's new token is now the operator's */
    record Recovery(List<String> done, boolean newTokenInForce) {}

    Route route() {
        return Route.of("POST /v1/recoveries", Route.Access.RECOVERING_OPERATOR, this::recover);
    }

    private Recovery recover(Request request) {
        Fields fields = request.fields().allowOnly(List.of("lost_servers", NEW_TOKEN, "old_cluster_stopped"));
        List<String> lost = fields.texts("lost_servers");
        String hash =
                fields.has(NEW_TOKEN) ? Secrets.hash(Secrets.requireUsable(NEW_TOKEN, fields.text(NEW_TOKEN))) : "";
        boolean stopped = fields.flag("old_cluster_stopped", false);
        List<String> done = request.write(() -> node.admin().forceRecovery(lost, hash, stopped));
        node.revocations().awaitSaved().join();
        return new Recovery(done, hash.equals(node.topology().operatorTokenHash()));
    }
}
