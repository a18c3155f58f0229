package org.harbinger.lab.score;

/** What the sensors really read, which the index never sees. */
public interface GroundTruth {
    /** NaN while the sensor has no true value: it is dead, or its trace has a gap. */
    double value(int sensor, long timeMillis);

    /** Whether the sensor's trace came back from a gap in the last 20 minutes. */
    boolean isJustBack(int sensor, long timeMillis);

    /** How long ago a storm's front reached the sensor; negative if no storm is over it. */
    long stormAgeMillis(int sensor, long timeMillis);
}
