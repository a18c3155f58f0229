package org.harbinger.lab.score;

import java.util.List;
import org.harbinger.field.world.Jump;

/** What the sensors really read, which the index never sees. */
public interface GroundTruth {
    /** NaN while the sensor has no true value: it is dead, or its trace has a gap. */
    double value(int sensor, long timeMillis);

    /** Whether the sensor's trace came back from a gap in the last 20 minutes. */
    boolean isJustBack(int sensor, long timeMillis);

    /** How long ago a storm's front reached the sensor; negative if no storm is over it. */
    long stormAgeMillis(int sensor, long timeMillis);

    /** Whether the storm that is over a sensor has begun to leave it. */
    default boolean isStormLeaving(int sensor, long timeMillis) {
        return false;
    }

    /** Whether the sensor is away on a jump, or lately back, and so left out of the gates. */
    default boolean isJumping(int sensor, long timeMillis) {
        return false;
    }

    /** The jumps in order of time, which is Unix time here. */
    default List<Jump> jumps() {
        return List.of();
    }
}
