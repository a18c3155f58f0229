package org.harbinger.transfer;

import java.util.Map;
import org.harbinger.api.Refusal;
import org.harbinger.api.SensorDraft;
import org.jspecify.annotations.Nullable;

/** A row may give its place twice: as a point, and in two columns. One is used, and the other must not contradict it. */
final class SecondPlace {
    /** Columns that were rounded to two decimals are still this near. */
    private static final double MOST_METERS_APART = 1_000;

    private SecondPlace() {}

    static void requireSame(Row row, SensorDraft used) {
        Place other = of(row);
        if (other != null && used.metersFrom(other.lat(), other.lon()) > MOST_METERS_APART) {
            boolean swapped =
                    used.metersFrom(/* otherLat= */ other.lon(), /* otherLon= */ other.lat()) <= MOST_METERS_APART;
            String names = String.join(
                    " and ",
                    row.layout()
                            .namesAt(
                                    row.layout().secondPlace().values().stream().toList()));
            throw Refusal.invalid(
                    "row",
                    "has a second place, in " + names + (swapped ? ", with lat and lon swapped" : ", over 1 km away")
                            + "; if that is the wrong one, give --ignore-column, and else name it with --column");
        }
    }

    /** Null unless the unused columns hold a place on Earth. They may well hold an address, or meters on a local grid. */
    private static @Nullable Place of(Row row) {
        Map<Column, Integer> columns = row.layout().secondPlace();
        if (columns.isEmpty()) {
            return null;
        }
        try {
            Place place = columns.containsKey(Column.POINT)
                    ? Place.ofPoint(text(row, Column.POINT))
                    : new Place(
                            Numbers.degrees(Column.LAT, text(row, Column.LAT)),
                            Numbers.degrees(Column.LON, text(row, Column.LON)));
            boolean unknown = place.lat() == 0 && place.lon() == 0;
            return !unknown && Math.abs(place.lat()) <= 90 && Math.abs(place.lon()) <= 180 ? place : null;
        } catch (Refusal noPlace) {
            return null;
        }
    }

    private static String text(Row row, Column column) {
        int index = row.layout().others().indexOf(row.layout().secondPlace().get(column));
        return index < 0 ? "" : row.others().get(index).strip();
    }
}
