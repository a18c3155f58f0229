package org.harbinger.api;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A sensor as its operator registers it.
 *
 * @param gateway empty if it has none, and so is never contacted
 * @param name for people; empty if it has none
 * @param capacity the most that a count can reach; 0 if unknown
 * @param readsPerHour its budget: the most contacts in any hour. With 0, all that is known of it is what is pushed.
 * @param paused whether it is left alone; it stays in answers, by forecast
 * @param outOfService whether it is left alone and matches nothing
 * @param reports whether a release up to 0.4.0 was allowed to arm it. It can no longer be turned on, and is off from cluster version 10.
 * @param attributes short texts that searches can return and filter by, within the limits of {@link Attributes}
 * @param device names the battery that it shares with other sensors, whose budgets may add up to 30 at most; empty if it shares none
 * @param heartbeatSeconds if above 0, it pushes every change of its value, and its value at least this often
 * @param readsPerDay the most contacts in any 24 hours; 0 if only the hourly budget holds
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
        boolean paused,
        boolean outOfService,
        boolean reports,
        Map<String, String> attributes,
        String device,
        int heartbeatSeconds,
        Reach reach,
        int readsPerDay)
        implements SensorWrite {
    public static final int MAX_READS_PER_HOUR = 30;
    public static final int MAX_READS_PER_DAY = 24 * MAX_READS_PER_HOUR;
    public static final int LEAST_HEARTBEAT_SECONDS = 10;
    public static final int MAX_HEARTBEAT_SECONDS = 86_400;

    public Sensor {
        Names.requireId("id", id);
        Names.requireId("kind", kind);
        Refusal.require(!gateway.isEmpty() || readsPerHour == 0, "gateway", "is required, unless reads_per_hour is 0");
        if (!gateway.isEmpty()) {
            Names.requireId("gateway", gateway);
        }
        Area.requirePlace(lat, lon);
        Names.requireText("name", name);
        Refusal.require(capacity >= 0, "capacity", "must not be negative");
        Refusal.require(
                readsPerHour >= 0 && readsPerHour <= MAX_READS_PER_HOUR, "reads_per_hour", "must be from 0 to 30");
        attributes = attributes == null ? Attributes.NONE : Attributes.of(attributes); // Older backups have none.
        device = device == null ? "" : device;
        if (!device.isEmpty()) {
            Names.requireId("device", device);
            // An arm that cannot be cancelled would go on spending a share that has been given to another sensor.
            Refusal.require(!reports, "reports", "must be off for a sensor with a device");
        }
        Refusal.require(
                heartbeatSeconds == 0
                        || (heartbeatSeconds >= LEAST_HEARTBEAT_SECONDS && heartbeatSeconds <= MAX_HEARTBEAT_SECONDS),
                "heartbeat_s",
                "must be from 10 to 86400, or 0 for none");
        Refusal.require(
                heartbeatSeconds == 0 || !gateway.isEmpty(),
                "heartbeat_s",
                "needs a gateway, since silence counts only while the sensor's source is known to be up");
        reach = reach == null ? Reach.ALWAYS : reach;
        Refusal.require(
                readsPerDay >= 0 && readsPerDay <= MAX_READS_PER_DAY,
                "reads_per_day",
                "must be from 1 to 720, or 0 for no daily limit");
    }

    /** A sensor that always listens, and has no heartbeat and no daily limit. */
    public Sensor(
            String id,
            String kind,
            String gateway,
            double lat,
            double lon,
            String name,
            int capacity,
            int readsPerHour,
            boolean paused,
            boolean outOfService,
            boolean reports,
            Map<String, String> attributes,
            String device) {
        this(
                id,
                kind,
                gateway,
                lat,
                lon,
                name,
                capacity,
                readsPerHour,
                paused,
                outOfService,
                reports,
                attributes,
                device,
                0,
                Reach.ALWAYS,
                0);
    }

    /** A sensor that has its battery to itself. */
    public Sensor(
            String id,
            String kind,
            String gateway,
            double lat,
            double lon,
            String name,
            int capacity,
            int readsPerHour,
            boolean paused,
            boolean outOfService,
            boolean reports,
            Map<String, String> attributes) {
        this(id, kind, gateway, lat, lon, name, capacity, readsPerHour, paused, outOfService, reports, attributes, "");
    }

    /** A sensor that is in service. */
    public Sensor(
            String id,
            String kind,
            String gateway,
            double lat,
            double lon,
            String name,
            int capacity,
            int readsPerHour,
            boolean paused) {
        this(id, kind, gateway, lat, lon, name, capacity, readsPerHour, paused, false, false, Attributes.NONE);
    }

    public static Sensor of(String id, String kind, String gateway, double lat, double lon) {
        return new Sensor(id, kind, gateway, lat, lon, "", 0, MAX_READS_PER_HOUR, false);
    }

    public Sensor withReports(boolean canReport) {
        return new Sensor(
                id,
                kind,
                gateway,
                lat,
                lon,
                name,
                capacity,
                readsPerHour,
                paused,
                outOfService,
                canReport,
                attributes,
                device,
                heartbeatSeconds,
                reach,
                readsPerDay);
    }

    public Sensor withAttributes(Map<String, String> texts) {
        return new Sensor(
                id,
                kind,
                gateway,
                lat,
                lon,
                name,
                capacity,
                readsPerHour,
                paused,
                outOfService,
                reports,
                texts,
                device,
                heartbeatSeconds,
                reach,
                readsPerDay);
    }

    /** Makes it one of a device's sensors, with {@code share} of that device's 30 reads an hour. */
    public Sensor withDevice(String sharedDevice, int share) {
        return new Sensor(
                id,
                kind,
                gateway,
                lat,
                lon,
                name,
                capacity,
                share,
                paused,
                outOfService,
                reports,
                attributes,
                sharedDevice,
                heartbeatSeconds,
                reach,
                readsPerDay);
    }

    public Sensor withHeartbeatSeconds(int seconds) {
        return with(seconds, reach, readsPerDay);
    }

    public Sensor withReach(Reach when) {
        return with(heartbeatSeconds, when, readsPerDay);
    }

    public Sensor withReadsPerDay(int reads) {
        return with(heartbeatSeconds, reach, reads);
    }

    private Sensor with(int heartbeat, Reach when, int dailyReads) {
        return new Sensor(
                id,
                kind,
                gateway,
                lat,
                lon,
                name,
                capacity,
                readsPerHour,
                paused,
                outOfService,
                reports,
                attributes,
                device,
                heartbeat,
                when,
                dailyReads);
    }

    @Override
    public Sensor over(@Nullable Sensor registered) {
        return this;
    }
}
