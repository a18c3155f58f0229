package org.harbinger.lab.evidence;

import java.util.List;
import org.harbinger.field.world.Uplinks.Uplink;

/**
 * Takes down what a load sees as it happens, to judge it at once or later, and ignores what it has no use for. One
 * thread calls it at a time.
 */
public interface Witness {
    default void outcome(Outcome outcome) {}

    /** A request left so long after it was due. That is the load's own delay, and is part of the request's latency. */
    default void left(long plannedMillis, long lateMicros) {}

    /** A judged request has ended. */
    default void exchange(QueryRecord exchange) {}

    /** A write has begun, or has been acknowledged. */
    default void write(Write write) {}

    /** One request's uplinks have been acknowledged. Only a judge in the same process hears of these. */
    default void pushed(List<Uplink> uplinks, long sentMillis, long acknowledgedMillis) {}

    /** The cluster holds this value for an acknowledged uplink that answers do not show yet. */
    default void waiting(Uplink uplink, double heldValue) {}

    default void fault(FaultLog.Entry fault) {}

    default void readBack(ReadBack readBack) {}
}
