package org.harbinger.transfer;

import java.util.List;
import java.util.Objects;
import org.harbinger.api.Refusal;
import org.harbinger.api.Sensor;
import org.jspecify.annotations.Nullable;

/** A sensor as a row describes it. What the row leaves out is null, and keeps its registered value. */
record Draft(
        String id,
        String kind,
        String gateway,
        double lat,
        double lon,
        @Nullable String name,
        @Nullable Integer capacity,
        @Nullable Integer readsPerHour,
        @Nullable Boolean paused) {
    static final List<Column> REQUIRED = List.of(Column.ID, Column.LAT, Column.LON);
    static final List<Column> OPTIONAL =
            List.of(Column.KIND, Column.GATEWAY, Column.NAME, Column.CAPACITY, Column.READS_PER_HOUR, Column.PAUSED);

    /** Throws a {@link Refusal} unless the row makes a valid sensor. */
    static Draft of(Row row, SensorImport.Options options) {
        row.requireSound();
        Refusal.require(
                !Numbers.isBlank(row.text(Column.LAT)) && !Numbers.isBlank(row.text(Column.LON)),
                "row",
                "has no place: lat or lon is blank");
        double lat = Numbers.degrees(Column.LAT, row.text(Column.LAT));
        double lon = Numbers.degrees(Column.LON, row.text(Column.LON));
        Refusal.require(
                lat != 0 || lon != 0 || options.allowOrigin(),
                "row",
                "is at 0,0, which usually means an unknown place; if it is real, give --allow-origin");
        Refusal.require(
                Math.abs(lat) <= 90 || Math.abs(lat) > 180 || Math.abs(lon) > 90,
                "lat",
                "must be from -90 to 90; lat and lon look swapped");
        Draft draft = new Draft(
                row.text(Column.ID),
                textOr(row, Column.KIND, options.kind()),
                textOr(row, Column.GATEWAY, options.gateway()),
                lat,
                lon,
                row.cells().get(Column.NAME),
                Numbers.count(Column.CAPACITY, row.text(Column.CAPACITY)),
                Numbers.count(Column.READS_PER_HOUR, row.text(Column.READS_PER_HOUR)),
                Numbers.flag(Column.PAUSED, row.text(Column.PAUSED)));
        var _ = draft.over(null); // A sensor checks its own fields.
        return draft;
    }

    Draft mirrored() {
        return new Draft(id, kind, gateway, /* lat= */ lon, /* lon= */ lat, name, capacity, readsPerHour, paused);
    }

    boolean isWhole() {
        return name != null && capacity != null && readsPerHour != null && paused != null;
    }

    Sensor over(@Nullable Sensor registered) {
        Sensor base = registered != null ? registered : Sensor.of(id, kind, gateway, lat, lon);
        return new Sensor(
                id,
                kind,
                gateway,
                lat,
                lon,
                Objects.requireNonNullElse(name, base.name()),
                Objects.requireNonNullElse(capacity, base.capacity()),
                Objects.requireNonNullElse(readsPerHour, base.readsPerHour()),
                Objects.requireNonNullElse(paused, base.paused()));
    }

    private static String textOr(Row row, Column column, @Nullable String fallback) {
        if (!row.text(column).isEmpty()) {
            return row.text(column);
        }
        if (fallback == null) {
            throw Refusal.invalid(column.key(), "is missing; give --" + column.key());
        }
        return fallback;
    }
}
