package org.harbinger.lab.baseline;

/** Keeps armed each sensor that can report and whose demand reaches a level, and leaves the rest to {@code demand-cache}. */
final class ReportRule extends DemandCacheRule {
    /** An arm may be lost in silence, so an armed sensor still ages, at this rate. The price then decides on checking it. */
    private static final float ARMED_AGEING = 0.1f;
    /** An arm is kept until demand falls to this part of the level, so that noise does not make it come and go. */
    private static final float KEPT_DOWN_TO = 0.1f;

    /** Above this price, silent sensors are retried less often too.  */
    private static final double PRICE_OF_A_RETRY = 0.1;

    private final float level;
    private final RecentRates demand;

    /** {@code level} is in queries a second, each counted by the sensor's share of it. At 0, every sensor is armed. */
    ReportRule(Reader reader, Past past, double price, double level) {
        super(reader, past, price);
        reader.stretchBackOff(Math.max(1, Math.sqrt(Math.sqrt(price / PRICE_OF_A_RETRY))));
        this.level = (float) level;
        this.demand = new RecentRates(reader.world());
        reader.armWhere(this::wantsArm);
        Sweep.start(reader.world(), this::armIfWanted);
    }

    @Override
    void noteDemand(Need need) {
        super.noteDemand(need);
        demand.add(need);
    }

    @Override
    void onOutcome(int sensor, double value) {
        armIfWanted(sensor);
        super.onOutcome(sensor, value);
    }

    @Override
    boolean keepsArmed(int sensor) {
        return demand.perSecond(sensor) >= KEPT_DOWN_TO * level;
    }

    @Override
    float ageSeconds(int sensor, long nowMillis) {
        return super.ageSeconds(sensor, nowMillis) * (reader.arms().isArmed(sensor) ? ARMED_AGEING : 1);
    }

    private void armIfWanted(int sensor) {
        if (!reader.arms().isArmed(sensor) && wantsArm(sensor)) {
            reader.readUnlessBackingOff(sensor);
        }
    }

    private boolean wantsArm(int sensor) {
        return demand.perSecond(sensor) >= level && reader.arms().canReport(sensor);
    }
}
