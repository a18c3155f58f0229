package org.harbinger.wire;

import java.util.OptionalLong;
import org.harbinger.api.Answer;
import org.harbinger.api.Query;
import org.harbinger.api.Rows;
import org.harbinger.api.SensorGroup;

/**
 * Spells the answer of {@code mode=groups} as JSON, or as a GeoJSON collection whose features are the groups. A group's counts change
 * when one of its verified matches runs out, so the tail starts at the first group that has any.
 */
final class GroupsSyntax implements AnswerSyntax {
    private final boolean geo;
    private final String distanceName;
    private final JsonRows writer;
    private final JsonSyntax summary;
    private final long arrivedNanos;
    /** How many groups the body has. */
    private int settled;

    GroupsSyntax(Format format, Query query, long arrivedNanos) {
        this.geo = format == Format.GEOJSON;
        this.distanceName = query.area().measuresAlong() ? "along_m" : "distance_m";
        this.writer = new JsonRows(false, query);
        this.summary = new JsonSyntax(format, query, "");
        this.arrivedNanos = arrivedNanos;
    }

    @Override
    public void open(Bytes out, int rowCount) {
        out.append(geo ? "{\"type\":\"FeatureCollection\",\"features\":[" : "{\"groups\":[");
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
    public void settledGroups(Bytes out, Answer answer, int count, int untilBytes) {
        while (settled < count && out.size() < untilBytes) {
            putGroup(out, answer, settled++);
        }
    }

    @Override
    public void close(Bytes out, Answer answer, OptionalLong countedForMillis) {
        for (int i = settled; i < answer.extras().groups().size(); i++) {
            putGroup(out, answer, i);
        }
        summary.close(out, answer, countedForMillis);
    }

    private void putGroup(Bytes out, Answer answer, int index) {
        SensorGroup group = answer.extras().groups().get(index);
        StringBuilder json = new StringBuilder(index == 0 ? "" : ",");
        if (geo) {
            json.append("{\"type\":\"Feature\",\"geometry\":{\"type\":\"Point\",\"coordinates\":[");
            json.append(group.lon()).append(',').append(group.lat()).append("]},\"properties\":");
        }
        ExtrasJson.openGroup(json, group, answer.complete(), distanceName);
        out.append(json.toString());
        writer.whole(out, answer.rows(), group.best(), arrivedNanos);
        out.append(geo ? "}}" : "}");
    }
}
