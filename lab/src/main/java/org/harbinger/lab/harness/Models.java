package org.harbinger.lab.harness;

import java.util.List;
import java.util.stream.IntStream;
import org.harbinger.core.forecast.Fitter;
import org.harbinger.core.forecast.History;

/** The models that an operator would upload for one kind, fitted to its history by the product's own fitter. */
@SuppressWarnings("ArrayRecordComponent") // Models are passed on, never compared.
public record Models(byte[] ofKind, List<byte[]> ofSensors) {
    /** Trains the kind's model on sensors spread over the city. */
    public static Fitter train(World world, Fitter.Effort effort) {
        int sensors = world.sensors().size();
        int sampled = Math.min(sensors, Fitter.SAMPLE_SENSORS);
        List<History> sample = IntStream.range(0, sampled)
                .mapToObj(i -> history(world, (int) ((long) i * sensors / sampled)))
                .toList();
        return Fitter.train(world.kind(), sample, effort, 1);
    }

    public static Models fit(World world, Fitter fitter) {
        List<byte[]> ofSensors = IntStream.range(0, world.sensors().size())
                .mapToObj(sensor -> fitter.fitSensor(history(world, sensor)))
                .toList();
        return new Models(fitter.kindModel(), ofSensors);
    }

    private static History history(World world, int sensor) {
        var seen = new org.harbinger.field.world.History();
        world.history(sensor, seen);
        long[] timesMillis = new long[seen.rows()];
        float[] values = new float[seen.rows()];
        for (int row = 0; row < values.length; row++) {
            timesMillis[row] = world.timeline().unixMillis(seen.timeMillis(row));
            values[row] = (float) seen.value(row);
        }
        long periodMillis = org.harbinger.field.world.History.POLL_PERIOD_MILLIS;
        return new History(timesMillis, values, periodMillis, world.timeline().unixMillis(seen.endMillis()));
    }
}
