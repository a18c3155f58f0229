package org.harbinger.lab.burn;

/**
 * How often the cluster needed its operator in one seed. What a planned {@link FaultKind#DISASTER} needs is counted apart,
 * since no design could spare it.
 *
 * @param forced forced recoveries
 * @param waits steps that force nothing: telling waiting metadata to go on, or giving an empty server new seeds
 * @param afterDisasters steps of either kind from a disaster until the cluster is healthy again
 * @param rescues how many of the forced recoveries, after disasters too, were refused and became rescues
 */
public record OperatorSteps(int forced, int waits, int afterDisasters, int rescues) {
    static final OperatorSteps NONE = new OperatorSteps(0, 0, 0, 0);

    OperatorSteps plus(boolean forces, boolean inDisaster) {
        return inDisaster
                ? new OperatorSteps(forced, waits, afterDisasters + 1, rescues)
                : new OperatorSteps(forced + (forces ? 1 : 0), waits + (forces ? 0 : 1), afterDisasters, rescues);
    }

    OperatorSteps plusRescue() {
        return new OperatorSteps(forced, waits, afterDisasters, rescues + 1);
    }
}
