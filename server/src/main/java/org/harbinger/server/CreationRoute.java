package org.harbinger.server;

import io.netty.handler.codec.http.HttpHeaderNames;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Map;
import java.util.Optional;
import org.harbinger.api.Refusal;
import org.harbinger.index.Founding;
import org.harbinger.index.IndexNode;
import org.harbinger.server.http.Request;
import org.harbinger.server.http.Route;

/**
 * What {@code harbinger create} calls. There is no map yet to say who the operator is, so this route checks the token
 * itself, against the one that the new cluster would start with.
 */
public final class CreationRoute {
    /** Reads what a new cluster would start with. It is asked for each request, so a token can be added without a restart. */
    @FunctionalInterface
    public interface Plan {
        Plan NONE = () -> {
            throw new NoSuchFileException("operator.token");
        };

        Founding read() throws IOException;

        /** Why this server may create no cluster, if it may not. */
        default Optional<Refusal> refusal() {
            return Optional.empty();
        }
    }

    private final IndexNode node;
    private final Gatekeeper gatekeeper;
    private final Plan plan;

    CreationRoute(IndexNode node, Gatekeeper gatekeeper, Plan plan) {
        this.node = node;
        this.gatekeeper = gatekeeper;
        this.plan = plan;
    }

    Route route() {
        return Route.of("POST /v1/cluster", Route.Access.ANYONE, this::create).withBodyUpTo(0);
    }

    private Map<String, Boolean> create(Request request) {
        String authorization = request.headers().get(HttpHeaderNames.AUTHORIZATION);
        String inForce = node.topology().operatorTokenHash();
        if (!inForce.isEmpty()) {
            gatekeeper.checkOperator(Route.Access.OPERATOR, inForce, authorization);
            throw Founding.alreadyDone();
        }
        Founding founding = readPlan();
        gatekeeper.checkOperator(Route.Access.OPERATOR, founding.operatorTokenHash(), authorization);
        plan.refusal().ifPresent(why -> {
            throw why;
        });
        request.write(() -> node.createNewCluster(founding));
        return Map.of("created", true);
    }

    private Founding readPlan() {
        try {
            return plan.read();
        } catch (IOException unreadable) {
            throw new Refusal(
                    Refusal.Code.CONFLICT,
                    "this server cannot read operator.token in its credentials folder; copy it there, and try again");
        }
    }
}
