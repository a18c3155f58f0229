package org.harbinger.server.routes;

import org.harbinger.index.IndexNode;
import org.harbinger.server.http.Route;

/** Finalizes a rolling upgrade. */
public final class UpgradeRoute {
    private UpgradeRoute() {}

    public static Route of(IndexNode node) {
        return Route.of(
                "POST /v1/upgrades", Route.Access.OPERATOR, request -> request.write(node.upgrade()::finalizeUpgrade));
    }
}
