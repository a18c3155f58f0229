package org.harbinger.cli;

import java.util.List;
import org.harbinger.api.Family;
import org.harbinger.api.Kind;
import org.harbinger.api.WireNames;
import org.harbinger.wire.Url;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "kinds",
        description = "Lists, adds, changes and removes kinds of sensor.",
        footer = "  harbinger kinds")
final class KindsCommand implements Runnable {
    @Mixin
    ClusterOptions cluster = new ClusterOptions();

    @Override
    public void run() {
        Table.of(
                        cluster.call("GET", "/v1/kinds", null).path("kinds"),
                        "name",
                        "unit",
                        "family",
                        "min",
                        "max",
                        "max_age_s",
                        "fault_codes")
                .print();
    }

    @Command(
            description = "Adds a kind, or replaces anything but its family. An option left out gets its default.",
            footer = "  harbinger kinds put noise --unit dB --family continuous --min 0 --max 140")
    void put(
            @Parameters(paramLabel = "KIND") String name,
            @Option(names = "--unit", required = true, paramLabel = "TEXT") String unit,
            @Option(
                            names = "--family",
                            required = true,
                            paramLabel = "FAMILY",
                            description = "two-state, count or continuous.")
                    String family,
            @Option(names = "--min", required = true, paramLabel = "VALUE", description = "The lowest real reading.")
                    Double min,
            @Option(names = "--max", required = true, paramLabel = "VALUE", description = "The highest real reading.")
                    Double max,
            @Option(
                            names = "--max-age-s",
                            paramLabel = "SECONDS",
                            description = "A sensor whose last reading is older is read, or else is unchecked.")
                    @Nullable
                    Integer maxAgeSeconds,
            @Option(
                            names = "--fault-codes",
                            split = ",",
                            paramLabel = "VALUE",
                            description = "Values that are no reading. By default, the usual ones such as 9999.")
                    @Nullable
                    List<Double> faultCodes) {
        Kind kind = BadUsage.unlessUnderstood(() -> new Kind(
                name, unit, WireNames.parse(Family.class, "--family", family), min, max, maxAgeSeconds, faultCodes));
        cluster.asOperator(operator -> operator.putKind(kind).join());
        System.out.println("Saved " + name + ".");
    }

    @Command(description = "Changes only what is given.", footer = "  harbinger kinds change noise --max 160")
    void change(
            @Parameters(paramLabel = "KIND") String name,
            @Option(names = "--unit", paramLabel = "TEXT") @Nullable String unit,
            @Option(names = "--min", paramLabel = "VALUE") @Nullable Double min,
            @Option(names = "--max", paramLabel = "VALUE") @Nullable Double max,
            @Option(names = "--max-age-s", paramLabel = "SECONDS") @Nullable Integer maxAgeSeconds,
            @Option(names = "--fault-codes", split = ",", paramLabel = "VALUE") @Nullable List<Double> faultCodes) {
        record Change(
                @Nullable String unit,
                @Nullable Double min,
                @Nullable Double max,
                @Nullable Integer maxAgeSeconds,
                @Nullable List<Double> faultCodes) {}
        Table.ofFields(cluster.call("PATCH", pathOf(name), new Change(unit, min, max, maxAgeSeconds, faultCodes)))
                .print();
    }

    @Command(description = "Removes a kind that has no sensors.", footer = "  harbinger kinds remove noise")
    void remove(@Parameters(paramLabel = "KIND") String name) {
        cluster.remove(pathOf(name), "kind " + name);
    }

    private static String pathOf(String kind) {
        return "/v1/kinds/" + Url.encode(kind);
    }
}
