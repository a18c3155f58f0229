package org.harbinger.field.scenario;

import java.util.Map;

/** The sensors that send every change, those that sleep, and those with a daily limit. Each is drawn apart, so they may overlap. */
public record DeviceSpec(Changes changes, Sleepers sleepers, DailyLimits dailyLimits) {

    /**
     * Sensors that send each change, and their value when they have sent nothing for a heartbeat.
     *
     * @param shares for some kinds, the share of their sensors
     * @param outageMillis their source is dead for this long at the end of each {@code outagesEveryMillis}, and loses what they send
     */
    public record Changes(
            Map<String, Double> shares, long heartbeatMillis, long outagesEveryMillis, long outageMillis) {
        public static final Changes NONE = new Changes(Map.of(), 3_600_000, Long.MAX_VALUE, 0);
    }

    /** Sensors that can be reached for {@code awakeMillis} in each {@code everyMillis}. */
    public record Sleepers(double share, long everyMillis, long awakeMillis) {
        public static final Sleepers NONE = new Sleepers(0, 120_000, 10_000);
    }

    public record DailyLimits(double share, int readsPerDay) {
        public static final DailyLimits NONE = new DailyLimits(0, 0);
    }
}
