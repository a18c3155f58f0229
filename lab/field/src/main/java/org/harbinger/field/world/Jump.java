package org.harbinger.field.world;

/**
 * One sensor's stay beyond every asked edge.
 *
 * @param calm what its trace read as it left
 * @param level where it lands
 * @param sway the most that it strays from there. It still follows its trace a little, as a live instrument would.
 */
public record Jump(int sensor, long atMillis, long endMillis, double calm, double level, double sway) {
    public boolean isActive(long timeMillis) {
        return timeMillis >= atMillis && timeMillis < endMillis;
    }

    public Jump delayed(long millis) {
        return new Jump(sensor, atMillis + millis, endMillis + millis, calm, level, sway);
    }

    /** What the sensor reads while its trace is at {@code traced}. */
    double disturb(double traced) {
        double drift = traced - calm;
        return drift == 0 ? level : level + sway * drift / (sway + Math.abs(drift));
    }
}
