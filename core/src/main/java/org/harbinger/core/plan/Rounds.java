package org.harbinger.core.plan;

import java.util.Arrays;
import java.util.random.RandomGenerator;
import org.harbinger.api.Purpose;
import org.harbinger.core.forecast.Forecaster;
import org.harbinger.core.ledger.Reads;
import org.harbinger.core.table.SensorTable;

/**
 * The leader's rounds of its sensors, for the reads that no query is waiting for: ahead of demand, at random as
 * audits, and to learn. A round takes four seconds, and looks closely only at the sensors that are due, which are
 * those nearest to being worth a read. Writer thread only.
 */
final class Rounds {
    private static final long ROUND_MILLIS = 4_000;

    /**
     * A prime above any shard's size, so a round meets each slot once, in a scattered order. Neighbouring slots share a
     * gateway, and consecutive ones would use only its capacity, and always come first to a short supply of reads.
     */
    private static final long STRIDE = 2_654_435_761L;

    private static final int MOST_ROUNDS_SKIPPED = 12;
    private static final int STORM_ROUNDS_SKIPPED = 4;
    /** Bounds one turn's work when many sensors fall due together. */
    private static final int MOST_LOOKS_PER_TURN = 600;

    private static final double AUDIT_SECONDS = 72 * 3600;
    /**
     * Sure sensors that were read together would otherwise all go unread together, and no upset could show. This is the
     * mean time between their audits where errors are lumpiest.
     */
    private static final double SURE_AUDIT_SECONDS = 2 * 3600;

    private static final long SURE_AUDIT_AGE_MILLIS = 300_000;
    /** A reading older than this is replaced within the hour or so, whatever the forecast and the demand. */
    private static final long OLDEST_MILLIS = 12 * 3_600_000L;

    private static final double RENEW_SECONDS = 3600;
    private static final double FIRST_READ_SECONDS = 900;
    /** Long-silent sensors that nobody asks about are tried this often. */
    private static final double SILENT_SECONDS = 4 * 3600;

    private final SensorTable table;
    private final Forecaster forecaster;
    private final Valuation valuation;
    private final Renewals renewals;
    private final ReadAdmission admission;
    private final Prices prices;
    private final RandomGenerator random;
    private final int[] sentinels = new int[32];
    /** How many rounds each sensor sits out. */
    private byte[] skips = new byte[0];

    private int cursor;
    private double owedSlots;
    private long lastTurnMillis;

    Rounds(
            SensorTable table,
            Forecaster forecaster,
            Valuation valuation,
            Renewals renewals,
            ReadAdmission admission,
            Prices prices,
            RandomGenerator random) {
        this.table = table;
        this.forecaster = forecaster;
        this.valuation = valuation;
        this.renewals = renewals;
        this.admission = admission;
        this.prices = prices;
        this.random = random;
    }

    /** Spreads the first looks over a few rounds, so that a new leader starts with no burst. */
    void begin(long nowMillis) {
        skips = new byte[0];
        lastTurnMillis = nowMillis;
    }

    /** Has the next round look at a sensor. */
    void hasten(int slot) {
        if (slot < skips.length) {
            skips[slot] = 0;
        }
    }

    void turn(long nowMillis, Reads reads) {
        for (int i = forecaster.sentinels(nowMillis, sentinels) - 1; i >= 0; i--) {
            admission.request(sentinels[i], 0, Purpose.SENTINEL, nowMillis, reads);
        }
        int slots = table.slots();
        if (skips.length < slots) {
            int known = skips.length;
            skips = Arrays.copyOf(skips, slots + slots / 16);
            for (int slot = known; slot < skips.length; slot++) {
                skips[slot] = (byte) random.nextInt(MOST_ROUNDS_SKIPPED / 2);
            }
        }
        long millis = Math.clamp(nowMillis - lastTurnMillis, 0, ROUND_MILLIS);
        lastTurnMillis = nowMillis;
        owedSlots = Math.min(slots, owedSlots + (double) slots * millis / ROUND_MILLIS);
        for (int looks = 0; owedSlots >= 1 && looks < MOST_LOOKS_PER_TURN; owedSlots--) {
            cursor = (int) ((cursor + STRIDE) % slots);
            if (skips[cursor]-- <= 0) {
                skips[cursor] = (byte) look(cursor, nowMillis, reads);
                looks++;
            }
        }
    }

    /** Returns how many rounds the sensor can sit out. */
    private int look(int slot, long nowMillis, Reads reads) {
        if (!table.isLive(slot) || table.has(slot, SensorTable.PAUSED)) {
            return MOST_ROUNDS_SKIPPED;
        }
        boolean stormy = forecaster.inStorm(slot);
        if (stormy) {
            prices.noteStorm();
        }
        long ageMillis = valuation.ageMillis(slot, nowMillis);
        float value = valuation.ahead(slot, ageMillis, nowMillis);
        double ripeness = value / prices.price();
        boolean listed = renewals.isListed(slot);
        float renewal = listed || table.misses(slot) > 0 ? valuation.renewal(slot, nowMillis) : 0;
        if (ripeness >= 1 || renewal > 0) {
            Purpose purpose = ripeness >= 1 ? Purpose.AHEAD : Purpose.RENEW;
            return admission.request(slot, value + renewal, purpose, nowMillis, reads) == null ? 5 : 1;
        }
        // Value seldom grows faster than the cube of the age.
        double ripeInMillis = ageMillis * (1 / Math.cbrt(ripeness + 1e-9) - 1);
        if (listed && ageMillis < renewals.dueMillis()) {
            ripeInMillis = Math.min(ripeInMillis, (double) (renewals.dueMillis() - ageMillis));
        }
        int skipped = (int) Math.min(stormy ? STORM_ROUNDS_SKIPPED : MOST_ROUNDS_SKIPPED, ripeInMillis / ROUND_MILLIS);
        double luckSeconds = (double) ((skipped + 1) * ROUND_MILLIS) / 1000 / (1 - random.nextDouble());
        if (table.misses(slot) == 0 && isAudited(slot, luckSeconds, ageMillis, nowMillis)) {
            admission.request(slot, 0, Purpose.AUDIT, nowMillis, reads);
        } else if (luckSeconds > FIRST_READ_SECONDS && luckSeconds > learnSeconds(slot, ageMillis)) {
            admission.request(slot, 0, Purpose.LEARN, nowMillis, reads);
        }
        return skipped;
    }

    private boolean isAudited(int slot, double luckSeconds, long ageMillis, long nowMillis) {
        return luckSeconds > AUDIT_SECONDS
                || (luckSeconds * prices.lumpiness() > SURE_AUDIT_SECONDS
                        && ageMillis > SURE_AUDIT_AGE_MILLIS
                        && valuation.isTakenOnTrust(slot, nowMillis));
    }

    /** The mean time until a sensor is read for its model's sake. */
    private double learnSeconds(int slot, long ageMillis) {
        if (Silences.isLasting(table, slot)) {
            return SILENT_SECONDS;
        }
        if (forecaster.lastReadMillis(slot) == Long.MIN_VALUE) {
            return FIRST_READ_SECONDS;
        }
        return ageMillis > OLDEST_MILLIS ? RENEW_SECONDS : Double.POSITIVE_INFINITY;
    }
}
