package org.harbinger.cli;

import java.util.Map;
import org.harbinger.wire.Url;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(name = "gateways", description = "Lists, adds, pauses and removes gateways.", footer = "  harbinger gateways")
final class GatewaysCommand implements Runnable {
    @Mixin
    ClusterOptions cluster = new ClusterOptions();

    @Override
    public void run() {
        JsonNode gateways = cluster.call("GET", "/v1/gateways", null).path("gateways");
        Table.of(gateways, "id", "address", "reads_per_s", "paused", "silent").print();
    }

    @Command(
            description =
                    "Adds or changes a gateway. A paused one stays paused. One with no address only pushes readings.",
            footer = {
                "  harbinger gateways put north --address 10.0.0.7:7500 --reads-per-s 50",
                "  harbinger gateways put lorawan"
            })
    void put(
            @Parameters(paramLabel = "ID") String id,
            @Option(names = "--address", paramLabel = "HOST:PORT") @Nullable String address,
            @Option(names = "--reads-per-s", paramLabel = "N", description = "What it can relay.") @Nullable
                    Double readsPerSecond) {
        if ((address == null || address.isEmpty()) && readsPerSecond == null) {
            cluster.call("PUT", pathOf(id), address == null ? Map.of() : Map.of("address", address));
            System.out.println("Saved " + id + ". It has no address, so its sensors are never contacted.");
        } else if (address != null && readsPerSecond != null) {
            cluster.call("PUT", pathOf(id), Map.of("address", address, "reads_per_s", readsPerSecond));
            System.out.println("Saved " + id + ".");
        } else {
            throw new BadUsage("give both --address and --reads-per-s, or neither for a source that only pushes");
        }
    }

    @Command(description = "Stops all reads through a gateway.", footer = "  harbinger gateways pause north")
    void pause(@Parameters(paramLabel = "ID") String id) {
        cluster.call("PATCH", pathOf(id), Map.of("paused", true));
        System.out.println("Paused " + id + ". Its sensors stay in answers, by forecast.");
    }

    @Command(description = "Undoes a pause.", footer = "  harbinger gateways resume north")
    void resume(@Parameters(paramLabel = "ID") String id) {
        cluster.call("PATCH", pathOf(id), Map.of("paused", false));
        System.out.println("Resumed " + id + ".");
    }

    @Command(description = "Removes a gateway that no sensor uses.", footer = "  harbinger gateways remove north")
    void remove(@Parameters(paramLabel = "ID") String id) {
        cluster.remove(pathOf(id), "gateway " + id);
    }

    private static String pathOf(String id) {
        return "/v1/gateways/" + Url.encode(id);
    }
}
