package org.harbinger.lab.trial;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.harbinger.api.Refusal;
import org.harbinger.api.WireNames;
import org.harbinger.field.scenario.Scenario;
import org.harbinger.field.world.Timeline;
import org.harbinger.field.world.World;
import org.harbinger.index.calls.Futures;
import org.harbinger.lab.evidence.EvidenceFile;
import org.harbinger.lab.evidence.FaultFile;
import org.harbinger.lab.evidence.Outcome;
import org.harbinger.lab.evidence.QueryRecord;
import org.harbinger.lab.evidence.Recorder;
import org.harbinger.lab.evidence.Witness;
import org.harbinger.lab.evidence.Write;
import org.harbinger.lab.load.Audit;
import org.harbinger.lab.load.CityLoader;
import org.harbinger.lab.load.CityModels;
import org.harbinger.lab.load.Driver;
import org.harbinger.lab.load.QuerySender;
import org.harbinger.lab.load.Retry;
import org.harbinger.lab.load.Schedule;
import org.harbinger.lab.load.Victims;
import org.harbinger.lab.report.StageBook;
import org.harbinger.lab.traffic.Slot;
import org.harbinger.lab.traffic.Traffic;

/** A trial's steps one at a time, for a cluster that someone else starts and harms, on any machines. */
public final class LoadSteps implements AutoCloseable {
    private static final int MOST_TRAINING_SECONDS = 900;
    private static final long PLAN_AHEAD_MILLIS = 15_000;

    private final World world;
    private final List<Stage> stages;
    private final int servers;
    private final StagedTraffic staged;
    private final HttpCluster cluster;
    private final Trial.Options options;
    private final Consumer<String> progress;

    /** {@code urls} lists every server of the run. With {@code stages}, the first says how many the scenario has. */
    public LoadSteps(
            World world,
            List<String> urls,
            String token,
            List<Stage> stages,
            Trial.Options options,
            Consumer<String> progress) {
        Refusal.require(
                stages.stream().allMatch(stage -> stage.servers() <= urls.size()),
                "--stages",
                "must not have more servers than --url");
        this.world = world;
        this.stages = stages;
        this.servers = stages.isEmpty() ? urls.size() : stages.getFirst().servers();
        this.staged = new StagedTraffic(world, options, urls, token);
        this.cluster = staged.cluster(servers, options.sending().client());
        this.options = options;
        this.progress = progress;
    }

    /**
     * Loads one part of the city. Its gateways are spread over {@code fieldHosts} in equal runs. Part 0 trains the kinds'
     * models, and the others wait for them.
     */
    public void city(Timeline timeline, Slot slot, List<String> fieldHosts, int basePort) {
        long gateways = world.city().gateways();
        CityLoader loader = new CityLoader(world, cluster, slot);
        long beganNanos = System.nanoTime();
        world.truth().endHistoryAt(timeline.scenarioMillis(System.currentTimeMillis()));
        CompletableFuture<CityModels> trained = slot.index() == 0
                ? CompletableFuture.supplyAsync(() -> CityModels.train(world, timeline, options.effort()))
                : null;
        loader.putGateways(g -> fieldHosts.get((int) ((long) g * fieldHosts.size() / gateways)) + ":" + (basePort + g));
        if (slot.index() == 0) {
            cluster.liftAnonymousQuota();
        }
        loader.registerSensors();
        say("Registered the sensors", beganNanos);
        if (trained != null) {
            loader.uploadKindModels(trained.join());
            say("Trained the kinds' models", beganNanos);
        }
        loader.uploadSensorModels(awaitKindModels(timeline)::fit);
        say("Fitted and uploaded their models", beganNanos);
    }

    /** Waits until shards have stopped splitting and moving, or the time is up. */
    public void settle(int mostSeconds) {
        long beganNanos = System.nanoTime();
        say(
                new CityLoader(world, cluster).awaitSettled(10, mostSeconds)
                        ? "The cluster has settled"
                        : "The cluster has not settled",
                beganNanos);
    }

    private CityModels awaitKindModels(Timeline timeline) {
        List<byte[]> models = kindModels();
        for (int second = 0;
                second < MOST_TRAINING_SECONDS && models.stream().anyMatch(model -> model.length == 0);
                second++) {
            cluster.await(Futures.after(cluster.loop(), TimeUnit.SECONDS.toNanos(1)));
            models = kindModels();
        }
        return CityModels.of(world, timeline, models);
    }

    private List<byte[]> kindModels() {
        return world.scenario().kinds().stream()
                .map(kind -> cluster.await(
                        Retry.untilDone(cluster, () -> cluster.operator().kindModel(kind))))
                .toList();
    }

    /** Picks the victims of the scenario's faults by the present load, and writes them down for those who carry them out. */
    private void planFaults(Timeline timeline, Path folder) throws IOException {
        FaultFile.write(
                folder.resolve(FaultFile.NAME),
                Victims.plan(world, timeline, cluster.await(Retry.untilDone(cluster, cluster::status))));
    }

    /** Sends one part of the traffic. A late start shortens the warm-up; one after the origin is refused. */
    public void traffic(Timeline timeline, Slot slot, boolean plansFaults, Path folder) throws IOException {
        Scenario scenario = world.scenario();
        List<byte[]> kindModels = slot.index() > 0 ? List.of() : kindModels();
        long nowMillis = timeline.scenarioMillis(System.currentTimeMillis());
        if (nowMillis >= 0) {
            throw new IllegalArgumentException("--origin passed " + nowMillis / 1000 + " s before this load was ready");
        }
        long fromMillis = Math.max(-options.warmUpMillis(), nowMillis);
        double sampleShare = options.sampledPerSecond() / scenario.traffic().queriesPerSecond();
        Traffic traffic = new Traffic(scenario, world.city(), fromMillis, scenario.durationMillis(), sampleShare, slot);
        progress.accept("Warming up from " + -fromMillis / 1000 + " s before the origin");
        Schedule schedule = new Schedule(cluster, timeline);
        String name = "load-" + slot.index();
        StageBook book = new StageBook(
                servers,
                WireNames.of(options.sending().client()),
                timeline.unixMillis(0),
                timeline.unixMillis(scenario.durationMillis()));
        try (Recorder recorder = new Recorder(folder, name, scenario, timeline)) {
            Witness witness = alsoIn(book, timeline, recorder);
            CompletableFuture<Void> later = staged.send(stages, timeline, slot, recorder);
            if (slot.index() == 0) {
                CityModels models = CityModels.of(world, timeline, kindModels);
                var played = Driver.play(world, schedule, traffic, models, null, witness);
                if (plansFaults) {
                    cluster.await(schedule.at(-PLAN_AHEAD_MILLIS));
                    planFaults(timeline, folder);
                }
                cluster.await(played);
            } else {
                cluster.await(QuerySender.send(schedule, traffic, witness));
            }
            cluster.await(later);
        }
        StageBook.write(Stream.concat(Stream.of(book), staged.books().stream()).toList(), folder, name);
        staged.failures().forEach((cause, count) -> progress.accept(count + " searches failed with " + cause));
        progress.accept("The evidence is in " + folder);
    }

    private static Witness alsoIn(StageBook book, Timeline timeline, Recorder recorder) {
        return new Witness() {
            @Override
            public void outcome(Outcome outcome) {
                recorder.outcome(outcome);
                if (timeline.scenarioMillis(outcome.plannedMillis()) >= 0) {
                    book.add(outcome);
                }
            }

            @Override
            public void exchange(QueryRecord exchange) {
                recorder.exchange(exchange);
            }

            @Override
            public void write(Write write) {
                recorder.write(write);
            }
        };
    }

    /** Reads back one part of the city, and of the writes that part 0 recorded, which must be in {@code folder}. */
    public void readBack(Slot slot, Path folder) throws IOException {
        List<Write> acknowledged = new ArrayList<>();
        try (var file = new EvidenceFile(folder.resolve("load-0" + EvidenceFile.REGISTRY), world.scenario());
                var recorder = new Recorder(folder, "read-back-" + slot.index(), world.scenario(), file.timeline())) {
            file.playAll(new Witness() {
                @Override
                public void write(Write write) {
                    if (write.acknowledgedMillis() != Write.NEVER) {
                        acknowledged.add(write);
                    }
                }
            });
            new Audit(world, acknowledged).run(cluster, slot, recorder);
        }
        progress.accept("The read-back is in " + folder);
    }

    @Override
    public void close() {
        staged.close();
    }

    private void say(String what, long beganNanos) {
        progress.accept(what + ", " + (System.nanoTime() - beganNanos) / 1_000_000_000 + " s from the start");
    }
}
