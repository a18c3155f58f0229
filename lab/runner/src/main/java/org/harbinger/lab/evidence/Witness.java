package org.harbinger.lab.evidence;

/**
 * Takes down what a load sees as it happens, to judge it at once or later, and ignores what it has no use for. One
 * thread calls it at a time.
 */
public interface Witness {
    default void outcome(Outcome outcome) {}

    /** A judged request has ended. */
    default void exchange(QueryRecord exchange) {}

    /** A write has begun, or has been acknowledged. */
    default void write(Write write) {}

    default void fault(FaultLog.Entry fault) {}

    default void readBack(ReadBack readBack) {}
}
