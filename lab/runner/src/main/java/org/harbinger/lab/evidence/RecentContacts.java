package org.harbinger.lab.evidence;

import java.util.Arrays;

/** Each sensor's contacts in the hour up to its latest. They may be added slightly out of order. Not thread-safe. */
public final class RecentContacts {
    public static final long HOUR_MILLIS = 3_600_000;

    /** Twice the budget: enough to show any breach, and a bound on the work for a policy that ignores budgets. */
    private static final int MOST_KEPT = 64;

    private static final long[] NONE = {};

    /** For each sensor, in rising order: the time shifted left by one bit, plus 1 if it was answered. */
    private final long[][] entries;

    /** The last of each, where it is quick to reach. */
    private final long[] latest;

    private final double[] lastValues;

    public RecentContacts(int sensorCount) {
        lastValues = new double[sensorCount];
        Arrays.fill(lastValues, Double.NaN);
        latest = new long[sensorCount];
        Arrays.fill(latest, 1);
        entries = new long[sensorCount][];
        Arrays.fill(entries, NONE);
    }

    /** Adds a contact, and returns how many (64 at most) lie less than an hour before the sensor's latest. */
    public int add(LoggedContact contact) {
        long[] old = entries[contact.sensor()];
        long entry = contact.timeMillis() << 1 | (contact.answered() ? 1 : 0);
        int first = Math.max(0, old.length + 1 - MOST_KEPT);
        while (first < old.length && (old[first] >> 1) <= contact.timeMillis() - HOUR_MILLIS) {
            first++;
        }
        long[] kept = Arrays.copyOfRange(old, first, old.length + 1);
        int at = kept.length - 1;
        for (; at > 0 && kept[at - 1] > entry; at--) {
            kept[at] = kept[at - 1];
        }
        kept[at] = entry;
        entries[contact.sensor()] = kept;
        latest[contact.sensor()] = kept[kept.length - 1];
        if (contact.answered() && at == kept.length - 1) {
            lastValues[contact.sensor()] = contact.value();
        }
        return kept.length;
    }

    /** The latest value that the sensor has answered with, however long ago, or NaN. */
    public double lastValue(int sensor) {
        return lastValues[sensor];
    }

    public int countInHourBefore(int sensor, long timeMillis) {
        int count = 0;
        for (long entry : entries[sensor]) {
            long ageMillis = timeMillis - (entry >> 1);
            count += ageMillis >= 0 && ageMillis < HOUR_MILLIS ? 1 : 0;
        }
        return count;
    }

    /** Whether the sensor had been contacted by {@code timeMillis}, and had not answered the last time. */
    public boolean wasSilent(int sensor, long timeMillis) {
        if (latest[sensor] >> 1 <= timeMillis) {
            return (latest[sensor] & 1) == 0;
        }
        long[] known = entries[sensor];
        for (int at = known.length - 1; at >= 0; at--) {
            if (known[at] >> 1 <= timeMillis) {
                return (known[at] & 1) == 0;
            }
        }
        return false;
    }
}
