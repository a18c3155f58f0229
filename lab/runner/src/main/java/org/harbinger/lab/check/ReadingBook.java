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

    private final SentUplinks uplinks;
    private boolean restored;

    ReadingBook(int sensorCount, SentUplinks uplinks) {
        this.uplinks = uplinks;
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

    /**
     * What a row's number and value stand for, in an answer that came at a time. A restore keeps readings, under numbers far above any
     * that was sent. A number that no contact had may be an uplink's, or that of an answer which an uplink had passed.
     */
    @Nullable
    LoggedContact behind(int sensor, long seq, double value, long byMillis) {
        LoggedContact exact = find(sensor, seq);
        boolean sends = uplinks.sends(sensor);
        if (exact != null || !(restored || sends)) {
            return exact;
        }
        LoggedContact renumbered = Arrays.stream(readings[sensor])
                .filter(known -> known.seq() + (sends ? 1 : LEAST_RENUMBERING) <= seq && agrees(known, value))
                .reduce((_, later) -> later)
                .orElse(null);
        return later(renumbered, uplinks.last(sensor, byMillis, value));
    }

    /** The last uplink that a sensor had taken by some time, and that got through. */
    @Nullable
    LoggedContact lastUplink(int sensor, long byMillis) {
        return uplinks.last(sensor, byMillis, Double.NaN);
    }

    /** See {@link SentUplinks#mayVouch}. */
    boolean mayVouch(int sensor, long fromMillis, long toMillis, long leastAgeMillis) {
        return uplinks.mayVouch(sensor, fromMillis, toMillis, leastAgeMillis);
    }

    static @Nullable LoggedContact later(@Nullable LoggedContact one, @Nullable LoggedContact other) {
        return one == null || (other != null && other.timeMillis() > one.timeMillis()) ? other : one;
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
