package org.harbinger.lab.burn;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.harbinger.lab.evidence.LoggedContact;

/**
 * Checks that sensors are read when their budgets allow, both on average and one by one. The apps want every sensor all
 * the time.
 */
final class Readiness {
    /**
     * Half the legal limit. No sensor is read while its shard has no leader, so a seed with long outages gets no
     * closer.
     */
    private static final double LEAST_CONTACTS_A_SENSOR_HOUR = 15;

    /**
     * What a recovery or a restore costs a sensor: its second read comes after 910 s, and so is the first of the usual 130 s.
     * The next one starts that wait again, so time that two of them share is excused once.
     */
    private static final long WIDE_REST_MILLIS = 780_000;

    /** Other seeds are allowed only the wait for the first read. */
    private static final double REST_MILLIS = 260_000;

    /** The 650 s that a ledger can hold up a read after a cancel, and one interval of slack. */
    private static final long LONGEST_WAIT_MILLIS = 780_000;

    private static final int MOST_EXAMPLES = 2;

    private final boolean isWide;
    private final LongSupplier nowMillis;
    /** By sensor that answered its last contact: since when it has waited, in {@link #calmMillis}. */
    private final Map<Integer, Long> waiting = new TreeMap<>();

    private final List<String> starved = new ArrayList<>();
    private long endedCalmsMillis;
    private boolean calm;
    private long calmSinceMillis;
    private final List<Long> restsMillis = new ArrayList<>();

    Readiness(boolean isWide, LongSupplier nowMillis) {
        this.isWide = isWide;
        this.nowMillis = nowMillis;
    }

    void setCalm(boolean isCalm) {
        endedCalmsMillis = calmMillis();
        calmSinceMillis = nowMillis.getAsLong();
        calm = isCalm;
    }

    /** A recovery or a restore may have made every budget count as spent. */
    void budgetsSpent() {
        restsMillis.add(nowMillis.getAsLong());
        waiting.forEach(this::endWait);
        waiting.replaceAll((_, _) -> calmMillis());
    }

    void check(LoggedContact contact) {
        Long sinceMillis = waiting.remove(contact.sensor());
        if (sinceMillis != null) {
            endWait(contact.sensor(), sinceMillis);
        }
        if (contact.answered()) {
            waiting.put(contact.sensor(), calmMillis());
        }
    }

    /** Call it once, at the end. The average is of the time until {@code endMillis}. */
    List<String> shortfalls(double contactsASensorHour, long endMillis) {
        waiting.forEach(this::endWait);
        List<String> shortfalls = new ArrayList<>(starved);
        double restedMillis = isWide ? restedMillis(endMillis) : restsMillis.size() * REST_MILLIS;
        if (contactsASensorHour < LEAST_CONTACTS_A_SENSOR_HOUR * (1 - restedMillis / Workload.DURATION_MILLIS)) {
            shortfalls.add("sensors were not driven hard: " + contactsASensorHour + " contacts a sensor-hour");
        }
        return shortfalls;
    }

    private double restedMillis(long endMillis) {
        long restedMillis = 0;
        long nextMillis = endMillis;
        for (long fromMillis : restsMillis.reversed()) {
            restedMillis += Math.clamp(nextMillis - fromMillis, 0, WIDE_REST_MILLIS);
            nextMillis = Math.min(nextMillis, fromMillis);
        }
        return (double) restedMillis;
    }

    private void endWait(int sensor, long sinceMillis) {
        long waitedMillis = calmMillis() - sinceMillis;
        if (waitedMillis > LONGEST_WAIT_MILLIS && starved.size() < MOST_EXAMPLES) {
            starved.add("sensor " + sensor + " went unread for " + waitedMillis / 1000 + " s of health, until "
                    + nowMillis.getAsLong());
        }
    }

    /** How long the cluster has been healthy in all. */
    private long calmMillis() {
        return endedCalmsMillis + (calm ? nowMillis.getAsLong() - calmSinceMillis : 0);
    }
}
