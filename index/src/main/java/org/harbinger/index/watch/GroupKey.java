package org.harbinger.index.watch;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Objects;
import org.harbinger.api.Area;
import org.harbinger.api.Field;
import org.harbinger.api.Projection;
import org.harbinger.api.Query;
import org.harbinger.core.geo.DrawnShapes;

/**
 * What the watches of one {@link WatchGroup} have in common: the app, and all of the query but its area.
 *
 * <p>Apps seldom watch exactly the same area, but many watch overlapping ones. So small areas are grouped by the square of a
 * grid that holds their corner. Squares are about twice as wide as the areas in them: with smaller ones each sensor would be
 * followed by more groups, and with larger ones a group would follow more sensors that lie between its watches.
 *
 * @param query if {@code isSquare}, its area is that square; otherwise it is the area of each watch
 */
record GroupKey(String app, Query query, boolean isSquare) {
    /** About 14 km. */
    private static final double LARGEST_SHARED_DEGREES = 0.125;

    /** About 400 m. */
    private static final double SMALLEST_SQUARE_DEGREES = 1.0 / 256;

    static GroupKey of(String app, Query query, Area.Box bounds) {
        double width = bounds.east() - bounds.west();
        double extent = Math.max(width, bounds.north() - bounds.south());
        // A width is negative across the antimeridian. Intricate shapes are too slow to test on a loop.
        if (width < 0 || extent > LARGEST_SHARED_DEGREES || DrawnShapes.isIntricate(query.area())) {
            return exact(app, query);
        }
        double side = Math.max(SMALLEST_SQUARE_DEGREES, Math.scalb(1.0, Math.getExponent(3 * extent)));
        double west = Math.floor(bounds.west() / side) * side;
        double south = Math.floor(bounds.south() / side) * side;
        Area square = new Area.Box(west, south, Math.min(180, west + side), Math.min(90, south + side));
        return new GroupKey(app, shared(query).withArea(square), true);
    }

    /** For a watch that shares its work only with those of the very same area. */
    static GroupKey exact(String app, Query query) {
        return new GroupKey(app, shared(query), false);
    }

    /** Leaves out what makes no difference to the rows that shards give. */
    private static Query shared(Query query) {
        Projection fields =
                Projection.USUAL.withFields(query.projection().fields().toArray(Field[]::new));
        return query.withWaitMillis(0).withLimit(Query.MAX_LIMIT).withProjection(fields);
    }

    /** Picks the group's loop. Unlike {@link #hashCode}, it is the same in every run of a simulation. */
    int spread() {
        return HashCommon.mix(
                Objects.hash(query.kind(), query.range(), query.area().anchor()));
    }
}
