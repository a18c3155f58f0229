package org.harbinger.api;

import java.util.function.Function;

/** An area that is given as a geometry. It travels in the body of a request, since it may not fit in an address. */
public sealed interface DrawnArea extends Area permits PolygonArea, RouteArea {
    /** The body's member for the geometry. */
    String GEOMETRY = "intersects";

    /** The body's member for {@link #bufferMeters}. */
    String BUFFER = "buffer_m";

    int MAX_POINTS = 10_000;
    int MAX_BUFFER_METERS = 100_000;

    /** How far from the geometry a sensor may be. */
    double bufferMeters();

    /** How many positions its geometry has in all. */
    int points();

    /** The first position of its geometry. */
    @Override
    Point anchor();

    /** Calls the function for this area's shape. */
    <T> T matchDrawn(Function<PolygonArea, T> polygons, Function<RouteArea, T> route);

    @Override
    default <T> T match(
            Function<Circle, T> circle,
            Function<Box, T> box,
            Function<Everywhere, T> everywhere,
            Function<DrawnArea, T> drawn) {
        return drawn.apply(this);
    }

    @Override
    default boolean isEverywhere() {
        return false;
    }

    /** Refuses a geometry that has too many points. A reader may ask before it has read them all. */
    static void requireFewPoints(int points) {
        Refusal.require(points <= MAX_POINTS, GEOMETRY, "has more than " + MAX_POINTS + " points; simplify it");
    }
}
