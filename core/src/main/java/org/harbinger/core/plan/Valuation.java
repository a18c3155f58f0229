package org.harbinger.core.plan;

import org.harbinger.api.Range;
import org.harbinger.core.forecast.Forecaster;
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
    /** No forecast is trusted further than this risk for each second of age, so that none stays sure and wrong. */
    private static final float DOUBT_PER_SECOND = (float) K.d("doubt", 0.0005) / 3600;
    /** The age at which a sensor with no evidence is valued. */
    private static final long UNKNOWN_AGE_MILLIS = 3_600_000;

    private static final double STORM_PRICE = K.d("storm", 2);

    private final SensorTable table;
    private final Forecaster forecaster;
    private final Demand demand;
    private final Silences silences;
    private final Prices prices;

    Valuation(SensorTable table, Forecaster forecaster, Demand demand, Silences silences, Prices prices) {
        this.table = table;
        this.forecaster = forecaster;
        this.demand = demand;
        this.silences = silences;
        this.prices = prices;
    }

    long ageMillis(int slot, long nowMillis) {
        long lastMillis = forecaster.lastReadMillis(slot);
        return lastMillis == Long.MIN_VALUE ? UNKNOWN_AGE_MILLIS : Math.max(0, nowMillis - lastMillis);
    }

    /** For a waiting query, to which the sensor's present risk is worth {@code atStake}. */
    float whileWaiting(int slot, float atStake, long nowMillis) {
        long ageMillis = ageMillis(slot, nowMillis);
        float news = silences.chanceOfNews(slot, ageMillis, nowMillis);
        if (news == 0 || table.has(slot, SensorTable.PAUSED)) {
            return 0;
        }
        float perSecond = demand.covers(slot) ? demand.perSecond(slot, prices.quietBoost()) : 0;
        return discount(
                slot, news * (atStake + (perSecond == 0 ? 0 : perSecond * riskSeconds(slot, ageMillis, nowMillis))));
    }

    /**
     * With no query waiting. Queries that wait can have their reads when they come, so only the others' losses urge
     * one now; but they share what it costs, which makes the urge go with the square of the others' part.
     */
    float ahead(int slot, long ageMillis, long nowMillis) {
        float all = demand.perSecond(slot, prices.quietBoost());
        float hasty = all - demand.patientPerSecond(slot, prices.quietBoost());
        float news = hasty > 0 ? silences.chanceOfNews(slot, ageMillis, nowMillis) : 0;
        return news == 0 ? 0 : discount(slot, news * hasty * hasty / all * riskSeconds(slot, ageMillis, nowMillis));
    }

    /** A storm makes every sensor look worth a read at once, so its district pays more until the shift is known. */
    private float discount(int slot, float value) {
        return (float) (value / (1 + STORM_PRICE * forecaster.surprise(slot)));
    }

    private float riskSeconds(int slot, long ageMillis, long nowMillis) {
        float ageSeconds = (float) ageMillis / 1000;
        int[] slots = {slot};
        float[] probability = new float[1];
        float risk = DOUBT_PER_SECOND * ageSeconds;
        for (int entry = 0; entry < Demand.RANGES; entry++) {
            float share = demand.share(slot, entry);
            if (share > 0) {
                Range range = demand.range(slot, entry);
                forecaster.probabilities(slots, 0, 1, range, nowMillis, probability);
                risk += share * Stakes.risk(probability[0]);
            }
        }
        return risk * ageSeconds / 2;
    }
}
