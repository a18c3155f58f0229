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
 * @param atMillis when the steps outside disasters were taken, in Unix time
 */
public record OperatorSteps(int forced, int waits, int afterDisasters, int rescues, List<Long> atMillis) {
    static final OperatorSteps NONE = new OperatorSteps(0, 0, 0, 0, List.of());

    OperatorSteps plus(boolean forces, boolean inDisaster, long nowMillis) {
        if (inDisaster) {
            return new OperatorSteps(forced, waits, afterDisasters + 1, rescues, atMillis);
        }
        List<Long> times =
                Stream.concat(atMillis.stream(), Stream.of(nowMillis)).toList();
        return new OperatorSteps(forced + (forces ? 1 : 0), waits + (forces ? 0 : 1), afterDisasters, rescues, times);
    }

    OperatorSteps plusRescue() {
        return new OperatorSteps(forced, waits, afterDisasters, rescues + 1, atMillis);
    }
}
