package org.harbinger.server.routes;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.harbinger.api.Gateway;
import org.harbinger.index.IndexNode;
import org.harbinger.index.audit.Usage;
import org.harbinger.index.audit.wire.UsageCount;
import org.harbinger.index.audit.wire.UsageCount.Figure;
import org.harbinger.index.metadata.Topology;
import org.harbinger.server.http.Route;

/** How much of the sensors' budgets is spent, which gateways are busiest, and what each app uses. */
public final class UsageRoute {
    record Report(boolean complete, Budget budget, List<OfGateway> gateways, List<OfApp> apps) {}

    record Budget(long readsPerHour, long contactsLastHour, boolean wholeHour, long spentSensors, long silentSensors) {
        static Budget of(Usage usage) {
            return new Budget(
                    usage.ofAll(Figure.KIND_READS_PER_HOUR).getTotal(),
                    usage.ofAll(Figure.GATEWAY_CONTACTS).getTotal(),
                    usage.coversWholeHour(),
                    usage.ofAll(Figure.KIND_SPENT_SENSORS).getTotal(),
                    usage.ofAll(Figure.KIND_SILENT_SENSORS).getTotal());
        }
    }

    /** {@code load} is the share of its capacity that is in use. */
    record OfGateway(
            String id,
            double load,
            @JsonProperty("contacts_per_s") double contactsPerSecond,
            long contactsLastHour,
            long unansweredLastHour) {
        static OfGateway of(Gateway gateway, Usage usage) {
            UsageCount contacts = usage.of(Figure.GATEWAY_CONTACTS, gateway.id());
            return new OfGateway(
                    gateway.id(),
                    rounded(contacts.getPerS() / gateway.readsPerSecond()),
                    rounded(contacts.getPerS()),
                    contacts.getTotal(),
                    usage.of(Figure.GATEWAY_UNANSWERED, gateway.id()).getTotal());
        }

        /** Without those that only push. */
        static Stream<OfGateway> busiestFirst(Topology metadata, Usage usage) {
            return metadata.gateways().stream()
                    .filter(gateway -> gateway.readsPerSecond() > 0)
                    .map(gateway -> of(gateway, usage))
                    .sorted(Comparator.comparingDouble(OfGateway::load)
                            .reversed()
                            .thenComparing(OfGateway::id));
        }
    }

    record OfApp(
            String name,
            @JsonProperty("requests_per_s") double requestsPerSecond,
            long requestsLastHour,
            long overQuotaLastHour,
            long contactsLastHour) {
        static OfApp of(String name, Usage usage) {
            UsageCount requests = usage.of(Figure.APP_REQUESTS, name);
            return new OfApp(
                    name,
                    rounded(requests.getPerS()),
                    requests.getTotal(),
                    usage.of(Figure.APP_OVER_QUOTA, name).getTotal(),
                    usage.of(Figure.APP_CONTACTS, name).getTotal());
        }

        static Stream<OfApp> busiestFirst(Usage usage) {
            return Stream.of(Figure.APP_REQUESTS, Figure.APP_CONTACTS)
                    .flatMap(figure -> usage.each(figure).stream())
                    .map(UsageCount::getName)
                    .distinct()
                    .map(name -> of(name, usage))
                    .sorted(Comparator.comparingLong(OfApp::requestsLastHour).reversed());
        }
    }

    private UsageRoute() {}

    public static Route of(IndexNode node) {
        return Route.of("GET /v1/usage", Route.Access.OPERATOR, request -> {
            request.holdRows(
                    node.topology().gateways().size() + node.topology().keys().size());
            Usage usage = node.usage().everywhere().join();
            return new Report(
                    usage.isComplete(),
                    Budget.of(usage),
                    OfGateway.busiestFirst(node.topology(), usage).toList(),
                    OfApp.busiestFirst(usage).toList());
        });
    }

    private static double rounded(double number) {
        return Math.rint(number * 1e4) / 1e4;
    }
}
