package org.harbinger.core.plan;

/** For how long a sensor's present risk would last without a read. Any thread. */
@FunctionalInterface
public interface Exposure {
    /** The age of its evidence, since a risk goes on as it grew; or less, if the sensor will speak by itself. */
    long millis(int slot, long ageMillis, long nowMillis);
}
