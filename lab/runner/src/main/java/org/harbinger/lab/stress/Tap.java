package org.harbinger.lab.stress;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.harbinger.field.world.City;
import org.harbinger.lab.evidence.LoggedContact;

/** Counts the contacts of some sensors over a span of time. Not thread-safe. */
final class Tap {
    private static final long MINUTE_MILLIS = 60_000;

    /**
     * What was counted.
     *
     * @param contacted how many of the {@code sensors} had any contact
     */
    record Count(int sensors, int contacted, long contacts, List<Integer> byMinute) {}

    private final BitSet chosen = new BitSet();
    private final BitSet contacted = new BitSet();
    private final long fromMillis;
    private final long spanMillis;
    private final int[] byMinute;

    /** {@code fromMillis} is Unix time. */
    Tap(City city, IntPredicate which, long fromMillis, long spanMillis) {
        IntStream.range(0, city.initialSensors()).filter(which).forEach(chosen::set);
        this.fromMillis = fromMillis;
        this.spanMillis = spanMillis;
        byMinute = new int[(int) Math.ceilDiv(spanMillis, MINUTE_MILLIS)];
    }

    void add(LoggedContact contact) {
        long sinceMillis = contact.timeMillis() - fromMillis;
        if (sinceMillis >= 0 && sinceMillis < spanMillis && chosen.get(contact.sensor())) {
            contacted.set(contact.sensor());
            byMinute[(int) (sinceMillis / MINUTE_MILLIS)]++;
        }
    }

    Count count() {
        return new Count(
                chosen.cardinality(),
                contacted.cardinality(),
                Arrays.stream(byMinute).asLongStream().sum(),
                Arrays.stream(byMinute).boxed().toList());
    }
}
