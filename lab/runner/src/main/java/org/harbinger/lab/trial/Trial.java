package org.harbinger.lab.trial;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.harbinger.api.Query;
import org.harbinger.api.Refusal;
import org.harbinger.core.forecast.model.Fitter;
import org.harbinger.field.scenario.Event;
import org.harbinger.field.scenario.Scenario;
import org.harbinger.field.world.Timeline;
import org.harbinger.field.world.World;
import org.harbinger.lab.evidence.FaultLog;
import org.harbinger.lab.evidence.Outcome;
import org.harbinger.lab.evidence.RecentContacts;
import org.harbinger.lab.evidence.Recorder;
import org.harbinger.lab.evidence.Witness;
import org.harbinger.lab.evidence.Write;
import org.harbinger.lab.load.Audit;
import org.harbinger.lab.load.CityLoader;
import org.harbinger.lab.load.Driver;
import org.harbinger.lab.load.ModelCache;
import org.harbinger.lab.load.QuerySender;
import org.harbinger.lab.load.Schedule;
import org.harbinger.lab.plain.Sending;
import org.harbinger.lab.report.QueryBook;
import org.harbinger.lab.report.Report;
import org.harbinger.lab.report.ReportFiles;
import org.harbinger.lab.report.Review;
import org.harbinger.lab.traffic.Slot;
import org.harbinger.lab.traffic.Traffic;

/** One scenario on real processes in real time: start, load the city, play, read back, stop, and judge. */
public final class Trial {
    private static final String MARK = "trial.mark";
    private static final List<String> OWN_FOLDERS = List.of("credentials", "data", "logs", "contacts", "evidence");
    private static final long HEAD_START_MILLIS = 1000;
    /** A guess at the time to load a city. A wrong one only turns the models' daily profiles by as much. */
    private static final double LOAD_MILLIS_PER_SENSOR = 0.1;

    /**
     * How the load is applied.
     *
     * @param sampledPerSecond about how many queries a second are checked and scored, by following whole clients
     * @param queriesWhileLoading whether the traffic also flows, unjudged, while the sensors are registered
     * @param risingRate whether to go on, after the scenario, to find the highest rate inside the latency bounds
     */
    public record Options(
            long warmUpMillis,
            double sampledPerSecond,
            Sending sending,
            Fitter.Effort effort,
            boolean queriesWhileLoading,
            boolean risingRate) {}

    private final World world;
    private final ClusterLayout layout;
    private final Options options;
    private final List<Spell> spells;
    private final List<Query> watched;
    private final Consumer<String> progress;
    private final Map<String, Double> stepSeconds = new LinkedHashMap<>();
    private final List<Consumer<ReportFiles>> findings = new ArrayList<>();
    private long stepBeganNanos = System.nanoTime();
    private double cpuSeconds;

    /** After the scenario it times the {@code spells}, and then so many {@code watches}. */
    public Trial(
            World world,
            ClusterLayout layout,
            Options options,
            List<Spell> spells,
            int watches,
            Consumer<String> progress) {
        Refusal.require(watches >= 0, "--watches", "must not be negative");
        this.watched = WatchTrial.draw(world, watches);
        this.spells = spells;
        this.world = world;
        this.layout = layout;
        this.options = options;
        this.progress = progress;
    }

    /** Clears away an earlier trial's cluster and evidence, and refuses a folder that holds anyone else's. */
    public static void prepare(Path folder) throws IOException {
        boolean ours = Files.exists(folder.resolve(MARK));
        for (String name : OWN_FOLDERS) {
            if (!ours && Files.exists(folder.resolve(name))) {
                throw new IOException(folder.resolve(name) + " is not from a trial; choose another --out");
            }
        }
        for (String name : OWN_FOLDERS) {
            Folders.delete(folder.resolve(name));
        }
        for (String name : List.of("report.json", "summary.txt", "cluster.json")) {
            Files.deleteIfExists(folder.resolve(name));
        }
        Files.writeString(folder.resolve(MARK), "The next trial in this folder replaces " + OWN_FOLDERS + "\n");
    }

    /** Runs the trial, writes its report and shows the summary. */
    public Report run(String token) throws IOException {
        Scenario scenario = world.scenario();
        long loadMillis = (long) (scenario.city().sensors() * LOAD_MILLIS_PER_SENSOR);
        Timeline guess = new Timeline(System.currentTimeMillis() + loadMillis + options.warmUpMillis());
        // With older history, a short run would show only the catching up with max_age_s.
        world.truth().endHistoryAt(guess.scenarioMillis(System.currentTimeMillis()));
        boolean faulty = ProcessMachines.needsFaultyHosts(scenario.events(Event.Fault.class));
        Refusal.require(!faulty || layout.serverBuild() == null, "--build", "cannot play a cut-off or a clock-jump");
        CompletableFuture<IOException> death = new CompletableFuture<>();
        try (var cluster =
                        new LocalCluster(layout, scenario, token, guess.originUnixMillis(), faulty, death::complete);
                var http = new HttpCluster(cluster.urls(), token, options.sending())) {
            death.thenAccept(http::abort);
            ModelCache models = new ModelCache(world, guess, options.effort(), null);
            cluster.create();
            cluster.describe(world.city());
            ended("start_and_train");
            loadCity(cluster, http, models);
            play(cluster, http, models);
        }
        Report report = Review.of(
                world,
                List.of(layout.folder().resolve("evidence"), layout.folder().resolve("contacts")));
        ended("check");
        ReportFiles files = new ReportFiles(report)
                .put("steps_s", stepSeconds)
                .put("queries.per_core_s", report.queries().sent() / cpuSeconds)
                .remark("Machine", describeMachine())
                .remark(
                        "Start",
                        "full budgets, history up to the start of loading, and " + options.warmUpMillis() / 1000
                                + " s of warm-up");
        findings.forEach(finding -> finding.accept(files));
        progress.accept("\n" + files.write(layout.folder()));
        return report;
    }

    private void loadCity(LocalCluster cluster, HttpCluster http, ModelCache models) {
        CityLoader loader = new CityLoader(world, http);
        loader.putGateways(cluster::gatewayAddress);
        http.liftAnonymousQuota();
        if (options.queriesWhileLoading()) {
            registerUnderTraffic(loader, http);
        } else {
            loader.registerSensors();
        }
        ended("register");
        loader.uploadModels(models);
        ended("fit_and_upload");
        int sensors = world.city().initialSensors();
        if (!loader.awaitSettled(Math.clamp(sensors / 10_000, 1, 10), 300)) {
            findings.add(files -> files.remark("Placement", "the cluster had not settled when the load began"));
        }
        ended("settle");
    }

    private void registerUnderTraffic(CityLoader loader, HttpCluster http) {
        QueryBook book = new QueryBook(new FaultLog());
        SortedMap<Long, QueryBook> byPeriod = new TreeMap<>();
        Timeline timeline = new Timeline(System.currentTimeMillis());
        Schedule schedule = new Schedule(http, timeline);
        Scenario calm = world.scenario().withEvents(List.of());
        Traffic traffic = new Traffic(calm, world.city(), 0, RecentContacts.HOUR_MILLIS, 0, Slot.ONLY);
        CompletableFuture<Void> sending = QuerySender.send(schedule, traffic, new Witness() {
            @Override
            public void outcome(Outcome outcome) {
                book.add(outcome);
                byPeriod.computeIfAbsent(
                                timeline.scenarioMillis(outcome.plannedMillis()) / 3_000,
                                _ -> new QueryBook(new FaultLog()))
                        .add(outcome);
            }
        });
        loader.registerSensors();
        sending.cancel(false);
        http.await(CompletableFuture.runAsync(
                () -> {
                    List<Long> p99s = byPeriod.values().stream()
                            .map(period -> Math.round(
                                    Objects.requireNonNull(period.latencies().get("no_wait"))
                                            .p99()))
                            .toList();
                    var seen = Map.of(
                            "queries", book.totals(), "latency_ms", book.latencies(), "no_wait_p99_each_3_s", p99s);
                    findings.add(files -> files.put("while_loading", seen));
                    progress.accept("While loading: " + seen);
                },
                http.loop()));
    }

    private void play(LocalCluster cluster, HttpCluster http, ModelCache models) throws IOException {
        Scenario scenario = world.scenario();
        Timeline timeline = new Timeline(System.currentTimeMillis() + HEAD_START_MILLIS + options.warmUpMillis());
        cluster.field().command("origin " + timeline.originUnixMillis());
        Schedule schedule = new Schedule(http, timeline);
        Meter meter = new Meter(layout, cluster, http);
        double sampleShare = options.sampledPerSecond() / scenario.traffic().queriesPerSecond();
        Traffic traffic = Traffic.of(scenario, world.city(), options.warmUpMillis(), sampleShare);
        try (var recorder = new Recorder(layout.folder().resolve("evidence"), "load", scenario, timeline)) {
            var first = schedule.at(0).thenApplyAsync(_ -> meter.read());
            var last = schedule.at(scenario.durationMillis()).thenApplyAsync(_ -> meter.read());
            progress.accept(
                    "Sending queries for " + (options.warmUpMillis() + scenario.durationMillis()) / 1000 + " s");
            List<Write> writes;
            try (var machines = new ProcessMachines(cluster, world, http::abort)) {
                writes = http.await(Driver.play(world, schedule, traffic, models.models(), machines, recorder));
            }
            noteUse(Meter.Use.between(http.await(first), http.await(last)));
            http.tally()
                    .failures()
                    .forEach((cause, count) -> progress.accept(count + " searches failed with " + cause));
            ended("load");
            if (options.risingRate() || !spells.isEmpty()) {
                takeCurve(cluster, http, timeline, recorder);
                ended("curve");
            }
            if (!watched.isEmpty()) {
                watch(cluster, http, timeline, meter);
                ended("watches");
            }
            cluster.field().command("radio-off");
            new Audit(world, writes).run(http, recorder);
            ended("read_back");
        }
        List<Double> restartSeconds = cluster.servers().stream()
                .flatMap(server -> server.restartSeconds().stream())
                .toList();
        findings.add(files -> files.put("restart_s", restartSeconds));
        noteMemory(meter.weigh(world.city().initialSensors()));
        ended("weigh");
    }

    private void takeCurve(LocalCluster cluster, HttpCluster http, Timeline timeline, Recorder recorder) {
        Curve curve = new Curve(world, http, timeline, cluster::pids, progress)
                .judgedBy(recorder, options.sampledPerSecond());
        Curve.Result result = curve.run(world.scenario().traffic().queriesPerSecond(), spells, options.risingRate());
        findings.add(files -> files.put("curve", result).remark("Throughput", result.describe()));
    }

    private void watch(LocalCluster cluster, HttpCluster http, Timeline timeline, Meter meter) {
        Curve unjudged = new Curve(world, http, timeline, cluster::pids, progress);
        WatchTrial.Result result =
                new WatchTrial(world, cluster.urls(), http, options.sending(), meter, unjudged).run(watched);
        findings.add(files -> files.put("watches", result).remark("Watches", result.describe()));
    }

    private void noteUse(Meter.Use use) {
        cpuSeconds = use.cpuSeconds();
        double seconds = world.scenario().durationMillis() / 1e3;
        String text = String.format(
                Locale.ROOT,
                "%.2f cores over all servers; %.1f MB of answers a second, in %s",
                use.cpuSeconds() / seconds,
                use.answerBytes() / seconds / 1e6,
                options.sending().format().mediaType() + (options.sending().gzip() ? " with gzip" : ""));
        findings.add(files -> files.put("servers", use).remark("Cost", text));
    }

    private void noteMemory(Meter.Memory memory) {
        String text = Math.round(memory.bytesPerSensorReplica()) + " bytes of live heap for each replica of a sensor";
        findings.add(files -> files.put("memory", memory).remark("Memory", text));
    }

    private String describeMachine() {
        return layout.servers() + " servers" + (layout.pins().isEmpty() ? "" : " pinned to cores " + layout.pins())
                + ", with the field and the load, on one machine of "
                + Runtime.getRuntime().availableProcessors() + " cores"
                + (layout.serverBuild() == null ? "" : ", from the build in " + layout.serverBuild())
                + (layout.serverJvmOptions().isEmpty() ? "" : ", with " + layout.serverJvmOptions());
    }

    private void ended(String step) {
        long nowNanos = System.nanoTime();
        double seconds = Math.rint((nowNanos - stepBeganNanos) / 1e8) / 10;
        stepBeganNanos = nowNanos;
        stepSeconds.put(step, seconds);
        progress.accept("Done in " + seconds + " s: " + step.replace('_', ' '));
    }
}
