package org.harbinger.lab.baseline;

import org.harbinger.api.Sensor;
import org.harbinger.core.ledger.Ledger;

/**
 * The product's planner without a forecast. It reads when w d age + m d age^2 / 2 passes a price, where d is the sensor's
 * past rate of crossing the asked edge, m its demand and w its share of a waiting query. It reads ahead only for queries
 * that will not wait, uses the product's ledger, and retries a lost read at once.
 */
final class DemandCacheRule extends Rule {
    /** Counting the waiting query's share four times over saves this baseline up to a tenth of its contacts. */
    private static final float WAITING_WEIGHT = 4;

    private final Past past;
    private final float price;
    private final RecentRates waiting;
    private final RecentRates notWaiting;
    private final long[] fullAtMillis;

    DemandCacheRule(Reader reader, Past past, double price) {
        super(reader);
        this.past = past;
        this.price = (float) price;
        this.waiting = new RecentRates(reader.world());
        this.notWaiting = new RecentRates(reader.world());
        this.fullAtMillis = new long[reader.sensors()];
        Sweep.start(reader.world(), this::readAheadIfWorthIt);
    }

    @Override
    void noteDemand(Need need) {
        (need.waits() ? waiting : notWaiting)
                .add(need, past.crossingsPerSecond(need.query().range()));
    }

    @Override
    void readFor(Need need) {
        if (!need.waits()) {
            return;
        }
        float[] crossings = past.crossingsPerSecond(need.query().range());
        float share = WAITING_WEIGHT * need.share();
        long nowMillis = nowMillis();
        for (int i = 0; i < need.sensors().size(); i++) {
            int sensor = need.sensors().getInt(i);
            float age = ageSeconds(sensor, nowMillis);
            float demand = waiting.perSecond(sensor) + notWaiting.perSecond(sensor);
            if (share * crossings[sensor] * age + demand * age * age / 2 >= price) {
                read(sensor);
            }
        }
    }

    @Override
    void onOutcome(int sensor, double value) {
        fullAtMillis[sensor] = Ledger.afterContact(fullAtMillis[sensor], nowMillis(), Sensor.MAX_READS_PER_HOUR);
        if (Double.isNaN(value) && !reader.isSilent(sensor)) {
            read(sensor);
        }
    }

    private void readAheadIfWorthIt(int sensor) {
        float age = ageSeconds(sensor, nowMillis());
        if (notWaiting.perSecond(sensor) * age * age / 2 >= price) {
            read(sensor);
        }
    }

    private void read(int sensor) {
        if (Ledger.allows(fullAtMillis[sensor], nowMillis())) {
            reader.readUnlessBackingOff(sensor);
        }
    }

    private float ageSeconds(int sensor, long nowMillis) {
        return (float) (nowMillis - reader.readAtMillis(sensor)) * 0.001f;
    }
}
