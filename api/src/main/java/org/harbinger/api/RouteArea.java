package org.harbinger.api;

import java.util.function.Function;

/**
 * The places within a buffer of a line. A sensor's distance is how far along the line the point nearest to it is.
 *
 * @param reachMeters sensors farther along than this are outside. Only servers shorten it: an app uses {@link #of}.
 */
public record RouteArea(Positions line, double bufferMeters, double reachMeters) implements DrawnArea {
    /** More than the diagonal of a degree. */
    private static final double MOST_METERS_PER_DEGREE = 160_000;

    public RouteArea {
        Refusal.require(line.size() >= 2, GEOMETRY, "has a line of fewer than 2 positions");
        DrawnArea.requireFewPoints(line.size());
        Refusal.require(
                bufferMeters > 0 && bufferMeters <= MAX_BUFFER_METERS,
                BUFFER,
                "is required for a line, and must be above 0 and at most " + MAX_BUFFER_METERS);
    }

    public static RouteArea of(Positions line, double bufferMeters) {
        // With the buffer added, a short but wide route counts as a large query.
        return new RouteArea(line, bufferMeters, line.spanDegrees() * MOST_METERS_PER_DEGREE + bufferMeters);
    }

    @Override
    public int points() {
        return line.size();
    }

    @Override
    public <T> T matchDrawn(Function<PolygonArea, T> polygons, Function<RouteArea, T> route) {
        return route.apply(this);
    }

    @Override
    public Point anchor() {
        return line.point(0);
    }

    @Override
    public boolean hasDistances() {
        return true;
    }

    @Override
    public boolean measuresAlong() {
        return true;
    }

    @Override
    public Area within(double meters) {
        return meters < reachMeters ? new RouteArea(line, bufferMeters, meters) : this;
    }
}
