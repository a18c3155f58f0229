package org.harbinger.lab.baseline;

import java.util.function.Supplier;
import org.harbinger.api.Gateway;
import org.harbinger.field.scenario.Scenario;
import org.harbinger.lab.harness.Harness;
import org.harbinger.lab.harness.Result;
import org.harbinger.lab.harness.Surroundings;
import org.harbinger.lab.load.CityModels;

/**
 * Runs baselines on a harness, any number at once.
 *
 * <p>Kinds run apart. The pollers divide a gateway's capacity among the kinds, as one round over all its sensors would.
 * The others get the whole of it for each kind, which can only flatter them.
 *
 * @param models the product's fitted models, asked for only by the baselines that use them
 */
public record Baselines(Harness harness, Supplier<CityModels> models) {
    /** How many pollers the hourly rule averages. The first is the reference for everything else. */
    public static final int STAGGERS = 5;

    /** A poller has no state that outlasts a few rounds. */
    private static final int POLL_WARM_UP_ROUNDS = 5;

    /** Runs a baseline on one kind, at a setting of its {@link Baseline#knob}, on the calling thread. */
    public Result run(Baseline baseline, String kind, double setting) {
        return baseline == Baseline.POLL
                ? poll(kind)
                : harness.run(kind, world -> new RulePolicy(rule(baseline, setting, 0, world)));
    }

    /** The reference for the gates, on one kind. */
    public Result poll(String kind) {
        return poll(kind, 0);
    }

    /** The poller with one of the {@link #STAGGERS}. Its warm-up is its own, so that it is the same in every command. It stands for polling in place of sending changes, and so hears none. */
    public Result poll(String kind, int stagger) {
        Scenario scenario = harness.scenario();
        double periodSeconds = Baseline.POLL.knob().firstGuess();
        double roundSeconds = Math.max(
                periodSeconds,
                (double) scenario.city().sensors()
                        / scenario.city().gateways()
                        / scenario.radio().gatewayReadsPerSecond());
        long warmUpMillis = Math.min(Scenario.WARM_UP_MILLIS, (long) (POLL_WARM_UP_ROUNDS * roundSeconds * 1000));
        return new Harness(harness.field(), harness.sampleShare(), warmUpMillis, /* hearsChanges= */ false)
                .run(
                        kind,
                        world ->
                                new RulePolicy(rule(Baseline.POLL, periodSeconds, (double) stagger / STAGGERS, world)));
    }

    /** {@code stagger} is only for a poller. */
    private Rule rule(Baseline baseline, double setting, double stagger, Surroundings world) {
        Past past = new Past(world);
        boolean polls = baseline == Baseline.POLL || baseline == Baseline.POLL_TUNED;
        double wholeCapacity = harness.scenario().radio().gatewayReadsPerSecond();
        Reader reader = new Reader(world, past.lastValues(), polls ? Gateway::readsPerSecond : _ -> wholeCapacity);
        return switch (baseline) {
            case POLL, POLL_TUNED -> new PollRule(reader, setting, stagger);
            case CACHE -> new CacheRule(reader, setting);
            case DEMAND_POLL -> new DemandPollRule(reader, past, setting);
            case DEMAND_CACHE -> new DemandCacheRule(reader, past, setting);
            case BAND, BAND_GATED, NEVER -> band(reader, setting);
            case RANK -> new RankRule(reader, past, setting);
            case NAIVE -> new NaiveRule(reader);
            case ORACLE -> new OracleRule(reader, setting);
        };
    }

    private Rule band(Reader reader, double doubt) {
        CityModels fitted = models.get();
        int kind = harness.scenario().kinds().indexOf(reader.world().kind().name());
        return new BandRule(
                reader,
                fitted.kindModel(kind),
                sensor ->
                        fitted.fit(harness.field().city().sensorOf(sensor.id())).bytes(),
                doubt);
    }
}
