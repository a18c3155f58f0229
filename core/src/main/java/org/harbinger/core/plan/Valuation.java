package org.harbinger.core.plan;

import org.harbinger.api.Range;
import org.harbinger.core.forecast.Forecaster;
import org.harbinger.core.ledger.Ledger;
import org.harbinger.core.search.EvidenceAge;
import org.harbinger.core.table.SensorTable;

/**
 * The wrong answers that reading a sensor now should prevent. Any thread.
 *
 * <p>Let m be the stakes placed on the sensor each second, and R the chance that the likelier answer about it is
 * wrong, which has grown from nothing over the reading's age a. Reading at that age again and again is cheapest when
 * m (a R - the integral of R) equals the price, and that is m a R / 2 for a risk that grows steadily. A query that is
 * waiting adds its own stake times R.
 */
final class Valuation {
    /** The age at which a sensor with no evidence is valued, or one whose evidence a clock has put in the future. */
    private static final long UNKNOWN_AGE_MILLIS = 3_600_000;

    private static final long CLOCK_SLACK_MILLIS = 1000;

    /** Of the errors to come, this part is left to prevent: some later query would have had the sensor read anyway. */
    private static final float LATER = 0.7f;

    /** Whatever silenced a sensor may have moved it too, and forecasts are seldom tested on that. */
    private static final float SILENT_RISK = 0.05f;

    /** Once this many answers have rested on a reading, no one query gains enough to wait for the next. */
    private static final float PATIENT_STAKES = 8;

    private static final float SURE_RISK = 0.01f;
    private static final float STORM_PRICE = 3;

    private final SensorTable table;
    private final Forecaster forecaster;
    private final EvidenceAge evidence;
    private final Demand demand;
    private final Silences silences;
    private final Renewals renewals;
    private final Prices prices;
    /** The wall clock less shard time, as of a recent reading. */
    private volatile long tickOffsetMillis = EvidenceAge.UNKNOWN_MILLIS;

    Valuation(
            SensorTable table,
            Forecaster forecaster,
            EvidenceAge evidence,
            Demand demand,
            Silences silences,
            Renewals renewals,
            Prices prices) {
        this.evidence = evidence;
        this.renewals = renewals;
        this.table = table;
        this.forecaster = forecaster;
        this.demand = demand;
        this.silences = silences;
        this.prices = prices;
    }

    /** Takes the relation of the wall clock to shard time from a sensor that has just been read. */
    void tieClocks(int slot) {
        if (table.sentTickMillis(slot) > 0) {
            tickOffsetMillis = table.takenAtMillis(slot) - table.sentTickMillis(slot);
        }
    }

    /** As {@link EvidenceAge#ageMillis}. Shard time shows the age that a wall clock hides by stepping back. */
    long evidenceMillis(int slot, long nowMillis) {
        long ageMillis = evidence.ageMillis(slot, nowMillis);
        long sentTickMillis = table.sentTickMillis(slot);
        boolean timed = sentTickMillis > 0 && forecaster.lastReadMillis(slot) <= table.takenAtMillis(slot);
        return timed ? Math.max(ageMillis, nowMillis - tickOffsetMillis - sentTickMillis) : ageMillis;
    }

    /** The age at which a sensor is valued. */
    long ageMillis(int slot, long nowMillis) {
        long ageMillis = evidenceMillis(slot, nowMillis);
        return ageMillis == EvidenceAge.UNKNOWN_MILLIS ? UNKNOWN_AGE_MILLIS : ageMillis;
    }

    /** Whether a read now could bring news, as far as this replica can tell. */
    boolean isReadable(int slot, long nowMillis) {
        long ageMillis = ageMillis(slot, nowMillis);
        return silences.chanceOfNews(slot, ageMillis, nowMillis) > 0
                && !table.has(slot, SensorTable.PAUSED)
                && !isSpent(slot, ageMillis);
    }

    /**
     * What it is worth to replace a listed sensor's evidence because it is old, or to settle whether a sensor has
     * fallen silent. Once it has, only the answers at stake buy further tries.
     */
    float renewal(int slot, long nowMillis) {
        int misses = table.misses(slot);
        if (misses >= Silences.CONFIRMED_MISSES) {
            return 0;
        }
        return prices.price() * (misses > 0 ? Renewals.MOST_PRICES : renewals.prices(evidenceMillis(slot, nowMillis)));
    }

    /** A forecast, corrected by how such forecasts have lately turned out. It stays on the same side of one half. */
    float realChance(int slot, float probability, long nowMillis) {
        boolean claimed = probability > 0.5f;
        float risk = prices.trust(claimed).realRisk(Stakes.risk(probability), ageMillis(slot, nowMillis));
        return claimed ? Math.max(Math.nextUp(0.5f), 1 - risk) : risk;
    }

    /** Tests the forecasts that were in demand against a reading that they have not yet learnt. */
    void test(int slot, double value, long nowMillis) {
        long ageMillis = ageMillis(slot, nowMillis);
        double atStake = (double) demand.perSecond(slot) * ageMillis;
        for (int entry = 0; entry < Demand.RANGES && !Silences.isLasting(table, slot); entry++) {
            float share = demand.share(slot, entry);
            Range range = demand.range(slot, entry);
            float p = share > 0 ? probability(slot, range, nowMillis) : Float.NaN;
            if (!Float.isNaN(p)) {
                boolean claimed = p > 0.5f;
                boolean failed = claimed != range.contains(value);
                prices.trust(claimed).test(Stakes.risk(p), ageMillis, failed, atStake * share);
                // A storm's surprises are the forecaster's to follow, district by district.
                if (!forecaster.inStorm(slot)) {
                    prices.testForLumps(claimed, Stakes.risk(p), ageMillis, failed);
                }
            }
        }
    }

    /** Whether some answers rest on a forecast so sure that only an audit would test it. */
    boolean isTakenOnTrust(int slot, long nowMillis) {
        for (int entry = 0; entry < Demand.RANGES; entry++) {
            if (demand.share(slot, entry) > 0
                    && Stakes.risk(probability(slot, demand.range(slot, entry), nowMillis)) > SURE_RISK) {
                return false;
            }
        }
        return demand.perSecond(slot) > 0;
    }

    /** For a waiting query, to which the sensor's present risk is worth {@code atStake}. */
    float whileWaiting(int slot, float atStake, long nowMillis) {
        long ageMillis = ageMillis(slot, nowMillis);
        float news = silences.chanceOfNews(slot, ageMillis, nowMillis);
        if (news == 0 || table.has(slot, SensorTable.PAUSED) || isSpent(slot, ageMillis)) {
            return 0;
        }
        float perSecond = demand.covers(slot) ? demand.perSecond(slot, prices) : 0;
        float later = perSecond == 0 ? 0 : LATER * perSecond * riskSeconds(slot, ageMillis, nowMillis);
        return discount(slot, news * (atStake + later));
    }

    /**
     * Saves asking the leader in vain. The last reading ties shard time to ours, and shard time never runs ahead, so
     * a sensor that could be read is never passed over.
     */
    private boolean isSpent(int slot, long ageMillis) {
        long sentTickMillis = table.sentTickMillis(slot);
        return sentTickMillis > 0
                && !Ledger.allows(table.fullAtMillis(slot), sentTickMillis + ageMillis + CLOCK_SLACK_MILLIS);
    }

    /**
     * With no query waiting. Queries that wait can have their reads when they come, so only the others' losses urge
     * one now; but they share what it costs, so the urge falls faster than the others' part of the demand.
     *
     * <p>A sensor on which very many answers rest is read however sure its forecast is. One unseen change there would
     * spoil an hour, and there are few such sensors.
     */
    float ahead(int slot, long ageMillis, long nowMillis) {
        float all = demand.perSecond(slot, prices);
        float news = all > 0 ? silences.chanceOfNews(slot, ageMillis, nowMillis) : 0;
        if (news == 0) {
            return 0;
        }
        float stakes = demand.perSecond(slot) * ageMillis / 1000;
        float patience = 1 / (1 + square(stakes / PATIENT_STAKES));
        float hasty = all - patience * demand.patientPerSecond(slot, prices);
        float value = hasty <= 0 ? 0 : hasty * (float) Math.sqrt(hasty / all) * riskSeconds(slot, ageMillis, nowMillis);
        float exposure = Silences.isLasting(table, slot) ? 0 : stakes / prices.mostStakesPerReading();
        return discount(slot, news * Math.max(value, prices.price() * square(exposure)));
    }

    private static float square(float x) {
        return x * x;
    }

    /**
     * A storm makes every sensor look worth a read at once, so its district pays more until sentinels have measured
     * the shift. In time its errors count extra: they fall mostly one way, and on one district's people.
     */
    private float discount(int slot, float value) {
        float surprise = forecaster.surprise(slot);
        return surprise == 0 && forecaster.inStorm(slot)
                ? prices.stormWeight() * value
                : value / (1 + STORM_PRICE * surprise);
    }

    private float riskSeconds(int slot, long ageMillis, long nowMillis) {
        // Putting off a silent sensor delays the news by the time between tries, however old its reading is.
        float seconds = (float) ageMillis / 1000;
        float leastRisk = 0;
        if (Silences.isLasting(table, slot)) {
            leastRisk = SILENT_RISK;
            seconds = Math.min(seconds, silences.secondsSinceContact(slot, nowMillis));
        }
        float topShare = demand.topShare(slot);
        float sum = 0;
        for (int entry = 0; entry < Demand.RANGES; entry++) {
            float share = demand.share(slot, entry);
            if (share > 0) {
                Range range = demand.range(slot, entry);
                float p = probability(slot, range, nowMillis);
                float risk = prices.trust(p > 0.5f).urgentRisk(Stakes.risk(p), ageMillis);
                sum += share * prices.cost(p > 0.5f, topShare) * Math.max(risk, leastRisk);
            }
        }
        return sum * seconds / 2;
    }

    /** Asks for it as a batch of one, since only batches are served from the forecaster's cache. */
    private float probability(int slot, Range range, long nowMillis) {
        float[] probability = new float[1];
        forecaster.probabilities(new int[] {slot}, 0, 1, range, nowMillis, probability);
        return probability[0];
    }
}
