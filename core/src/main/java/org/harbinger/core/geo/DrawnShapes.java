package org.harbinger.core.geo;

import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import java.util.ArrayList;
import java.util.List;
import org.harbinger.api.Area;
import org.harbinger.api.DrawnArea;
import org.harbinger.api.PolygonArea;
import org.harbinger.api.Positions;
import org.harbinger.api.Refusal;
import org.harbinger.api.RouteArea;
import org.locationtech.jts.geom.Coordinate;

/** Checks polygons and routes, and prepares their {@link Shape}s. Thread-safe. */
public final class DrawnShapes {
    /** The work for one sensor can grow with the points, as it does inside a star. */
    private static final int FEW_POINTS = 128;

    /** So many are indexed in about 0.1 ms. */
    private static final int FEW_PIECES = 1_000;

    /** Enough to go once round the Earth. */
    private static final int MOST_PIECES = DrawnArea.MAX_POINTS + (int) (360 / LineIndex.PIECE_DEGREES);

    private static final int POLYGON_BYTES_PER_POINT = 200;

    private static final LoadingCache<Positions, LineIndex> LINES = ShapeCaches.ofMegabytes(
                    8, (Positions line, LineIndex index) -> Positions.BYTES_PER_POINT * line.size() + index.heapBytes())
            .build(CacheLoader.from(line -> new LineIndex(FlatMap.line(line))));

    private static final LoadingCache<PolygonArea, Shape> POLYGONS = ShapeCaches.ofMegabytes(
                    8,
                    (PolygonArea area, Shape _) ->
                            POLYGON_BYTES_PER_POINT * area.points() + LineIndex.BYTES_PER_PIECE * (int) pieces(area))
            .build(CacheLoader.from(DrawnShapes::prepare));

    private DrawnShapes() {}

    static Shape of(RouteArea route, double holeMeters) {
        return new RouteShape(LINES.getUnchecked(route.line()), route.bufferMeters(), holeMeters, route.reachMeters());
    }

    static Shape of(PolygonArea area) {
        return POLYGONS.getUnchecked(area);
    }

    private static Shape prepare(PolygonArea area) {
        List<UnionShape.Part> parts = new ArrayList<>();
        for (PolygonArea.Polygon polygon : area.polygons()) {
            Coordinate[] shell = FlatMap.ring(polygon.rings().getFirst());
            parts.add(new UnionShape.Part(new PolygonShape(polygon), BoundingBoxes.around(shell, 0)));
        }
        for (Coordinate[] ring : bufferedLines(area)) {
            Shape buffer = new RouteShape(new LineIndex(ring), area.bufferMeters(), 0, Double.POSITIVE_INFINITY);
            parts.add(new UnionShape.Part(buffer, BoundingBoxes.around(ring, area.bufferMeters())));
        }
        return parts.size() == 1 ? parts.getFirst().shape() : UnionShape.of(parts);
    }

    /** Whether preparing or searching an area may take too long for an event loop. */
    public static boolean isIntricate(Area area) {
        return area instanceof DrawnArea drawn && (drawn.points() > FEW_POINTS || pieces(drawn) > FEW_PIECES);
    }

    /** Refuses what an area's own constructor cannot find. It may take seconds for the worst polygons. */
    public static void requireValid(DrawnArea area) {
        Refusal.require(
                pieces(area) <= MOST_PIECES,
                DrawnArea.GEOMETRY,
                "is too long for a buffer: its edges may span 360 degrees in all");
        if (area instanceof PolygonArea drawn) {
            PolygonCheck.requireValid(drawn);
        }
    }

    private static long pieces(DrawnArea area) {
        return bufferedLines(area).stream().mapToLong(LineIndex::pieces).sum();
    }

    private static List<Coordinate[]> bufferedLines(DrawnArea area) {
        return switch (area) {
            case RouteArea route -> List.<Coordinate[]>of(FlatMap.line(route.line()));
            case PolygonArea polygons
            when polygons.bufferMeters() > 0 ->
                polygons.rings().stream().map(FlatMap::ring).toList();
            case PolygonArea _ -> List.of();
        };
    }
}
