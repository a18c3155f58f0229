package org.harbinger.core.plan;

import java.util.Arrays;
import org.harbinger.core.table.SensorTable;

/**
 * When each sensor was last contacted, and the chance that it would answer now. One thread writes; any may read.
 *
 * <p>One silence is most likely a lost packet, and is worth a retry at once. Several in a row mean an outage, and the
 * longer that has lasted, the less likely it is to have ended since the last try.
 */
final class Silences {
    /** An answered sensor rests for longer than its reading stays verified. */
    private static final long REST_MILLIS = 5_500;

    private static final int LASTING_MISSES = 2;
    private static final float SHORTEST_OUTAGE_SECONDS = (float) K.d("outage", 600);
    private static final double PAUSE = K.d("pause", 900);
    private static final long TICK_MILLIS = 250;

    private final SensorTable table;
    /** In ticks, which wrap: only differences count. 0 if no contact is known. */
    private volatile int[] lastContact = new int[0];

    Silences(SensorTable table) {
        this.table = table;
    }

    static boolean isLasting(SensorTable table, int slot) {
        return table.misses(slot) >= LASTING_MISSES;
    }

    /** A silent sensor that is new to this planner starts its back-off now. */
    void grow(int slots, long nowMillis) {
        int known = lastContact.length;
        if (known < slots) {
            int[] grown = Arrays.copyOf(lastContact, slots + slots / 16);
            for (int slot = known; slot < slots; slot++) {
                grown[slot] = isLasting(table, slot) ? ticks(nowMillis) : 0;
            }
            lastContact = grown;
        }
    }

    void noteContact(int slot, long nowMillis) {
        lastContact[slot] = ticks(nowMillis);
    }

    float secondsSinceContact(int slot, long nowMillis) {
        int[] contacts = lastContact;
        boolean known = slot < contacts.length && contacts[slot] != 0;
        return known ? (float) ((ticks(nowMillis) - contacts[slot]) * TICK_MILLIS) / 1000 : Float.POSITIVE_INFINITY;
    }

    /** The chance that a read now brings news: 0 while the sensor rests or is being left alone. */
    float chanceOfNews(int slot, long ageMillis, long nowMillis) {
        int misses = table.misses(slot);
        float sinceSeconds = secondsSinceContact(slot, nowMillis);
        if (misses == 0) {
            return Math.min((float) ageMillis, sinceSeconds * 1000) < REST_MILLIS ? 0 : 1;
        }
        if (misses == 1) {
            return 0.7f;
        }
        double pauseSeconds = Math.min(PAUSE, 15 << (2 * Math.min(misses - LASTING_MISSES, 4)));
        float outageSeconds = SHORTEST_OUTAGE_SECONDS + (float) ageMillis / 1000;
        return sinceSeconds < pauseSeconds ? 0 : 1 / (1 + outageSeconds / sinceSeconds);
    }

    private static int ticks(long millis) {
        return (int) (millis / TICK_MILLIS);
    }
}
