package org.harbinger.cli;

import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

@Command(
        name = "quality",
        description = "Estimates how right each kind's answers are. Exits with 1 if one misses its aim.",
        footer = "  harbinger quality --recent")
final class QualityCommand implements Callable<Integer> {
    @Mixin
    ClusterOptions cluster = new ClusterOptions();

    // Shows a fresh fall in quality that a day would dilute; the gain was not measured. Off, since ten minutes hold few
    // readings. Turn it on in a storm, or after a change. No journal entry covers it.
    @Option(names = "--recent", description = "Show the last ten minutes, not the last day.")
    boolean recent;

    // Prints what a program can read; there is no gain to measure. Off, since people read this. Turn it on in scripts.
    // No journal entry covers it.
    @Option(names = "--json", description = "Print everything as JSON.")
    boolean json;

    @Override
    public Integer call() {
        JsonNode quality = cluster.asOperator(
                operator -> operator.call("GET", "/v1/quality", null).join());
        if (json) {
            System.out.println(quality.toPrettyString());
        } else {
            print(quality.path("kinds"));
        }
        return quality.path("kinds")
                        .valueStream()
                        .allMatch(kind -> kind.path("meets_aim").asBoolean())
                ? 0
                : 1;
    }

    private void print(JsonNode kinds) {
        Table table = new Table(
                "kind",
                "queries",
                "missed",
                "poller's",
                "false",
                "poller's",
                "unchecked",
                "calibration",
                "median age",
                "contacts an hour");
        for (JsonNode kind : kinds) {
            JsonNode window = kind.path(recent ? "recent" : "day");
            table.add(
                    kind.path("kind").asString(),
                    window.path("queries").asLong(),
                    percent(window.path("missed")),
                    percent(window.path("poller_missed")),
                    percent(window.path("false")),
                    percent(window.path("poller_false")),
                    percent(window.path("unchecked")),
                    show("%.3f", window.path("calibration_error"), 1),
                    show("%.0f s", kind.path("age_s").path("p50"), 1),
                    show("%.2f", kind.path("contacts_per_sensor_hour"), 1));
        }
        table.print();
        System.out.printf("%nThese are estimates for the last %s.%n", recent ? "ten minutes" : "day");
        for (JsonNode kind : kinds) {
            if (kind.path("warning").isString()) {
                System.out.printf(
                        "%n[warning] %s: %s%n",
                        kind.path("kind").asString(), kind.path("warning").asString());
            }
        }
    }

    private static String percent(JsonNode share) {
        return show("%.2f%%", share, 100);
    }

    private static String show(String format, JsonNode number, double scale) {
        return number.isNumber() ? String.format(Locale.ROOT, format, scale * number.asDouble()) : "-";
    }
}
