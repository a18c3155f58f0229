package org.harbinger.lab.evidence;

/** Takes down what a load sees as it happens, to judge it at once or later. One thread calls it at a time. */
public interface Witness {
    void outcome(Outcome outcome);

    /** A judged request has ended. */
    void exchange(Exchange exchange);

    /** A write has begun, or has been acknowledged. */
    void write(Write write);

    void fault(FaultLog.Entry fault);

    void readBack(ReadBack readBack);
}
