package org.harbinger.lab.trial;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.harbinger.field.scenario.Scenario;
import org.harbinger.field.world.Timeline;
import org.harbinger.field.world.World;
import org.harbinger.index.calls.Futures;
import org.harbinger.lab.evidence.EvidenceFile;
import org.harbinger.lab.evidence.FaultFile;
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
import org.harbinger.lab.traffic.Slot;
import org.harbinger.lab.traffic.Traffic;

/** A trial's steps one at a time, for a cluster that someone else starts and harms, on any machines. */
public final class LoadSteps {
    private static final int MOST_TRAINING_SECONDS = 900;
    private static final long PLAN_AHEAD_MILLIS = 15_000;

    private final World world;
    private final HttpCluster cluster;
    private final Trial.Options options;
    private final Consumer<String> progress;

    public LoadSteps(World world, HttpCluster cluster, Trial.Options options, Consumer<String> progress) {
        this.world = world;
        this.cluster = cluster;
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
        loader.putGateways(g -> fieldHosts.get((int) ((long) g * fieldHosts.size() / gateways)) + ":" + (basePort + g));
        cluster.liftAnonymousQuota();
        loader.registerSensors();
        say("Registered the sensors", beganNanos);
        if (slot.index() == 0) {
            loader.uploadKindModels(CityModels.train(world, timeline, options.effort()));
        }
        loader.uploadSensorModels(awaitKindModels(timeline)::fit);
        say("Fitted and uploaded their models", beganNanos);
        if (slot.count() == 1) {
            settle();
        }
    }

    /** Waits until shards have stopped splitting and moving. */
    public void settle() {
        long beganNanos = System.nanoTime();
        say(
                new CityLoader(world, cluster).awaitSettled(10, 300)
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
        try (Recorder recorder = new Recorder(folder, "load-" + slot.index(), scenario, timeline)) {
            if (slot.index() == 0) {
                CityModels models = CityModels.of(world, timeline, kindModels);
                var played = Driver.play(world, schedule, traffic, models, null, recorder);
                if (plansFaults) {
                    cluster.await(schedule.at(-PLAN_AHEAD_MILLIS));
                    planFaults(timeline, folder);
                }
                cluster.await(played);
            } else {
                cluster.await(QuerySender.send(schedule, traffic, recorder));
            }
        }
        progress.accept("The evidence is in " + folder);
    }

    /** Reads back the city, and the writes that part 0 recorded in {@code folder}. */
    public void readBack(Path folder) throws IOException {
        List<Write> acknowledged = new ArrayList<>();
        try (var file = new EvidenceFile(folder.resolve("load-0" + EvidenceFile.REGISTRY), world.scenario());
                var recorder = new Recorder(folder, "read-back", world.scenario(), file.timeline())) {
            file.playAll(new Witness() {
                @Override
                public void write(Write write) {
                    if (write.acknowledgedMillis() != Write.NEVER) {
                        acknowledged.add(write);
                    }
                }
            });
            new Audit(world, acknowledged).run(cluster, recorder);
        }
        progress.accept("The read-back is in " + folder);
    }

    private void say(String what, long beganNanos) {
        progress.accept(what + ", " + (System.nanoTime() - beganNanos) / 1_000_000_000 + " s from the start");
    }
}
