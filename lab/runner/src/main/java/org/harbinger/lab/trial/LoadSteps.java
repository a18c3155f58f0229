package org.harbinger.lab.trial;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.harbinger.field.scenario.Scenario;
import org.harbinger.field.world.Timeline;
import org.harbinger.field.world.World;
import org.harbinger.lab.evidence.EvidenceFile;
import org.harbinger.lab.evidence.Recorder;
import org.harbinger.lab.evidence.Witness;
import org.harbinger.lab.evidence.Write;
import org.harbinger.lab.load.Audit;
import org.harbinger.lab.load.CityLoader;
import org.harbinger.lab.load.CityModels;
import org.harbinger.lab.load.Driver;
import org.harbinger.lab.load.ModelCache;
import org.harbinger.lab.load.QuerySender;
import org.harbinger.lab.load.Schedule;
import org.harbinger.lab.traffic.Slot;
import org.harbinger.lab.traffic.Traffic;

/** A trial's steps one at a time, for a cluster that someone else starts and harms, on any machines. */
public final class LoadSteps {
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

    /** Loads the city. Its gateways are spread over {@code fieldHosts} in equal runs. */
    public void city(Timeline timeline, List<String> fieldHosts, int basePort) {
        long gateways = world.city().gateways();
        CityLoader loader = new CityLoader(world, cluster);
        long beganNanos = System.nanoTime();
        loader.putGateways(g -> fieldHosts.get((int) ((long) g * fieldHosts.size() / gateways)) + ":" + (basePort + g));
        cluster.liftAnonymousQuota();
        loader.registerSensors();
        say("Registered " + world.city().initialSensors() + " sensors", beganNanos);
        loader.uploadModels(new ModelCache(world, timeline, options.effort(), null));
        say("Fitted and uploaded their models", beganNanos);
        say(loader.awaitSettled(10, 300) ? "The cluster has settled" : "The cluster has not settled", beganNanos);
    }

    /** Sends one part of the traffic. A late start shortens the warm-up; one after the origin is refused. */
    public void traffic(Timeline timeline, Slot slot, Path folder) throws IOException {
        Scenario scenario = world.scenario();
        List<byte[]> kindModels = slot.index() > 0
                ? List.of()
                : scenario.kinds().stream()
                        .map(kind -> cluster.await(cluster.operator().kindModel(kind)))
                        .toList();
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
                cluster.await(Driver.play(world, schedule, traffic, models, null, recorder));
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
