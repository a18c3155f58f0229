package org.harbinger.server.ogc;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.harbinger.api.Answer;
import org.harbinger.api.Reading;
import org.harbinger.api.Rows;
import org.harbinger.api.ValueEstimate;
import org.jspecify.annotations.Nullable;

/** A sensor as a GeoJSON feature. It has no label: a GIS keeps what it has read, so nothing in it may claim to be verified. */
record Feature(
        String type,
        String id,
        Point geometry,
        Properties properties,
        String forecastFor,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Link> links) {

    record Point(String type, List<Double> coordinates) {}

    /** They are flat, so that each becomes a column. Only one may be a time: GDAL sends a filter on any time column as {@code datetime}, and compares a time that is declared as text in a spelling of its own. */
    record Properties(
            String name,
            boolean outOfService,
            @Nullable Double expected,
            @Nullable Double low,
            @Nullable Double high,
            @Nullable Integer ageSeconds,
            @Nullable Double lastValue,
            @Nullable String lastTakenAt,
            Map<String, String> attributes) {}

    /** A row of an answer to {@link FeatureSearch}. */
    static Feature of(Answer answer, int row) {
        Rows rows = answer.rows();
        ValueEstimate estimate = rows.estimate(row);
        Reading last = rows.reading(row);
        Properties properties = new Properties(
                rows.name(row),
                rows.probability(row) == 0,
                estimate == null ? null : estimate.expected(),
                estimate == null ? null : estimate.low(),
                estimate == null ? null : estimate.high(),
                rows.ageSeconds(row) == Rows.NO_AGE ? null : rows.ageSeconds(row),
                last == null ? null : last.value(),
                last == null ? null : time(last.takenAtMillis()),
                rows.attributes(row));
        Point place = new Point("Point", List.of(rows.lon(row), rows.lat(row)));
        return new Feature(
                "Feature",
                rows.id(row),
                place,
                properties,
                time(answer.forecastForMillis().orElseThrow()),
                List.of());
    }

    Feature with(Link... ownLinks) {
        return new Feature(type, id, geometry, properties, forecastFor, List.of(ownLinks));
    }

    private static String time(long unixMillis) {
        return Instant.ofEpochMilli(unixMillis).toString();
    }
}
