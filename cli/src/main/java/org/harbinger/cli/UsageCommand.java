package org.harbinger.cli;

import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

@Command(
        name = "usage",
        description = "Shows how much of the sensors' budgets is spent, the busiest gateways, and each app's use.",
        footer = "  harbinger usage")
final class UsageCommand implements Runnable {
    private static final int GATEWAYS_SHOWN = 10;

    @Mixin
    ClusterOptions cluster = new ClusterOptions();

    @Option(names = "--json", description = "Print everything as JSON, with every gateway.")
    boolean json;

    @Override
    public void run() {
        JsonNode usage = cluster.asOperator(
                operator -> operator.call("GET", "/v1/usage", null).join());
        if (json) {
            System.out.println(usage.toPrettyString());
            return;
        }
        printBudget(usage.path("budget"));
        printGateways(usage.path("gateways"));
        System.out.println();
        printApps(usage.path("apps"));
        if (!usage.path("complete").asBoolean()) {
            System.out.printf("%n[warning] A server did not answer, so these counts are too low.%n");
        } else if (!usage.at("/budget/whole_hour").asBoolean()) {
            System.out.printf(
                    "%n[warning] A server started or left in the past hour, so the true counts are not known.%n");
        }
    }

    private static void printBudget(JsonNode budget) {
        long contacts = budget.path("contacts_last_hour").asLong();
        long allowed = budget.path("reads_per_hour").asLong();
        System.out.printf(
                Locale.ROOT,
                "Contacts in the past hour: %s%,d of the %,d that the budgets allow (%s)%n"
                        + "Sensors that cannot be read now: %,d%nSilent sensors: %,d%n%n",
                budget.path("whole_hour").asBoolean() ? "" : "at least ",
                contacts,
                allowed,
                percent((double) contacts / Math.max(1, allowed)),
                budget.path("spent_sensors").asLong(),
                budget.path("silent_sensors").asLong());
    }

    private static void printGateways(JsonNode gateways) {
        Table table = new Table("busiest gateways", "load now", "contacts", "unanswered");
        gateways.valueStream()
                .limit(GATEWAYS_SHOWN)
                .forEach(gateway -> table.add(
                        gateway.path("id").asString(),
                        percent(gateway.path("load").asDouble()),
                        gateway.path("contacts_last_hour").asLong(),
                        gateway.path("unanswered_last_hour").asLong()));
        table.print();
    }

    private static void printApps(JsonNode apps) {
        Table table = new Table("app", "requests", "over quota", "contacts");
        for (JsonNode app : apps) {
            table.add(
                    app.path("name").asString(),
                    app.path("requests_last_hour").asLong(),
                    app.path("over_quota_last_hour").asLong(),
                    app.path("contacts_last_hour").asLong());
        }
        table.print();
    }

    private static String percent(double share) {
        return String.format(Locale.ROOT, "%.1f%%", 100 * share);
    }
}
