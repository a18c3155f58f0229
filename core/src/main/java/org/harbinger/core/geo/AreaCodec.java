package org.harbinger.core.geo;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import org.harbinger.api.Area;
import org.harbinger.api.PolygonArea;
import org.harbinger.api.Positions;
import org.harbinger.api.RouteArea;
import org.harbinger.core.geo.wire.AreaSpec;

/** Carries an {@link Area} between servers. */
public final class AreaCodec {
    private AreaCodec() {}

    public static AreaSpec encode(Area area) {
        AreaSpec.Builder spec = AreaSpec.newBuilder();
        return (switch (area) {
                    case Area.Circle(double lat, double lon, double radiusMeters) ->
                        spec.setCircle(AreaSpec.Circle.newBuilder()
                                .setLat(lat)
                                .setLon(lon)
                                .setRadiusM(radiusMeters));
                    case Area.Box(double west, double south, double east, double north) ->
                        spec.setBox(AreaSpec.Box.newBuilder()
                                .setWest(west)
                                .setSouth(south)
                                .setEast(east)
                                .setNorth(north));
                    case Area.Everywhere _ -> spec.setEverywhere(AreaSpec.Everywhere.getDefaultInstance());
                    case PolygonArea(List<PolygonArea.Polygon> polygons, double bufferMeters) ->
                        spec.setPolygons(AreaSpec.Polygons.newBuilder()
                                .addAllPolygons(
                                        polygons.stream().map(AreaCodec::encode).toList())
                                .setBufferM(bufferMeters));
                    case RouteArea(Positions line, double bufferMeters, double reachMeters) ->
                        spec.setRoute(AreaSpec.Route.newBuilder()
                                .setLine(encode(line))
                                .setBufferM(bufferMeters)
                                .setReachM(reachMeters));
                })
                .build();
    }

    private static AreaSpec.Polygon encode(PolygonArea.Polygon polygon) {
        return AreaSpec.Polygon.newBuilder()
                .addAllRings(polygon.rings().stream().map(AreaCodec::encode).toList())
                .build();
    }

    private static ByteString encode(Positions positions) {
        double[] lonLats = positions.toLonLat();
        ByteBuffer bytes = ByteBuffer.allocate(Double.BYTES * lonLats.length).order(ByteOrder.LITTLE_ENDIAN);
        bytes.asDoubleBuffer().put(lonLats);
        return ByteString.copyFrom(bytes);
    }

    /** Throws for a shape that this release does not know, which must never be searched as if it were another. */
    public static Area decode(AreaSpec spec) {
        AreaSpec.Circle circle = spec.getCircle();
        AreaSpec.Box box = spec.getBox();
        AreaSpec.Polygons polygons = spec.getPolygons();
        AreaSpec.Route route = spec.getRoute();
        return switch (spec.getShapeCase()) {
            case CIRCLE -> new Area.Circle(circle.getLat(), circle.getLon(), circle.getRadiusM());
            case BOX -> new Area.Box(box.getWest(), box.getSouth(), box.getEast(), box.getNorth());
            case EVERYWHERE -> Area.EVERYWHERE;
            case POLYGONS ->
                new PolygonArea(
                        polygons.getPolygonsList().stream()
                                .map(AreaCodec::decode)
                                .toList(),
                        polygons.getBufferM());
            case ROUTE -> new RouteArea(decode(route.getLine()), route.getBufferM(), route.getReachM());
            case SHAPE_NOT_SET -> throw new IllegalArgumentException("an area of an unknown shape");
        };
    }

    private static PolygonArea.Polygon decode(AreaSpec.Polygon polygon) {
        return new PolygonArea.Polygon(
                polygon.getRingsList().stream().map(AreaCodec::decode).toList());
    }

    private static Positions decode(ByteString bytes) {
        double[] lonLats = new double[bytes.size() / Double.BYTES];
        bytes.asReadOnlyByteBuffer()
                .order(ByteOrder.LITTLE_ENDIAN)
                .asDoubleBuffer()
                .get(lonLats);
        return Positions.ofLonLat(lonLats);
    }
}
