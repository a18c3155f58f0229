package org.harbinger.lab.burn;

/**
 * How often the cluster needed its operator in one seed. What a planned {@link FaultKind#DISASTER} needs is counted apart,
 * since no design could spare it.
 *
 * @param forced forced recoveries
 * @param waits steps that force nothing: telling waiting metadata to go on, or giving an empty server new seeds
 * @param afterDisasters steps of either kind from a disaster until the cluster is healthy again
 */
public record OperatorSteps(int forced, int waits, int afterDisasters) {
    static final OperatorSteps NONE = new OperatorSteps(0, 0, 0);

    OperatorSteps plus(boolean forces, boolean inDisaster) {
        return inDisaster
                ? new OperatorSteps(forced, waits, afterDisasters + 1)
                : new OperatorSteps(forced + (forces ? 1 : 0), waits + (forces ? 0 : 1), afterDisasters);
    }
}
