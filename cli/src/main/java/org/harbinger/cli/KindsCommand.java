package org.harbinger.cli;

import java.util.List;
import org.harbinger.api.Family;
import org.harbinger.api.Kind;
import org.harbinger.api.WireNames;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "kinds", description = "Lists the kinds of sensor, or adds one.", footer = "  harbinger kinds")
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
            description = "Adds a kind, or changes anything but its family.",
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
        Kind kind = new Kind(
                name, unit, WireNames.parse(Family.class, "--family", family), min, max, maxAgeSeconds, faultCodes);
        cluster.asOperator(operator -> operator.putKind(kind).join());
        System.out.println("Saved " + name + ".");
    }
}
