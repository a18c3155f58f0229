package org.harbinger.lab.harness;

import java.util.List;
import org.harbinger.api.Gateway;
import org.harbinger.api.Kind;
import org.harbinger.api.Sensor;
import org.harbinger.field.world.PolledHistory;
import org.harbinger.field.world.Timeline;

/** All that a {@link Policy} can see and do. A sensor is named by its index in {@link #sensors}. */
public interface Surroundings {
    Kind kind();

    List<Sensor> sensors();

    /** The city's gateways, each with the part of its capacity that falls to this kind. */
    List<Gateway> gateways();

    /** Fills {@code out} with what a poll saw before the warm-up, in the scenario time of {@link #timeline}. */
    void history(int sensor, PolledHistory out);

    Timeline timeline();

    /** Unix time on the virtual clock. */
    long nowMillis();

    /** Whether the scenario has every server down now. No query arrives then, and no read may start. */
    boolean isDown();

    /** Runs {@code task} once, after a delay. */
    void after(long delayMillis, Runnable task);

    /** Runs {@code task} each period until the run ends. */
    default void every(long periodMillis, Runnable task) {
        after(periodMillis, () -> {
            task.run();
            every(periodMillis, task);
        });
    }

    /**
     * Contacts a sensor, and later calls {@link Policy#onOutcome} exactly once. Budgets are the policy's to keep: the
     * harness only counts.
     */
    void read(int sensor);

    /** 0 if the sensor can be read now. Otherwise it sleeps, and may be heard to wake after this long. */
    long asleepForMillis(int sensor);

    /** The sensor's true value now, or NaN. Only the all-knowing lower bound may look. */
    double truth(int sensor);
}
