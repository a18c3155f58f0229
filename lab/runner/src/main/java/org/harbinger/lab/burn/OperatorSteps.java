package org.harbinger.lab.burn;

import java.util.List;
import java.util.stream.Stream;

/**
 * How often the cluster needed its operator in one seed. What a planned {@link FaultKind#DISASTER} needs is counted apart,
 * since no design could spare it.
 *
 * @param forced forced recoveries
 * @param waits steps that force nothing: telling waiting metadata to go on, or giving an empty server new seeds
 * @param afterDisasters steps of either kind from a disaster until the cluster is healthy again
 * @param rescues how many of the forced recoveries, after disasters too, were refused and became rescues
 * @param taken the steps outside disasters
 */
public record OperatorSteps(int forced, int waits, int afterDisasters, int rescues, List<Step> taken) {
    /** Its Unix time, and what the cluster was waiting for. */
    public record Step(long atMillis, String reason) {}

    static final OperatorSteps NONE = new OperatorSteps(0, 0, 0, 0, List.of());

    OperatorSteps plus(boolean forces, boolean inDisaster, Step step) {
        if (inDisaster) {
            return new OperatorSteps(forced, waits, afterDisasters + 1, rescues, taken);
        }
        List<Step> all = Stream.concat(taken.stream(), Stream.of(step)).toList();
        return new OperatorSteps(forced + (forces ? 1 : 0), waits + (forces ? 0 : 1), afterDisasters, rescues, all);
    }

    OperatorSteps plusRescue() {
        return new OperatorSteps(forced, waits, afterDisasters, rescues + 1, taken);
    }
}
