package org.harbinger.transfer;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.harbinger.api.Refusal;

/** A row's place in degrees, from two cells or from one of well-known text. It may be out of range. */
record Place(double lat, double lon) {
    private static final Pattern WKT = Pattern.compile(
            "(?:SRID=(\\d++);)?\\s*+POINT\\s*+Z?M?\\s*+\\(\\s*+([^\\s)]++)\\s++([^\\s)]++)(?:\\s++[^\\s)]++){0,2}\\s*+\\)",
            Pattern.CASE_INSENSITIVE);

    static Place of(Row row, Hemispheres sides) {
        String point = row.text(Column.POINT).strip();
        if (!Numbers.isBlank(point)) {
            return ofPoint(point);
        }
        Refusal.require(
                !Numbers.isBlank(row.text(Column.LAT)) && !Numbers.isBlank(row.text(Column.LON)),
                "row",
                "has no place: lat or lon is blank");
        return new Place(sides.degrees(Column.LAT, row), sides.degrees(Column.LON, row));
    }

    static Place ofPoint(String point) {
        Matcher parts = WKT.matcher(point);
        Refusal.require(parts.matches(), "point", "must be like POINT (lon lat); or give lat and lon a column each");
        Refusal.require(
                parts.group(1) == null || parts.group(1).equals("4326"),
                "point",
                "is not in WGS 84; convert it to SRID 4326");
        return new Place(Numbers.degrees(Column.LAT, parts.group(3)), Numbers.degrees(Column.LON, parts.group(2)));
    }
}
