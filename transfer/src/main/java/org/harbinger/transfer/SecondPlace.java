package org.harbinger.transfer;

import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.harbinger.api.Refusal;
import org.harbinger.api.SensorDraft;
import org.jspecify.annotations.Nullable;

/** A row may give its place twice: as a point, and in two columns. One is used, and the other must not contradict it. */
final class SecondPlace {
    /** Columns that were rounded to two decimals are still this near. */
    private static final double MOST_METERS_APART = 1_000;

    private SecondPlace() {}

    static void requireSame(Row row, SensorDraft used) {
        Map<Column, List<Integer>> columns = row.layout().secondPlace();
        for (int point : columns.getOrDefault(Column.POINT, List.of())) {
            requireNear(row, List.of(point), onEarth(() -> Place.ofPoint(text(row, point))), used);
        }
        for (int lat : columns.getOrDefault(Column.LAT, List.of())) {
            for (int lon : columns.getOrDefault(Column.LON, List.of())) {
                Place written = onEarth(() -> new Place(
                        Numbers.degrees(Column.LAT, text(row, lat)), Numbers.degrees(Column.LON, text(row, lon))));
                if (written != null
                        && !isNear(sided(written.lat(), used.lat()), sided(written.lon(), used.lon()), used)) {
                    requireNear(row, List.of(lat, lon), written, used);
                }
            }
        }
    }

    /** A number with no minus sign may have its hemisphere in the header, or in another column. */
    private static double sided(double written, double used) {
        return written > 0 ? Math.copySign(written, used) : written;
    }

    private static boolean isNear(double lat, double lon, SensorDraft used) {
        return used.metersFrom(lat, lon) <= MOST_METERS_APART;
    }

    private static void requireNear(Row row, List<Integer> positions, @Nullable Place other, SensorDraft used) {
        if (other != null && !isNear(other.lat(), other.lon(), used)) {
            boolean swapped = isNear(/* lat= */ other.lon(), /* lon= */ other.lat(), used);
            throw Refusal.invalid(
                    "row",
                    "has a second place, in "
                            + String.join(" and ", row.layout().namesAt(positions))
                            + (swapped ? ", with lat and lon swapped" : ", over 1 km away")
                            + "; if that is the wrong one, give --ignore-column, and else name it with --column");
        }
    }

    /** Null unless the unused columns hold a place on Earth. They may well hold an address, or meters on a local grid. */
    private static @Nullable Place onEarth(Supplier<Place> reader) {
        try {
            Place place = reader.get();
            boolean unknown = place.lat() == 0 && place.lon() == 0;
            return !unknown && Math.abs(place.lat()) <= 90 && Math.abs(place.lon()) <= 180 ? place : null;
        } catch (Refusal noPlace) {
            return null;
        }
    }

    /** An export's attributes are left out, since they may hold the place from which a sensor has moved. */
    private static String text(Row row, int position) {
        int index = row.layout().others().indexOf(position);
        boolean isAttribute = ExtraColumns.isInExportedObject(
                row.layout().names().get(position).text());
        return index < 0 || isAttribute ? "" : row.others().get(index).strip();
    }
}
