package org.harbinger.transfer;

import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.harbinger.api.Reach;
import org.harbinger.api.Refusal;
import org.harbinger.api.Sensor;
import org.harbinger.api.SensorDraft;
import org.jspecify.annotations.Nullable;

/** Reads sensors from rows. What a row leaves out is null, and keeps its registered value. */
final class Drafts {
    static final List<Column> REQUIRED = List.of(Column.ID, Column.LAT, Column.LON);
    static final List<Column> OPTIONAL = List.of(
            Column.KIND,
            Column.GATEWAY,
            Column.LAT_HEMISPHERE,
            Column.LON_HEMISPHERE,
            Column.NAME,
            Column.CAPACITY,
            Column.READS_PER_HOUR,
            Column.PAUSED,
            Column.OUT_OF_SERVICE,
            Column.REPORTS,
            Column.DEVICE,
            Column.HEARTBEAT_S,
            Column.REACH,
            Column.READS_PER_DAY);

    private Drafts() {}

    /** Throws a {@link Refusal} unless the row makes a valid sensor. */
    static SensorDraft of(
            Row row, Hemispheres sides, @Nullable Map<String, String> attributes, SensorImport.Options options) {
        row.requireSound();
        Place place = Place.of(row, sides);
        double lat = place.lat();
        double lon = place.lon();
        Refusal.require(
                lat != 0 || lon != 0 || options.allowOrigin(),
                "row",
                "is at 0,0, which usually means an unknown place; if it is real, give --allow-origin");
        Refusal.require(
                Math.abs(lat) <= 90 || Math.abs(lat) > 180 || Math.abs(lon) > 90,
                "lat",
                "must be from -90 to 90; lat and lon look swapped");
        Integer readsPerHour = Numbers.count(Column.READS_PER_HOUR, row.text(Column.READS_PER_HOUR));
        // A sensor that is never contacted needs no gateway.
        String noGateway = readsPerHour != null && readsPerHour == 0 ? "" : null;
        SensorDraft draft = new SensorDraft(
                        row.text(Column.ID),
                        textOr(row, Column.KIND, options.kind()),
                        textOr(row, Column.GATEWAY, options.gateway() != null ? options.gateway() : noGateway),
                        lat,
                        lon,
                        row.cells().get(Column.NAME),
                        Numbers.count(Column.CAPACITY, row.text(Column.CAPACITY)),
                        readsPerHour,
                        Numbers.flag(Column.PAUSED.key(), row.text(Column.PAUSED)),
                        Numbers.flag(Column.OUT_OF_SERVICE.key(), row.text(Column.OUT_OF_SERVICE)),
                        Numbers.flag(Column.REPORTS.key(), row.text(Column.REPORTS)),
                        null,
                        attributes,
                        options.allowReplace() ? null : true,
                        deviceOf(row),
                        Numbers.count(Column.HEARTBEAT_S, row.text(Column.HEARTBEAT_S)),
                        reachOf(row),
                        Numbers.count(Column.READS_PER_DAY, row.text(Column.READS_PER_DAY)))
                .checked();
        SecondPlace.requireSame(row, draft);
        return draft;
    }

    /** A blank keeps the registered device. So does a column named device that the operator has made the id. */
    private static @Nullable String deviceOf(Row row) {
        boolean isId =
                Objects.equals(row.layout().nameOf(Column.DEVICE), row.layout().nameOf(Column.ID));
        return isId || row.text(Column.DEVICE).isEmpty() ? null : row.text(Column.DEVICE);
    }

    private static @Nullable Reach reachOf(Row row) {
        return switch (row.text(Column.REACH).toLowerCase(Locale.ROOT)) {
            case "" -> null;
            case "always" -> Reach.ALWAYS;
            case "on-wake" -> Reach.ON_WAKE;
            default ->
                throw Refusal.invalid(
                        "reach", "must be always or on-wake; if the column means something else, rename it");
        };
    }

    /** Refuses a word that stands for a missing id, such as NULL, unless it is {@code allowed}. */
    static void requireId(Row row, String prefix, List<String> allowed) {
        String id = row.text(Column.ID).substring(prefix.length());
        Refusal.require(
                !Numbers.isBlank(id)
                        || allowed.contains(id)
                        || Column.isExported(row.cells().keySet()),
                "id",
                "is a word for a missing value; if it is a true id, give --allow-id '" + id + "'");
    }

    /** Refuses a file's {@link Row#open} row if its last cell is only the start of what the sensor has there. */
    static void requireUncut(Row row, Sensor sensor) {
        Layout layout = row.layout();
        int last = row.lastPosition();
        Map<Column, Object> fields = Map.of(
                Column.NAME, sensor.name(),
                Column.GATEWAY, sensor.gateway(),
                Column.DEVICE, sensor.device(),
                Column.LAT,
                        BigDecimal.valueOf(sensor.lat()).stripTrailingZeros().toPlainString(),
                Column.LON,
                        BigDecimal.valueOf(sensor.lon()).stripTrailingZeros().toPlainString(),
                Column.CAPACITY, sensor.capacity(),
                Column.READS_PER_HOUR, sensor.readsPerHour(),
                Column.HEARTBEAT_S, sensor.heartbeatSeconds(),
                Column.READS_PER_DAY, sensor.readsPerDay());
        fields.forEach((column, had) -> {
            boolean keptIfBlank = (had instanceof Integer || column == Column.DEVICE)
                    && row.text(column).isEmpty();
            if (layout.positions().getOrDefault(column, List.of()).contains(last) && !keptIfBlank) {
                requireUncut(row.text(column), had.toString());
            }
        });
        if (layout.others().contains(last)) {
            String key = layout.names().get(last).text();
            requireUncut(
                    row.others().get(layout.others().indexOf(last)),
                    sensor.attributes().getOrDefault(key, ""));
        }
    }

    private static void requireUncut(String cell, String had) {
        Refusal.require(
                had.length() <= cell.length() || !had.replace(',', '.').startsWith(cell.replace(',', '.')),
                "row",
                "may be cut short, since the file ends in the start of what the sensor has; if it is whole, give --allow-replace");
    }

    static SensorDraft mirrored(SensorDraft draft) {
        return new SensorDraft(
                draft.id(),
                draft.kind(),
                draft.gateway(),
                /* lat= */ draft.lon(),
                /* lon= */ draft.lat(),
                draft.name(),
                draft.capacity(),
                draft.readsPerHour(),
                draft.paused(),
                draft.outOfService(),
                draft.reports(),
                draft.attributes(),
                draft.attributeChanges(),
                draft.sameSensor(),
                draft.device(),
                draft.heartbeatSeconds(),
                draft.reach(),
                draft.readsPerDay());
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
