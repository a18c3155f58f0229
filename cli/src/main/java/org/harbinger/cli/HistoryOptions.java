package org.harbinger.cli;

import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import org.harbinger.transfer.HistoryImport;
import org.harbinger.transfer.Times;
import org.harbinger.transfer.Units;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** How to read the times and values in a file of past readings. */
public final class HistoryOptions {
    @Option(names = "--zone", paramLabel = "ZONE", description = "Of times without an offset, such as Europe/Paris.")
    @Nullable
    ZoneId zone;

    @Option(
            names = "--time-format",
            paramLabel = "PATTERN",
            description = "unix-ms, or a pattern such as 'dd/MM/yyyy HH:mm'.")
    @Nullable
    String timeFormat;

    @Option(
            names = "--decimal-mark",
            paramLabel = "MARK",
            description = "A point or a comma; settles values such as 1,234.")
    @Nullable
    Character decimalMark;

    @Option(
            names = "--convert",
            paramLabel = "UNIT=FACTOR",
            showDefaultValue = Visibility.NEVER,
            description =
                    "Turns values in this unit into the kind's, as in cm=0.01 or F=0.5556-17.78. A factor alone is"
                            + " for rows that state no unit.")
    List<String> conversions = new ArrayList<>();

    @Option(
            names = "--rows",
            paramLabel = "samples|changes",
            description =
                    "Whether past readings are samples or a log of changes. Two states and irregular rows need it.")
    @Nullable
    String rows;

    public HistoryImport.Options forImport(@Nullable String kind, boolean retrain, boolean dryRun) {
        BadUsage.unless(
                decimalMark == null || decimalMark == '.' || decimalMark == ',', "--decimal-mark", "must be . or ,");
        return BadUsage.unlessUnderstood(() -> new HistoryImport.Options(
                kind,
                new Times(timeFormat, zone, System.currentTimeMillis()),
                new Units(conversions),
                decimalMark,
                rows,
                retrain,
                dryRun));
    }
}
