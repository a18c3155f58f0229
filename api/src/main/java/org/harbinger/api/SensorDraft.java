package org.harbinger.api;

import static java.util.Objects.requireNonNullElse;

import org.jspecify.annotations.Nullable;

/**
 * A sensor whose null fields keep their registered values, or take those of {@link Sensor#of} if it is new. The cluster
 * fills them in as it writes, so a draft cannot undo a pause or a lowered budget that it does not mention.
 */
public record SensorDraft(
        String id,
        String kind,
        String gateway,
        double lat,
        double lon,
        @Nullable String name,
        @Nullable Integer capacity,
        @Nullable Integer readsPerHour,
        @Nullable Boolean paused,
        @Nullable Boolean outOfService,
        @Nullable Boolean reports)
        implements SensorWrite {

    /** A draft that says nothing of service or reports. */
    public SensorDraft(
            String id,
            String kind,
            String gateway,
            double lat,
            double lon,
            @Nullable String name,
            @Nullable Integer capacity,
            @Nullable Integer readsPerHour,
            @Nullable Boolean paused) {
        this(id, kind, gateway, lat, lon, name, capacity, readsPerHour, paused, null, null);
    }

    /** Returns this draft, or throws a {@link Refusal} that names a field which no sensor may have. */
    public SensorDraft checked() {
        var _ = over(null); // A sensor checks its own fields.
        return this;
    }

    @Override
    public Sensor over(@Nullable Sensor registered) {
        Sensor base = registered != null ? registered : Sensor.of(id, kind, gateway, lat, lon);
        return new Sensor(
                id,
                kind,
                gateway,
                lat,
                lon,
                requireNonNullElse(name, base.name()),
                requireNonNullElse(capacity, base.capacity()),
                requireNonNullElse(readsPerHour, base.readsPerHour()),
                requireNonNullElse(paused, base.paused()),
                requireNonNullElse(outOfService, base.outOfService()),
                requireNonNullElse(reports, base.reports()));
    }
}
