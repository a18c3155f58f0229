package org.harbinger.core.geo;

import com.google.common.geometry.S1Angle;
import com.google.common.geometry.S2Cap;
import com.google.common.geometry.S2Cell;
import com.google.common.geometry.S2CellId;
import com.google.common.geometry.S2LatLng;
import com.google.common.geometry.S2LatLngRect;
import com.google.common.geometry.S2Region;
import com.google.common.geometry.S2RegionCoverer;
import java.util.ArrayList;
import org.harbinger.api.Area;
import org.harbinger.api.DrawnArea;
import org.jspecify.annotations.Nullable;

/** S2 leaf cells, numbered from 0 along the Hilbert curve so that they compare as plain longs. */
public final class Cells {
    /** One past the last cell. */
    public static final long END = 6L << 60;

    /** Covers rounding in S2 and in our own distances, at the price of now and then asking one shard too many. */
    static final double MARGIN_METERS = 0.5;
    /** Cells of about 70 m. A range edge inside one counts as touching whatever touches the cell. */
    private static final int FINEST_LEVEL = 17;

    private static final ThreadLocal<LastAnchor> LAST_ANCHOR = ThreadLocal.withInitial(LastAnchor::new);

    private static final class LastAnchor {
        Area.@Nullable Point point;
        long cell;
    }

    private Cells() {}

    public static long of(double lat, double lon) {
        return number(S2CellId.fromLatLng(S2LatLng.fromDegrees(lat, lon)));
    }

    /** As {@link #of(double, double)}. Routing and planning each ask several times for the cell of one query's anchor. */
    public static long ofAnchor(Area.Point anchor) {
        LastAnchor last = LAST_ANCHOR.get();
        if (!anchor.equals(last.point)) {
            last.cell = of(anchor.lat(), anchor.lon());
            last.point = anchor;
        }
        return last.cell;
    }

    /** A box that holds the places in some leaf cells, which must be at least one. */
    public static Area.Box around(long... cells) {
        S2LatLngRect.Builder box = S2LatLngRect.Builder.empty();
        for (long cell : cells) {
            box.union(new S2Cell(new S2CellId(cell << 1 | 1)).getRectBound());
        }
        return inDegrees(box.build());
    }

    /** Tells which ranges of cells an area may touch. It never misses one. */
    public static final class Footprint {
        private final S2Region region;
        private final ArrayList<S2CellId> bound = new ArrayList<>(6);

        public Footprint(Area area) {
            region = regionOf(area);
            S2RegionCoverer.DEFAULT.getFastCovering(region.getCapBound(), bound);
        }

        /** Whether the area may hold a cell from {@code fromCell} up to {@code toCell}. */
        public boolean touches(long fromCell, long toCell) {
            for (S2CellId cell : bound) {
                if (touches(cell, fromCell, toCell)) {
                    return true;
                }
            }
            return false;
        }

        public long firstCell() {
            long first = END;
            for (S2CellId cell : bound) {
                first = Math.min(first, number(cell.rangeMin()));
            }
            return first;
        }

        public long lastCell() {
            long last = 0;
            for (S2CellId cell : bound) {
                last = Math.max(last, number(cell.rangeMax()));
            }
            return last;
        }

        private boolean touches(S2CellId cell, long fromCell, long toCell) {
            long first = number(cell.rangeMin());
            long last = number(cell.rangeMax());
            if (last < fromCell || first >= toCell || !region.mayIntersect(new S2Cell(cell))) {
                return false;
            }
            if ((first >= fromCell && last < toCell) || cell.level() >= FINEST_LEVEL) {
                return true;
            }
            for (int child = 0; child < 4; child++) {
                if (touches(cell.child(child), fromCell, toCell)) {
                    return true;
                }
            }
            return false;
        }
    }

    /** A box around the part of {@code area} that lies in a range of cells. */
    public static Area.Box bounds(Area area, long fromCell, long toCell) {
        S2LatLngRect whole = regionOf(area).getRectBound();
        S2LatLngRect box = S2LatLngRect.empty();
        for (long cell = fromCell; cell < toCell; ) {
            // The largest S2 cell that starts here and fits in the range.
            int fitting = 63 - Long.numberOfLeadingZeros(toCell - cell);
            int levelsUp = Math.min(Math.min(Long.numberOfTrailingZeros(cell), fitting) / 2, S2CellId.MAX_LEVEL);
            S2CellId id = new S2CellId(cell << 1 | 1).parent(S2CellId.MAX_LEVEL - levelsUp);
            box = box.union(new S2Cell(id).getRectBound().intersection(whole));
            cell += 1L << (2 * levelsUp);
        }
        return inDegrees(box.isEmpty() ? whole : box);
    }

    /** A box around all of an area. */
    public static Area.Box bounds(Area area) {
        return inDegrees(regionOf(area).getRectBound());
    }

    static Area.Box inDegrees(S2LatLngRect result) {
        return new Area.Box(
                Math.clamp(result.lngLo().degrees(), -180, 180),
                Math.clamp(result.latLo().degrees(), -90, 90),
                Math.clamp(result.lngHi().degrees(), -180, 180),
                Math.clamp(result.latHi().degrees(), -90, 90));
    }

    private static long number(S2CellId leaf) {
        return leaf.id() >>> 1;
    }

    private static S2Region regionOf(Area area) {
        double marginRadians = MARGIN_METERS / Area.EARTH_RADIUS_METERS;
        return switch (area) {
            case Area.Circle(double lat, double lon, double radiusMeters) ->
                S2Cap.fromAxisAngle(
                        S2LatLng.fromDegrees(lat, lon).toPoint(),
                        S1Angle.radians(Math.min(Math.PI, radiusMeters / Area.EARTH_RADIUS_METERS + marginRadians)));
            // To S2, from 180 to -180 is no longitude at all. To us it is the antimeridian.
            case Area.Box(double west, double south, double east, double north) ->
                new S2LatLngRect(
                                S2LatLng.fromDegrees(south, west),
                                S2LatLng.fromDegrees(north, west - east == 360 ? west : east))
                        .expanded(S2LatLng.fromRadians(marginRadians, marginRadians))
                        .polarClosure();
            case Area.Everywhere _ -> S2LatLngRect.full();
            case DrawnArea drawn -> BoundingBoxes.around(drawn);
        };
    }
}
