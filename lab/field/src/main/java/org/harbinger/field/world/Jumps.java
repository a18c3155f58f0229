package org.harbinger.field.world;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.harbinger.field.scenario.Event;
import org.harbinger.field.scenario.Scenario;
import org.harbinger.field.scenario.Scenario.QuerySpec;
import org.harbinger.field.trace.Nature;

/** Picks the sensors of a scenario's {@code jump} events, among those that are in steady demand and will answer. */
final class Jumps {
    /** Steady demand is to lie in the circle of a listing or a {@code top} query every ten seconds. */
    private static final double STEADY_QUERIES_PER_SECOND = 0.1;
    /** A jump needs a trace without a gap from this long before it, so that the sensor is known to be alive. */
    private static final long LEAD_MILLIS = 3_600_000;

    private static final long GAP_STEP_MILLIS = 30_000;

    private final Scenario scenario;
    private final City city;
    private final Truth truth;
    private final double[] placeShares;

    private Jumps(Scenario scenario, City city, Truth truth) {
        this.scenario = scenario;
        this.city = city;
        this.truth = truth;
        double[] weights = IntStream.range(0, city.places().size())
                .mapToDouble(
                        rank -> StrictMath.pow(rank + 1, -scenario.traffic().placeSkew()))
                .toArray();
        double total = Arrays.stream(weights).sum();
        placeShares = Arrays.stream(weights).map(weight -> weight / total).toArray();
    }

    /** By sensor. A kind with too few such sensors has fewer jumps than the event asks for. {@code truth} has none yet. */
    static Int2ObjectMap<Jump> plan(Scenario scenario, City city, Truth truth, Luck luck) {
        Int2ObjectMap<Jump> planned = new Int2ObjectOpenHashMap<>();
        SplittableRandom random = luck.stream(0, 0);
        for (Event.Jump event : scenario.events(Event.Jump.class)) {
            Jumps jumps = new Jumps(scenario, city, truth);
            for (int kind = 0; kind < scenario.kinds().size(); kind++) {
                jumps.pick(event, kind, random.split(), planned);
            }
        }
        return planned;
    }

    private void pick(Event.Jump event, int kind, SplittableRandom random, Int2ObjectMap<Jump> planned) {
        int[] sensors = IntStream.range(0, city.initialSensors())
                .filter(sensor -> city.kind(sensor) == kind && truth.nature(sensor) != Nature.TWO_STATE)
                .toArray();
        int wanted = planned.size() + event.sensors();
        for (int left = sensors.length; left > 0 && planned.size() < wanted; left--) {
            int drawn = random.nextInt(left);
            int sensor = sensors[drawn];
            sensors[drawn] = sensors[left - 1];
            long atMillis = event.atMillis() + random.nextLong(event.overMillis() + 1);
            long endMillis = atMillis + event.lastsMillis();
            if (!planned.containsKey(sensor)
                    && !city.hasWeakBattery(sensor)
                    && queriesPerSecond(sensor) >= STEADY_QUERIES_PER_SECOND
                    && answers(sensor, atMillis - LEAD_MILLIS, endMillis)) {
                leap(sensor, atMillis, endMillis, random.nextDouble(0.25, 0.75))
                        .ifPresent(jump -> planned.put(sensor, jump));
            }
        }
    }

    /** Lands beyond the farther edge, by {@code part} of the edges' span or of the room there. Empty if there is no room. */
    private Optional<Jump> leap(int sensor, long atMillis, long endMillis, double part) {
        DoubleSummaryStatistics edges = scenario.askedEdges(city.kindName(sensor));
        Nature nature = truth.nature(sensor);
        double calm = truth.value(sensor, atMillis);
        boolean rises = edges.getMax() - calm >= calm - edges.getMin();
        double edge = rises ? edges.getMax() : edges.getMin();
        double span = edges.getMax() > edges.getMin() ? edges.getMax() - edges.getMin() : Math.max(1, Math.abs(edge));
        double beyond = part * (rises || nature == Nature.LEVEL ? span : Math.min(span, edge));
        double level = rises ? edge + beyond : edge - beyond;
        if (nature != Nature.COUNT) {
            return beyond > 0
                    ? Optional.of(new Jump(sensor, atMillis, endMillis, calm, level, beyond / 2))
                    : Optional.empty();
        }
        double count = rises ? Math.ceil(level) : Math.floor(level);
        return beyond > 0 && count <= truth.size(sensor)
                ? Optional.of(new Jump(sensor, atMillis, endMillis, calm, count, 0))
                : Optional.empty();
    }

    private boolean answers(int sensor, long fromMillis, long toMillis) {
        return LongStream.iterate(fromMillis, millis -> millis <= toMillis, millis -> millis + GAP_STEP_MILLIS)
                .noneMatch(millis -> Double.isNaN(truth.value(sensor, millis)));
    }

    private double queriesPerSecond(int sensor) {
        double share = 0;
        for (QuerySpec line : scenario.traffic().queries()) {
            if (line.kind().equals(city.kindName(sensor)) && !line.mode().equals("count")) {
                for (double radiusMeters : line.radiusMeters()) {
                    share += line.share() / line.radiusMeters().size() * shareOfPlacesWithin(sensor, radiusMeters);
                }
            }
        }
        return share * scenario.traffic().queriesPerSecond();
    }

    private double shareOfPlacesWithin(int sensor, double radiusMeters) {
        return IntStream.range(0, placeShares.length)
                .filter(rank -> city.isWithin(sensor, city.places().get(rank), radiusMeters))
                .mapToDouble(rank -> placeShares[rank])
                .sum();
    }
}
