package org.harbinger.lab.report;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.zip.GZIPOutputStream;
import org.harbinger.api.Label;
import org.harbinger.api.Rows;
import org.harbinger.field.gateway.ContactLog;
import org.harbinger.field.gateway.OfferLog;
import org.harbinger.field.world.World;
import org.harbinger.lab.check.Promises;
import org.harbinger.lab.evidence.EvidenceFile;
import org.harbinger.lab.evidence.FaultFile;
import org.harbinger.lab.evidence.Outcome;
import org.harbinger.lab.evidence.PlannedQuery;
import org.harbinger.lab.evidence.QueryRecord;
import org.harbinger.lab.evidence.ReceivedPage;
import org.harbinger.lab.evidence.Recorder;
import org.harbinger.lab.evidence.Witness;
import org.harbinger.lab.score.Score;

/**
 * Shrinks one machine's logs to what {@link Review} still needs, so that many machines share the work and little travels.
 *
 * <p>A load checks completeness, order and its part of the read-back, and scores its answers itself. It passes on the verdicts, and the rows that must
 * be joined to the contact log: each verified one, and the first to show each reading. A field's logs are only compressed,
 * since a sensor that moves has contacts in several.
 */
public final class Reduction implements Witness {
    static final String DIGEST = ".digest.json";

    private static final String FIRST_LOAD = "load-0";

    /** What a load found by itself. */
    record Digest(Promises promises, Score score) {}

    private final Judge judge;
    private final Recorder recorder;
    private final Map<String, Reading> shown = new HashMap<>();

    private record Reading(long seq, double value) {}

    private Reduction(Judge judge, Recorder recorder) {
        this.judge = judge;
        this.recorder = recorder;
    }

    /** A load's folder must also have the first load's writes, and the faults if there were any. A field needs no world. */
    public static void write(Supplier<World> world, List<Path> folders, Path out) throws IOException {
        List<Path> files = Review.filesUnder(folders);
        boolean hasFirstLoad = files.stream().anyMatch(file -> file.endsWith(FIRST_LOAD + EvidenceFile.ANSWERS));
        World built =
                files.stream().anyMatch(file -> file.toString().endsWith(EvidenceFile.ANSWERS)) ? world.get() : null;
        Files.createDirectories(out);
        for (Path file : files) {
            String name = file.getFileName().toString();
            if (name.endsWith(EvidenceFile.ANSWERS)) {
                reduce(Objects.requireNonNull(built), file, files, out);
            } else if (Review.isIn(file, ContactLog.FOLDER) || Review.isIn(file, OfferLog.FOLDER)) {
                Path folder = Files.createDirectories(
                        out.resolve(file.resolveSibling("").getFileName()));
                try (OutputStream packed = new GZIPOutputStream(Files.newOutputStream(folder.resolve(name + ".gz")))) {
                    Files.copy(file, packed);
                }
            } else if (name.endsWith(StageBook.SUFFIX)
                    || name.endsWith(CpuLogs.SUFFIX)
                    || (hasFirstLoad
                            && (name.equals(FIRST_LOAD + EvidenceFile.REGISTRY) || name.equals(FaultFile.NAME)))) {
                Files.copy(file, out.resolve(name), StandardCopyOption.REPLACE_EXISTING);
            }
        }
    }

    private static void reduce(World world, Path answers, List<Path> files, Path out) throws IOException {
        Path writes = files.stream()
                .filter(file -> file.endsWith(FIRST_LOAD + EvidenceFile.REGISTRY))
                .findFirst()
                .orElseThrow(() -> new IOException(
                        "copy " + FIRST_LOAD + EvidenceFile.REGISTRY + " beside " + answers + " first"));
        String name = answers.getFileName().toString().replace(EvidenceFile.ANSWERS, "-reduced");
        Path own = Path.of(answers.toString().replace(EvidenceFile.ANSWERS, EvidenceFile.REGISTRY));
        try (var in = new EvidenceFile(answers, world.scenario());
                var registry = new EvidenceFile(writes, world.scenario());
                var recorder = new Recorder(out, name, world.scenario(), in.timeline())) {
            Judge judge = new Judge(world, in.timeline());
            Review.playFaults(files, judge);
            registry.playAll(judge);
            if (!own.equals(writes)) {
                try (var readBacks = new EvidenceFile(own, world.scenario())) {
                    readBacks.playAll(judge);
                }
            }
            in.playAll(new Reduction(judge, recorder));
            Report report = judge.report();
            ReportFiles.JSON.writeValue(out.resolve(name + DIGEST), new Digest(report.promises(), report.score()));
        }
    }

    @Override
    public void outcome(Outcome outcome) {
        recorder.outcome(outcome);
    }

    @Override
    public void exchange(QueryRecord exchange) {
        judge.exchangeByItself(exchange);
        boolean whole = exchange.request().origin() == PlannedQuery.Origin.VERIFICATION;
        QueryRecord kept = whole ? exchange : exchange.withPages(this::sifted);
        if (whole || kept.pages().stream().anyMatch(page -> page.answer().rows().size() > 0)) {
            recorder.exchange(kept);
        }
    }

    private ReceivedPage sifted(ReceivedPage page) {
        Rows rows = page.answer().rows();
        return page.withRows(row -> {
            Reading reading = new Reading(rows.seq(row), rows.value(row));
            return rows.label(row) == Label.VERIFIED_MATCH
                    || (rows.hasReading(row) && !reading.equals(shown.put(rows.id(row), reading)));
        });
    }
}
