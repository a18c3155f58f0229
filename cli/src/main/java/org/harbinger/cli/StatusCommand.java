package org.harbinger.cli;

import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

@Command(
        name = "status",
        description = "Says what is wrong with a cluster, and what to do. Exits with 1 unless it is healthy.",
        footer = "  HARBINGER_TOKEN=$(cat credentials/operator.token) harbinger status --url http://127.0.0.1:8080")
final class StatusCommand implements Callable<Integer> {
    @Mixin
    ClusterOptions cluster = new ClusterOptions();

    // Shows which servers hold each group; there is no gain to measure. Off, since a city has many. Turn it on to trace
    // a group in trouble. No journal entry covers it.
    @Option(names = "--groups", description = "List every replicated group too.")
    boolean groups;

    // Prints what a program can read; there is no gain to measure. Off, since people read this. Turn it on in scripts.
    // No journal entry covers it.
    @Option(names = "--json", description = "Print everything as JSON.")
    boolean json;

    @Override
    public Integer call() {
        JsonNode status = cluster.asOperator(operator -> operator.status().join());
        if (json) {
            System.out.println(status.toPrettyString());
        } else {
            print(status);
        }
        return status.path("health").asString().equals("healthy") ? 0 : 1;
    }

    private void print(JsonNode status) {
        System.out.printf(
                "%s: %d sensors, %d servers, %d groups, cluster version %d%n%n",
                status.path("health").asString(),
                status.path("sensors").asLong(),
                status.path("servers").size(),
                status.path("groups").size(),
                status.path("cluster_version").asInt());
        Table.of(
                        status.path("servers"),
                        "name",
                        "state",
                        "url",
                        "zone",
                        "replicas",
                        "leaders",
                        "sensors",
                        "release",
                        "versions")
                .print();
        if (status.path("newest_version").asInt()
                > status.path("cluster_version").asInt()) {
            System.out.printf(
                    "%nThe servers that answered all speak version %d. To turn it on, with no way back: harbinger upgrade finalize%n",
                    status.path("newest_version").asInt());
        }
        if (groups) {
            System.out.println();
            Table.of(status.path("groups"), "id", "holds", "leader", "members", "copies", "sensors", "queries_per_s")
                    .print();
        }
        for (JsonNode problem : status.path("problems")) {
            System.out.printf(
                    "%n[%s] %s%n  What to do: %s%n",
                    problem.path("severity").asString(),
                    problem.path("what").asString(),
                    problem.path("action").asString());
        }
        for (JsonNode warning : status.path("warnings")) {
            System.out.printf("%n[warning] %s%n  What to do: see harbinger quality%n", warning.asString());
        }
    }
}
