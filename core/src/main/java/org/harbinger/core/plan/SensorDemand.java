package org.harbinger.core.plan;

import org.harbinger.api.Range;

/** What apps have lately asked about each sensor, in up to {@link #RANGES} entries. Any thread. */
public interface SensorDemand {
    int RANGES = 4;

    /** The answers that rest on a sensor for one entry's range, each second, or 0. A whole answer weighs 1. */
    float stakesPerSecond(int slot, int entry);

    /** Only for an entry that has stakes. */
    Range range(int slot, int entry);
}
