package org.harbinger.index.shard;

import org.harbinger.core.table.TimeInterval;
import org.harbinger.index.shard.Observation.Source;
import org.harbinger.index.shard.wire.Newest;

/**
 * The newest thing that a sensor has said. If several may be the newest, it stands for all of them.
 *
 * @param when the newest of them was said in this time
 * @param value NaN for "out of service". It is only ever compared, so a float is enough.
 * @param disputed whether they differ
 */
public record NewestObservation(Source source, TimeInterval when, float value, boolean disputed) {
    private static final Source[] SOURCES = Source.values();

    static NewestObservation of(Newest stored) {
        return new NewestObservation(
                source(stored.getSource()),
                StoredIntervals.read(stored.getWhen()),
                stored.getValue(),
                stored.getDisputed());
    }

    static Source source(int ordinal) {
        return SOURCES[ordinal];
    }

    public Newest stored() {
        return Newest.newBuilder()
                .setSource(source.ordinal())
                .setWhen(StoredIntervals.of(when))
                .setValue(value)
                .setDisputed(disputed)
                .build();
    }

    /** Whether that is surely what the sensor last said. NaN stands for "out of service". */
    boolean says(double other) {
        return !disputed && (value == (float) other || (Float.isNaN(value) && Double.isNaN(other)));
    }

    boolean isValue() {
        return !disputed && !Float.isNaN(value);
    }

    /** This and another, when either may be the later. */
    NewestObservation or(NewestObservation other) {
        return new NewestObservation(
                source == other.source ? source : Source.MIXED,
                new TimeInterval(
                        Math.max(when.earliestMillis(), other.when.earliestMillis()),
                        Math.max(when.latestMillis(), other.when.latestMillis())),
                value,
                other.disputed || !says(other.value));
    }

    NewestObservation saidIn(TimeInterval time) {
        return new NewestObservation(source, time, value, disputed);
    }

    /** The same, but only times can show what follows it. */
    NewestObservation ofNoSource() {
        return new NewestObservation(Source.MIXED, when, value, disputed);
    }
}
