package org.harbinger.lab.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import org.harbinger.lab.report.Reduction;
import org.harbinger.lab.report.Report;
import org.harbinger.lab.report.ReportFiles;
import org.harbinger.lab.report.Review;
import org.harbinger.lab.report.StageReport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "check",
        description = "Checks the promises and scores the answers of a finished run, from its loads' and fields' logs.",
        footer = "  harbinger check scenarios/harborline-peak.yaml --logs gathered --out runs/peak")
@SuppressWarnings("NullAway.Init") // Set by picocli.
final class CheckCommand implements Callable<Integer> {
    @Mixin
    WorldOptions worldOptions;

    @Option(
            names = "--logs",
            required = true,
            paramLabel = "DIR",
            description = "Searched at any depth for the loads' files, contacts/*.csv and faults.csv. Repeat it.")
    List<Path> logs;

    @Option(names = "--out", required = true, paramLabel = "DIR", description = "For the report, or the reduced logs.")
    Path folder;

    // Cut the logs that travel from 827 to 254 MB, and the last check from 183 to 16 s. Off, since it gives no verdict.
    // Turn it on at each machine of a run over many. See journal/judging.md.
    @Option(
            names = "--reduce",
            description =
                    "Only shrinks this machine's logs, for a later check of all machines'. A load needs load-0.registry.gz and faults.csv among them.")
    boolean reduce;

    @Option(
            names = "--lost-gateway",
            split = ",",
            paramLabel = "N",
            showDefaultValue = Visibility.NEVER,
            description = "A gateway whose log is lost. Reduced answers are checked without its sensors' readings.")
    Set<Integer> lostGateways = new TreeSet<>();

    @Override
    public Integer call() throws IOException {
        if (reduce) {
            Reduction.write(worldOptions::world, logs, folder);
            return 0;
        }
        Report report = Review.of(worldOptions.world(), logs, lostGateways);
        ReportFiles files = new ReportFiles(report);
        if (!lostGateways.isEmpty()) {
            files.remark("Not checked", "the readings of gateways " + lostGateways + ", whose logs are lost");
        }
        new StageReport(logs).addTo(files);
        System.out.print(files.write(folder));
        return report.failures().isEmpty() ? 0 : 1;
    }
}
