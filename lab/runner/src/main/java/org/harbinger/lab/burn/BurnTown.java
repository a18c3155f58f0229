package org.harbinger.lab.burn;

import java.time.Duration;
import java.util.Comparator;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.harbinger.cluster.ClusterConfig;
import org.harbinger.core.forecast.model.Fitter;
import org.harbinger.field.scenario.DeviceSpec;
import org.harbinger.field.scenario.Event;
import org.harbinger.field.scenario.Scenario;
import org.harbinger.field.trace.Traces;
import org.harbinger.field.world.Timeline;
import org.harbinger.field.world.World;
import org.harbinger.index.Founding;
import org.harbinger.index.metadata.Settings;
import org.harbinger.lab.load.ModelCache;
import org.harbinger.lab.replay.Replay;

/**
 * A city small enough to run by the thousand. Its apps demand verification of every sensor, which drives the sensors to
 * their limit. Its shards and logs are tiny, so that splits, snapshots and compaction happen as in a large one.
 */
final class BurnTown {
    private static final String SCENARIO = """
            name: burn
            seed: 0
            start: "Tue 08:00"
            history: 0s
            duration: 1h
            city:
              sensors: 240
              gateways: 2
              width_km: 1
              centres: 1
              mix: {parking-bay: 0.5, bike-dock: 0.5}
            radio: {median_ms: 120, p99_ms: 2500, loss: 0.03, dead_sensors: 0.01, gateway_reads_per_s: 50}
            traffic:
              queries_per_s: 0.625
              clients: 2
              place_skew: 0.5
              queries:
                - {share: 0.20, kind: bike-dock, radius_m: [2000], min: [0, 5], mode: reliable, confidence: 1}
                - {share: 0.20, kind: parking-bay, radius_m: [2000], min: [0, 1], mode: reliable, confidence: 1}
                - {share: 0.12, kind: bike-dock, radius_m: [200, 500], min: [1], mode: top, limit: 5, confidence: 1}
                - {share: 0.12, kind: parking-bay, min: [0], mode: reliable, limit: 50, wait_ms: 0}
                - {share: 0.08, kind: bike-dock, radius_m: [200, 2000], min: [0], mode: reliable, limit: 40, wait_ms: 4000}
                - {share: 0.08, kind: parking-bay, min: [1], mode: count}
                - {share: 0.08, kind: bike-dock, radius_m: [500, 2000], min: [1, 5], mode: reliable, wait_ms: 0}
                - {share: 0.06, kind: bike-dock, radius_m: [2000], min: [5], mode: reliable, wait_ms: 0, max_age_s: 60}
                - {share: 0.06, kind: parking-bay, radius_m: [2000], min: [1], mode: reliable, max_age_s: 100}
            events: []
            """;

    /** Those of 200 points are searched on the background threads. */
    private static final String SHAPE_QUERIES = """
                - {share: 0.1, kind: bike-dock, shape: polygon, radius_m: [300, 600], min: [0, 5], confidence: 1}
                - {share: 0.1, kind: parking-bay, shape: route, points: 200, radius_m: [700], min: [0, 1], confidence: 1}
                - {share: 0.1, kind: bike-dock, shape: route, radius_m: [400, 900], min: [1], mode: top, limit: 5, confidence: 1}
                - {share: 0.1, kind: parking-bay, shape: polygon, points: 200, radius_m: [600], min: [0], limit: 20, wait_ms: 0}
                - {share: 0.1, kind: bike-dock, shape: route, radius_m: [900], min: [0], limit: 15, wait_ms: 0}
                - {share: 0.05, kind: parking-bay, shape: polygon, radius_m: [400], min: [1], mode: count}
                - {share: 0.05, kind: bike-dock, shape: polygon, points: 200, radius_m: [500], min: [1], mode: top}
            """;

    private static final String OTHER_FORMS = """
                - {share: 0.12, kind: bike-dock, radius_m: [200, 2000], min: [1, 5], mode: any, limit: 5}
                - {share: 0.08, kind: parking-bay, radius_m: [500], min: [1], mode: any, limit: 3, wait_ms: 0}
                - {share: 0.12, kind: parking-bay, radius_m: [300, 2000], min: [1], mode: groups, limit: 5}
                - {share: 0.1, kind: bike-dock, ids: 10, min: [0, 5], confidence: 1}
                - {share: 0.1, kind: parking-bay, ids: 20, min: [0], wait_ms: 0}
                - {share: 0.08, kind: bike-dock, radius_m: [2000], min_from: level, mode: reliable}
            """;

    private static final long STORM_MILLIS = 100_000;
    private static final int SHARD_SENSORS = 60;
    private static final int DIRECTORY_PARTITIONS = 2;
    private static final int TAILS_IN_A_SEGMENT = 4;

    /** Generating traces costs more than a burn, and the seed still picks how each sensor replays them. */
    private static final Traces TRACES = Traces.load(scenario(0, 1_000), null);

    private BurnTown() {}

    static Scenario scenario(long seed, long durationMillis) {
        return Scenario.parse(SCENARIO, "the town").overridden(seed, durationMillis / 1000 + "s");
    }

    /** The same town with storms that come and go. */
    static Scenario stormy(Scenario town) {
        Stream<Event> storms = LongStream.iterate(
                        0, millis -> millis < town.durationMillis(), millis -> millis + 2 * STORM_MILLIS)
                .mapToObj(millis -> new Event.Storm(millis, town.city().sensors(), STORM_MILLIS / 10, STORM_MILLIS));
        return town.withEvents(Stream.concat(town.events().stream(), storms)
                .sorted(Comparator.comparingLong(Event::atMillis))
                .toList());
    }

    /** The same town, where most queries are about polygons and routes. */
    static Scenario withShapes(Scenario town) {
        return withQueries(town, SHAPE_QUERIES);
    }

    /** The same town, where most queries ask for any matches, for groups, by id, or with each sensor's own bound. */
    static Scenario withOtherForms(Scenario town) {
        return withQueries(town, OTHER_FORMS);
    }

    /** Keeps the first two lines, which {@link Readiness} relies on. */
    private static Scenario withQueries(Scenario town, String lines) {
        return town.withTraffic(
                Scenario.parse(SCENARIO.replaceFirst("((?: +- .*\n){2})( +- .*\n)+", "$1" + lines), "the queries")
                        .traffic());
    }

    /** The same town, where each query that needs no verified match is about a later time. Herds stay about now. */
    static Scenario withLaterTimes(Scenario town) {
        String later = SCENARIO.replaceAll("(- \\{share(?!.*confidence).*)}", "$1, in_s: [0, 10, 720, 3600]}");
        return town.withTraffic(Scenario.parse(later, "the later times").traffic());
    }

    /**
     * The same town with every sort of device. Its evidence expires long before a heartbeat, so that a silence which counts wrongly gives a
     * wrong label. One read a day shows any ledger that is forgotten.
     */
    static Scenario withDevices(Scenario town) {
        return town.withMaxAgeSeconds(90)
                .withDevices(new DeviceSpec(
                        new DeviceSpec.Changes(
                                Map.of("parking-bay", 0.5, "bike-dock", 0.5), 300_000, 1_100_000, 100_000),
                        new DeviceSpec.Sleepers(0.15, 120_000, 5_000),
                        new DeviceSpec.DailyLimits(0.15, 1)));
    }

    /** A run in which every answer is checked, and a group takes a snapshot after about {@code tailBytes} of log. */
    static Replay replay(Scenario scenario, int servers, int tailBytes) {
        World world = World.of(scenario, TRACES);
        ModelCache models = new ModelCache(world, Timeline.virtual(scenario), Fitter.Effort.QUICK, null);
        Settings settings = Settings.DEFAULT.withShardSensors(SHARD_SENSORS);
        Founding founding = new Founding(Replay.Setup.NO_TOKEN, settings, DIRECTORY_PARTITIONS);
        UnaryOperator<ClusterConfig> storage = usual -> new ClusterConfig(
                usual.clusterId(),
                usual.server(),
                usual.address(),
                tailBytes,
                TAILS_IN_A_SEGMENT * tailBytes,
                usual.copyBytesPerSecond());
        return new Replay(world, models, new Replay.Setup(servers, Duration.ZERO, 1, founding, storage));
    }
}
