package org.harbinger.wire;

import java.nio.charset.StandardCharsets;
import java.util.OptionalLong;
import org.harbinger.api.Answer;
import org.harbinger.api.Query;
import org.harbinger.api.Rows;
import org.harbinger.api.SensorGroup;

/**
 * Spells the answer of {@code mode=groups} as JSON, or as a GeoJSON collection whose features are the groups. A group's counts change
 * when one of its verified matches runs out, so all of it is written in the tail.
 */
final class GroupsSyntax implements AnswerSyntax {
    private final boolean geo;
    private final String distanceName;
    private final JsonRows writer;
    private final JsonSyntax summary;
    private final long arrivedNanos;

    GroupsSyntax(Format format, Query query, long arrivedNanos) {
        this.geo = format == Format.GEOJSON;
        this.distanceName = query.area().measuresAlong() ? "along_m" : "distance_m";
        this.writer = new JsonRows(false, query);
        this.summary = new JsonSyntax(format, query, "");
        this.arrivedNanos = arrivedNanos;
    }

    @Override
    public void open(Bytes out, int rowCount) {
        put(out, geo ? "{\"type\":\"FeatureCollection\",\"features\":[" : "{\"groups\":[");
    }

    @Override
    public int rejected(Bytes out, Rows rows, int[] order, int from, int to, int untilBytes) {
        return to;
    }

    @Override
    public void openCandidates(Bytes out) {}

    @Override
    public int candidates(Bytes out, Rows rows, int[] order, int from, int to, int untilBytes, long unused) {
        return to;
    }

    @Override
    public void close(Bytes out, Answer answer, OptionalLong countedForMillis) {
        StringBuilder json = new StringBuilder();
        String comma = "";
        for (SensorGroup group : answer.extras().groups()) {
            json.setLength(0);
            json.append(comma);
            comma = ",";
            if (geo) {
                json.append("{\"type\":\"Feature\",\"geometry\":{\"type\":\"Point\",\"coordinates\":[");
                json.append(group.lon()).append(',').append(group.lat()).append("]},\"properties\":");
            }
            ExtrasJson.openGroup(json, group, answer.complete(), distanceName);
            put(out, json.toString());
            writer.candidates(out, answer.rows(), new int[] {group.best()}, 0, 1, Integer.MAX_VALUE, arrivedNanos);
            out.resize(out.size() - 1); // The row's comma.
            put(out, geo ? "}}" : "}");
        }
        summary.close(out, answer, countedForMillis);
    }

    private static void put(Bytes out, String text) {
        byte[] utf8 = text.getBytes(StandardCharsets.UTF_8);
        out.reserve(utf8.length);
        out.put(utf8);
    }
}
