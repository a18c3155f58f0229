package org.harbinger.lab.load;

import java.util.List;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.harbinger.api.Family;
import org.harbinger.api.Kind;
import org.harbinger.core.forecast.model.Fitter;
import org.harbinger.core.forecast.model.History;
import org.harbinger.field.trace.Traces;
import org.harbinger.field.world.City;
import org.harbinger.field.world.Timeline;
import org.harbinger.field.world.World;
import org.harbinger.lab.load.ClusterUnderTest.Model;

/**
 * Fits a city's models as its operator would: by passing what a poll saw of each sensor through the product's fitter.
 * It uses every core, and the result does not depend on how many there are. Thread-safe.
 */
public final class CityModels {
    /** A kind that the scenario brings along takes any value short of a faulty sensor's -999. */
    private static final double LEAST_VALUE = -900;

    private static final double MOST_VALUE = 1e9;
    private static final long POLL_PERIOD_MILLIS = org.harbinger.field.world.PolledHistory.POLL_PERIOD_MILLIS;

    private final World world;
    private final Timeline timeline;
    private final List<Fitter> fitters;

    private CityModels(World world, Timeline timeline, List<Fitter> fitters) {
        this.world = world;
        this.timeline = timeline;
        this.fitters = fitters;
    }

    /** Trains each kind's model on a sample of its sensors. {@code timeline} dates the history. */
    public static CityModels train(World world, Timeline timeline, Fitter.Effort effort) {
        return train(world, timeline, effort, Fitter.SAMPLE_SENSORS);
    }

    static CityModels train(World world, Timeline timeline, Fitter.Effort effort, int sampleSensors) {
        List<Kind> kinds = kindsOf(world);
        List<Fitter> fitters = IntStream.range(0, kinds.size())
                .parallel()
                .mapToObj(kind -> {
                    List<History> sample = sample(world.city(), kind, sampleSensors)
                            .mapToObj(sensor -> history(world, timeline, sensor))
                            .toList();
                    // The fitter's seed is a constant, since the product never sees the scenario's.
                    return Fitter.train(kinds.get(kind), sample, effort, 1);
                })
                .toList();
        return new CityModels(world, timeline, fitters);
    }

    /** Takes up the kinds' models of an earlier training, in the order of {@link #kindsOf}. */
    public static CityModels of(World world, Timeline timeline, List<byte[]> kindModels) {
        if (kindModels.stream().anyMatch(model -> model.length == 0)) {
            throw new IllegalArgumentException("the cluster lacks a kind's model; let the city step finish first");
        }
        List<Kind> kinds = kindsOf(world);
        List<Fitter> fitters = IntStream.range(0, kinds.size())
                .mapToObj(kind -> Fitter.of(kinds.get(kind), kindModels.get(kind)))
                .toList();
        return new CityModels(world, timeline, fitters);
    }

    /** The scenario's kinds, as the operator declares them. */
    public static List<Kind> kindsOf(World world) {
        OptionalInt maxAge = world.scenario().city().maxAgeSeconds();
        return world.traces().kinds().stream()
                .map(traces -> Kind.BUILT_IN.stream()
                        .filter(kind -> kind.name().equals(traces.kind()))
                        .findFirst()
                        .orElseGet(() -> declare(traces)))
                .map(kind -> maxAge.isPresent() ? kind.withMaxAgeSeconds(maxAge.getAsInt()) : kind)
                .toList();
    }

    public byte[] kindModel(int kind) {
        return fitters.get(kind).kindModel();
    }

    public Model fit(int sensor) {
        byte[] bytes = fitters.get(world.city().kind(sensor)).fitSensor(history(world, timeline, sensor));
        return new Model(world.city().id(sensor), bytes);
    }

    /** The models of the sensors from {@code from} up to {@code to}. */
    public List<Model> fit(int from, int to) {
        return IntStream.range(from, to).parallel().mapToObj(this::fit).toList();
    }

    private static Kind declare(Traces.OfKind traces) {
        return switch (traces.nature()) {
            case TWO_STATE -> new Kind(traces.kind(), "", Family.TWO_STATE, 0, 1);
            case COUNT -> new Kind(traces.kind(), "", Family.COUNT, 0, MOST_VALUE);
            case CONCENTRATION, LEVEL -> new Kind(traces.kind(), "", Family.CONTINUOUS, LEAST_VALUE, MOST_VALUE);
        };
    }

    private static IntStream sample(City city, int kind, int size) {
        int[] all = IntStream.range(0, city.initialSensors())
                .filter(sensor -> city.kind(sensor) == kind)
                .toArray();
        return all.length <= size
                ? IntStream.of(all)
                : new SplittableRandom(kind)
                        .ints(0, all.length)
                        .distinct()
                        .limit(size)
                        .map(at -> all[at]);
    }

    private static History history(World world, Timeline timeline, int sensor) {
        var polled = new org.harbinger.field.world.PolledHistory();
        world.truth().history(sensor, polled);
        long[] timesMillis = new long[polled.rows()];
        double[] values = new double[polled.rows()];
        for (int row = 0; row < values.length; row++) {
            timesMillis[row] = timeline.unixMillis(polled.timeMillis(row));
            values[row] = polled.value(row);
        }
        return new History(timesMillis, values, POLL_PERIOD_MILLIS, timeline.unixMillis(polled.endMillis()));
    }
}
