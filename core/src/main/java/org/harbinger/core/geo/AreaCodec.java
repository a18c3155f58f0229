package org.harbinger.core.geo;

import org.harbinger.api.Area;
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
                })
                .build();
    }

    /** Throws for a shape that this release does not know, which must never be searched as if it were another. */
    public static Area decode(AreaSpec spec) {
        AreaSpec.Circle circle = spec.getCircle();
        AreaSpec.Box box = spec.getBox();
        return switch (spec.getShapeCase()) {
            case CIRCLE -> new Area.Circle(circle.getLat(), circle.getLon(), circle.getRadiusM());
            case BOX -> new Area.Box(box.getWest(), box.getSouth(), box.getEast(), box.getNorth());
            case EVERYWHERE -> Area.EVERYWHERE;
            case SHAPE_NOT_SET -> throw new IllegalArgumentException("an area of an unknown shape");
        };
    }
}
