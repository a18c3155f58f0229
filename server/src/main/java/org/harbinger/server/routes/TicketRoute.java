package org.harbinger.server.routes;

import static org.harbinger.server.http.Route.Access.OPERATOR;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.harbinger.index.directory.Registry;
import org.harbinger.server.http.Route;

/** Issues the tickets that put writes in order. */
public final class TicketRoute {
    public static final String PATH = "/v1/tickets";

    /** {@code more} follow {@code ticket}, in rising order. */
    private record Issued(
            String ticket,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> more) {}

    private TicketRoute() {}

    static Route of(Registry registry) {
        return Route.of("POST " + PATH, OPERATOR, request -> {
                    List<String> tickets = registry.tickets(request.parameters().integer("count", 1))
                            .join();
                    return new Issued(tickets.getFirst(), tickets.subList(1, tickets.size()));
                })
                .taking("count");
    }
}
