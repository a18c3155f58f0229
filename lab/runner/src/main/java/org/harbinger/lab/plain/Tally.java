package org.harbinger.lab.plain;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import org.harbinger.index.calls.Futures;

/** Counts what a load's searches have met so far. Thread-safe. */
public final class Tally {
    private final LongAdder answerBytes = new LongAdder();
    private final LongAdder foundNoConnection = new LongAdder();
    private final Map<String, Long> failures = new ConcurrentHashMap<>();

    public void answered(int bytes) {
        answerBytes.add(bytes);
    }

    public void failed(Throwable failure) {
        failures.merge(Futures.cause(failure).toString().replaceAll("\\d+", "N"), 1L, Long::sum);
    }

    void foundNoConnection() {
        foundNoConnection.increment();
    }

    /** The size of all answers' bodies. */
    public long answerBytes() {
        return answerBytes.sum();
    }

    /** How many searches came when all the connections that the load may open were busy. */
    public long withoutConnection() {
        return foundNoConnection.sum();
    }

    /** How many searches have failed, by cause. */
    public Map<String, Long> failures() {
        return Map.copyOf(failures);
    }
}
