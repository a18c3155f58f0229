package org.harbinger.lab.check;

import java.util.Arrays;
import org.harbinger.lab.evidence.LoggedContact;
import org.jspecify.annotations.Nullable;

/** The readings that sensors really took, by sensor and number, from the contact log. */
final class ReadingBook {
    /** Two hours of readings at the legal limit. No answer has cause to show one that so many others replaced. */
    private static final int MOST_KEPT = 64;

    private static final long LEAST_RENUMBERING = 1 << 20;
    private static final LoggedContact[] NONE = {};

    private final LoggedContact[][] readings;

    private boolean restored;

    ReadingBook(int sensorCount) {
        readings = new LoggedContact[sensorCount][];
        Arrays.fill(readings, NONE);
    }

    void add(LoggedContact contact) {
        if (contact.answered()) {
            LoggedContact[] old = readings[contact.sensor()];
            LoggedContact[] kept = Arrays.copyOfRange(old, Math.max(0, old.length + 1 - MOST_KEPT), old.length + 1);
            kept[kept.length - 1] = contact;
            readings[contact.sensor()] = kept;
        }
    }

    @Nullable
    LoggedContact find(int sensor, long seq) {
        LoggedContact[] known = readings[sensor];
        for (int at = known.length - 1; at >= 0; at--) {
            if (known[at].seq() == seq) {
                return known[at];
            }
        }
        return null;
    }

    void noteRestore() {
        restored = true;
    }

    /** What a row's number and value stand for. A restore keeps readings, under numbers far above any that was sent. */
    @Nullable
    LoggedContact behind(int sensor, long seq, double value) {
        LoggedContact exact = find(sensor, seq);
        return exact != null || !restored
                ? exact
                : Arrays.stream(readings[sensor])
                        .filter(known -> known.seq() + LEAST_RENUMBERING <= seq && agrees(known, value))
                        .reduce((_, later) -> later)
                        .orElse(null);
    }

    /** The last reading that a sensor had taken by some time. */
    @Nullable
    LoggedContact newest(int sensor, long byMillis) {
        LoggedContact[] known = readings[sensor];
        for (int at = known.length - 1; at >= 0; at--) {
            if (known[at].timeMillis() <= byMillis) {
                return known[at];
            }
        }
        return null;
    }

    /** Whether an answer shows the value that the sensor read. The index may keep it in single precision. */
    static boolean agrees(LoggedContact contact, double shownValue) {
        return (float) contact.value() == (float) shownValue;
    }
}
