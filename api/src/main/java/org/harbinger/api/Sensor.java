package org.harbinger.api;

import org.jspecify.annotations.Nullable;

/**
 * A sensor as its operator registers it.
 *
 * @param name for people; empty if it has none
 * @param capacity the most that a count can reach; 0 if unknown
 * @param readsPerHour its budget: the most contacts in any hour
 * @param paused whether it is left alone; it stays in answers, by forecast
 */
public record Sensor(
        String id,
        String kind,
        String gateway,
        double lat,
        double lon,
        String name,
        int capacity,
        int readsPerHour,
        boolean paused)
        implements SensorWrite {
    public static final int MAX_READS_PER_HOUR = 30;

    public Sensor {
        Names.requireId("id", id);
        Names.requireId("kind", kind);
        Names.requireId("gateway", gateway);
        Area.requirePlace(lat, lon);
        Names.requireText("name", name);
        Refusal.require(capacity >= 0, "capacity", "must not be negative");
        Refusal.require(
                readsPerHour >= 1 && readsPerHour <= MAX_READS_PER_HOUR, "reads_per_hour", "must be from 1 to 30");
    }

    public static Sensor of(String id, String kind, String gateway, double lat, double lon) {
        return new Sensor(id, kind, gateway, lat, lon, "", 0, MAX_READS_PER_HOUR, false);
    }

    @Override
    public Sensor over(@Nullable Sensor registered) {
        return this;
    }
}
