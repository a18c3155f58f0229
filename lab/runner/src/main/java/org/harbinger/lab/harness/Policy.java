package org.harbinger.lab.harness;

import org.harbinger.api.Query;

/** Decides which sensors of one kind to read, and answers queries. The harness calls it from one thread. */
public interface Policy {
    /** A query arrives. Call {@link PolicyAnswer#send} once, now or within the query's wait. */
    void ask(Query query, PolicyAnswer reply);

    /** A read has ended. {@code value} is NaN if the sensor stayed silent or sent a fault code. */
    void onOutcome(int sensor, double value);

    /** A reading that a sensor took and sent by itself has come. */
    default void onUplink(int sensor, double value, long takenMillis) {}

    /** Makes a policy at the start of the warm-up. Recurring work starts here, with {@link Surroundings#every}. */
    @FunctionalInterface
    interface Factory {
        Policy create(Surroundings world);
    }
}
