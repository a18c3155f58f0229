package org.harbinger.core.plan;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import org.harbinger.core.search.EvidenceAge;
import org.harbinger.core.table.SensorTable;

/**
 * When each sensor was last contacted, and the chance that it would answer now. One thread writes; any may read.
 *
 * <p>One silence is most likely a lost packet, and is worth a quick retry. Several in a row mean an outage, and the
 * longer that has lasted, the less likely it is to have ended since the last try.
 */
final class Silences {
    /** Longer than a reading stays verified. A sensor that seemed silent rests too, as its reply may only be late. */
    private static final long REST_MILLIS = 6_000;

    /** A sensor is tried this often whatever its worth, which puts it on the operator's list of silent ones. */
    static final int CONFIRMED_MISSES = 3;

    private static final int LASTING_MISSES = 2;
    private static final float SHORTEST_OUTAGE_SECONDS = 600;
    private static final double LONGEST_PAUSE_SECONDS = 900;
    private static final int OUTAGE_MISSES = 4;
    private static final double RETURN_MEMORY_CONTACTS = 200;
    private static final double LEAST_HOPE = 0.1;
    private static final double MOST_HOPE = 30;
    private static final double WAVE_MEMORY_SECONDS = 120;
    private static final long TICK_MILLIS = 250;
    private static final double LOSS_MEMORY_CONTACTS = 2000;

    private final SensorTable table;
    /** In ticks, which wrap: only differences count. 0 if no contact is known. */
    private volatile int[] lastContact = new int[0];

    private double loss;
    private double returns;
    private double expectedReturns;
    /** Outages that have lately ended, over those that were expected to. They often share a cause, and so an end. */
    private volatile float hope = 1;

    private double recentReturns;
    private double recentExpectedReturns;

    Silences(SensorTable table) {
        this.table = table;
    }

    static boolean isLasting(SensorTable table, int slot) {
        return EvidenceAge.isSilent(table, slot);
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

    /** The share of contacts with working sensors that go unanswered. Writer thread only. */
    double loss() {
        return loss;
    }

    /** Call it before the table counts a miss. */
    void noteContact(int slot, boolean answered, long ageMillis, long nowMillis) {
        if (table.misses(slot) == 0) {
            loss += ((answered ? 0 : 1) - loss) / LOSS_MEMORY_CONTACTS;
        } else if (table.misses(slot) >= OUTAGE_MISSES) {
            float expected = chanceOfReturn(slot, ageMillis, nowMillis);
            returns += (answered ? 1 : 0) - returns / RETURN_MEMORY_CONTACTS;
            expectedReturns += expected - expectedReturns / RETURN_MEMORY_CONTACTS;
            recentReturns += answered ? 1 : 0;
            recentExpectedReturns += expected;
        }
        rest(slot, nowMillis);
    }

    /** Starts the sensor's rest, from a moment at which it may have been contacted. */
    void rest(int slot, long contactMillis) {
        lastContact[slot] = ticks(contactMillis);
    }

    /** When several outages end within a minute or two, every silent sensor is soon tried. Writer thread only. */
    void update(double seconds) {
        double usual = (returns + 0.2) / (expectedReturns + 0.2);
        double wave = (recentReturns - 1) / (2 * recentExpectedReturns + 0.2);
        hope = (float) Math.clamp(Math.max(usual, wave), LEAST_HOPE, MOST_HOPE);
        double kept = StrictMath.exp(-seconds / WAVE_MEMORY_SECONDS);
        recentReturns *= kept;
        recentExpectedReturns *= kept;
    }

    float secondsSinceContact(int slot, long nowMillis) {
        int[] contacts = lastContact;
        if (slot >= contacts.length || contacts[slot] == 0) {
            return Float.POSITIVE_INFINITY;
        }
        long millis = (ticks(nowMillis) - contacts[slot]) * TICK_MILLIS;
        // A contact in the future was dated by a clock that has stepped back since, so its age is unknown.
        return millis < -REST_MILLIS ? Float.POSITIVE_INFINITY : (float) Math.max(0, millis) / 1000;
    }

    /** The chance that a read now brings news: 0 while the sensor rests or is being left alone. */
    float chanceOfNews(int slot, long ageMillis, long nowMillis) {
        int misses = table.misses(slot);
        float sinceSeconds = secondsSinceContact(slot, nowMillis);
        if (Math.min((float) ageMillis, sinceSeconds * 1000) < REST_MILLIS) {
            return 0;
        }
        if (misses < LASTING_MISSES) {
            return misses == 0 ? 1 : 0.7f;
        }
        // Sensors that fell silent together must not be tried together, or nothing would be heard in between.
        double spread = 0.5 + (HashCommon.mix(slot + misses) & 0xFF) / 256.0;
        double longestSeconds = spread * LONGEST_PAUSE_SECONDS / Math.clamp(hope, 1, 10);
        double pauseSeconds = Math.min(longestSeconds, 15 << (2 * Math.min(misses - LASTING_MISSES, 4)));
        float chance = chanceOfReturn(slot, ageMillis, nowMillis) * (misses >= OUTAGE_MISSES ? hope : 1);
        return sinceSeconds < pauseSeconds ? 0 : Math.min(1, chance);
    }

    private float chanceOfReturn(int slot, long ageMillis, long nowMillis) {
        int misses = table.misses(slot);
        // A sensor that was never read has only its misses to show how long it has been out.
        float outageSeconds = SHORTEST_OUTAGE_SECONDS + Math.max((float) ageMillis / 1000, misses * misses * 30f);
        return 1 / (1 + outageSeconds / secondsSinceContact(slot, nowMillis));
    }

    private static int ticks(long millis) {
        return (int) (millis / TICK_MILLIS);
    }
}
