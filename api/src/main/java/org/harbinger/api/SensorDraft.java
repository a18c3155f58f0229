package org.harbinger.api;

import static java.util.Objects.requireNonNullElse;

import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A sensor whose null fields keep their registered values, or take those of {@link Sensor#of} if it is new. The cluster
 * fills them in as it writes, so a draft cannot undo a pause or a lowered budget that it does not mention.
 *
 * @param attributes replace all that it has
 * @param attributeChanges are laid over those; an empty value removes its key
 * @param sameSensor if true, the draft is refused where its id belongs to what seems to be another sensor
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
        @Nullable Boolean reports,
        @Nullable Map<String, String> attributes,
        @Nullable Map<String, String> attributeChanges,
        @Nullable Boolean sameSensor,
        @Nullable String device,
        @Nullable Integer heartbeatSeconds,
        @Nullable Reach reach,
        @Nullable Integer readsPerDay)
        implements SensorWrite {
    /** A sensor that is relocated usually stays in its neighbourhood. */
    private static final double FURTHEST_MOVE_METERS = 1_000;

    /** A draft that says nothing of a heartbeat, of sleep or of a daily limit. */
    public SensorDraft(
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
            @Nullable Boolean reports,
            @Nullable Map<String, String> attributes,
            @Nullable Map<String, String> attributeChanges,
            @Nullable Boolean sameSensor,
            @Nullable String device) {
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
                attributeChanges,
                sameSensor,
                device,
                null,
                null,
                null);
    }

    /** A draft that says nothing of a shared device either. */
    public SensorDraft(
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
            @Nullable Boolean reports,
            @Nullable Map<String, String> attributes,
            @Nullable Map<String, String> attributeChanges,
            @Nullable Boolean sameSensor) {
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
                attributeChanges,
                sameSensor,
                null);
    }

    /** A draft that says nothing of service, reports or attributes. */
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
        this(id, kind, gateway, lat, lon, name, capacity, readsPerHour, paused, null, null, null, null, null);
    }

    /** A draft that says nothing of attributes. */
    public SensorDraft(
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
            @Nullable Boolean reports) {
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
                null,
                null,
                null);
    }

    /** Returns this draft, or throws a {@link Refusal} that names a field which no sensor may have. */
    public SensorDraft checked() {
        Objects.requireNonNull(over(null)); // A sensor checks its own fields.
        return this;
    }

    /** The same, for another sensor at this place. */
    SensorDraft as(String otherId, String otherKind, Map<String, String> otherAttributeChanges) {
        return with(otherId, otherKind, gateway, otherAttributeChanges);
    }

    public SensorDraft withGateway(String otherGateway) {
        return with(id, kind, otherGateway, attributeChanges);
    }

    private SensorDraft with(
            String otherId,
            String otherKind,
            String otherGateway,
            @Nullable Map<String, String> otherAttributeChanges) {
        return new SensorDraft(
                otherId,
                otherKind,
                otherGateway,
                lat,
                lon,
                name,
                capacity,
                readsPerHour,
                paused,
                outOfService,
                reports,
                attributes,
                otherAttributeChanges,
                sameSensor,
                device,
                heartbeatSeconds,
                reach,
                readsPerDay);
    }

    @Override
    public Sensor over(@Nullable Sensor registered) {
        if (registered != null && Boolean.TRUE.equals(sameSensor) && !couldBe(registered)) {
            throw new Refusal(
                    Refusal.Code.CONFLICT, "same_sensor", "id belongs to a sensor over 1 km away or of another kind");
        }
        // Only the fields that this draft leaves out are taken from a new sensor, and the gateway is not among them.
        Sensor base = registered != null ? registered : Sensor.of(id, kind, "any", lat, lon);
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
                requireNonNullElse(reports, base.reports()),
                Attributes.of(requireNonNullElse(attributes, base.attributes()))
                        .with(requireNonNullElse(attributeChanges, Attributes.NONE)),
                requireNonNullElse(device, base.device()),
                requireNonNullElse(heartbeatSeconds, base.heartbeatSeconds()),
                requireNonNullElse(reach, base.reach()),
                requireNonNullElse(readsPerDay, base.readsPerDay()));
    }

    /** Whether a registered sensor is of this kind and within a kilometre. Ids from two files may well coincide. */
    public boolean couldBe(Sensor registered) {
        return kind.equals(registered.kind()) && metersFrom(registered) <= FURTHEST_MOVE_METERS;
    }

    /** How far it would move the sensor. */
    public double metersFrom(Sensor registered) {
        return metersFrom(registered.lat(), registered.lon());
    }

    public double metersFrom(double otherLat, double otherLon) {
        double northing = Math.sin(Math.toRadians(lat - otherLat) / 2);
        double easting = Math.sin(Math.toRadians(lon - otherLon) / 2);
        double haversine = northing * northing
                + Math.cos(Math.toRadians(lat)) * Math.cos(Math.toRadians(otherLat)) * easting * easting;
        return 2 * Area.EARTH_RADIUS_METERS * Math.sqrt(haversine);
    }
}
