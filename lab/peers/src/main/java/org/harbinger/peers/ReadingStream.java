package org.harbinger.peers;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.harbinger.field.world.City;
import org.harbinger.field.world.World;

/**
 * The stream of readings that a peer is given. It visits every sensor once a round, with true values from the
 * scenario, so the state after any number of updates can be worked out by a process that saw none of them.
 */
record ReadingStream(World world) {
    private static final long ROUND_MILLIS = 200_000;
    /** A fixed date, so that both processes work out the same times. */
    private static final long EPOCH_MILLIS = 1_800_000_000_123L;

    int sensors() {
        return world.city().initialSensors();
    }

    /** The update with this number, from 0. */
    Entry update(long number) {
        return after(number + 1, (int) (number % sensors()));
    }

    /** What is known of a sensor after so many updates. One with no true value reads 0. */
    Entry after(long updates, int sensor) {
        long rounds = Math.ceilDiv(updates - sensor, sensors());
        long timeMillis = rounds * ROUND_MILLIS;
        double value = world.truth().value(sensor, timeMillis);
        City city = world.city();
        return new Entry(
                sensor,
                city.id(sensor),
                city.lat(sensor),
                city.lon(sensor),
                Double.isNaN(value) ? 0 : value,
                rounds + 1,
                EPOCH_MILLIS + timeMillis);
    }

    /** Every sensor after so many updates, by kind. */
    Map<String, List<Entry>> allAfter(long updates) {
        return byKind(IntStream.range(0, sensors()).mapToObj(sensor -> after(updates, sensor)));
    }

    Map<String, List<Entry>> byKind(Stream<Entry> entries) {
        return entries.collect(Collectors.groupingBy(entry -> world.city().kindName(entry.sensor())));
    }
}
