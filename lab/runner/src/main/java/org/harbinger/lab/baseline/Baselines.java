package org.harbinger.lab.baseline;

import java.util.function.Supplier;
import org.harbinger.api.Gateway;
import org.harbinger.lab.harness.Harness;
import org.harbinger.lab.harness.Result;
import org.harbinger.lab.harness.World;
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

    /** Runs a baseline on one kind, at a setting of its {@link Baseline#knob}, on the calling thread. */
    public Result run(Baseline baseline, String kind, double setting) {
        return harness.run(kind, world -> new RulePolicy(rule(baseline, setting, world)));
    }

    /** The reference for the gates, on one kind. */
    public Result poll(String kind) {
        return run(Baseline.POLL, kind, Baseline.POLL.knob().firstGuess());
    }

    private Rule rule(Baseline baseline, double setting, World world) {
        Past past = new Past(world);
        boolean polls = baseline == Baseline.POLL || baseline == Baseline.POLL_TUNED;
        double wholeCapacity = harness.scenario().radio().gatewayReadsPerSecond();
        Reader reader = new Reader(world, past.lastValues(), polls ? Gateway::readsPerSecond : _ -> wholeCapacity);
        return switch (baseline) {
            case POLL, POLL_TUNED -> new PollRule(reader, setting);
            case CACHE -> new CacheRule(reader, setting);
            case DEMAND_POLL -> new DemandPollRule(reader, past, setting);
            case DEMAND_CACHE -> new DemandCacheRule(reader, past, setting);
            case BAND, NEVER -> band(reader, setting);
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
