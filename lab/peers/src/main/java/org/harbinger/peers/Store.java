package org.harbinger.peers;

import java.util.List;
import org.harbinger.api.Area;
import org.harbinger.api.Range;

/** One kind's sensors in some engine. Every call blocks. One thread writes, and any may read. */
interface Store {
    /** Fills the empty store. The entries are in the order of a space-filling curve. */
    void load(List<Entry> entries) throws Exception;

    /** Replaces readings. They must be visible once {@link #refresh} has returned. */
    void update(List<Entry> entries) throws Exception;

    default void refresh() throws Exception {}

    /** Finds every sensor in the circle, and perhaps some around it. */
    void near(Area.Circle circle, Hits hits) throws Exception;

    /** Finds the sensors from one position up to another, in an order that updates leave alone. */
    void slice(int from, int to, Hits hits) throws Exception;

    int count(Range range) throws Exception;

    /** A box around a circle that reaches neither a pole nor the antimeridian, with a little to spare for rounding. */
    static Area.Box boxAround(Area.Circle circle) {
        double height = Math.toDegrees((circle.radiusMeters() + 1) / Area.EARTH_RADIUS_METERS);
        double width = height / Math.cos(Math.toRadians(Math.abs(circle.lat()) + height));
        return new Area.Box(circle.lon() - width, circle.lat() - height, circle.lon() + width, circle.lat() + height);
    }
}
