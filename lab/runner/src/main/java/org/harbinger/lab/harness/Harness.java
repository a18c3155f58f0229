package org.harbinger.lab.harness;

import org.harbinger.field.scenario.Scenario;
import org.harbinger.field.world.World;

/**
 * Runs a scenario's traffic, herds, surges and storms against a policy, after a warm-up. An outage of all servers stops it too. Other faults and changes to
 * the registry are left to the full replay. Any number of runs may go on at once.
 *
 * @param sampleShare the share of clients whose answers are scored
 * @param hearsChanges whether policies get what the sensors that send every change send
 */
public record Harness(World field, double sampleShare, long warmUpMillis, boolean hearsChanges) {
    /** With the usual hour of warm-up. */
    public Harness(World field, double sampleShare) {
        this(field, sampleShare, Scenario.WARM_UP_MILLIS, true);
    }

    public Scenario scenario() {
        return field.scenario();
    }

    /** Runs one kind on the calling thread. */
    public Result run(String kind, Policy.Factory factory) {
        return new Run(field, kind, sampleShare, warmUpMillis).play(factory, hearsChanges);
    }
}
