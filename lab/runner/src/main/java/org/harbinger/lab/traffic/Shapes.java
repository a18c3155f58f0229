package org.harbinger.lab.traffic;

import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.harbinger.api.Area;
import org.harbinger.api.PolygonArea;
import org.harbinger.api.Positions;
import org.harbinger.api.RouteArea;
import org.harbinger.field.scenario.Scenario.QuerySpec;

/** Draws random polygons and routes, about as large as a circle. */
final class Shapes {
    private static final int USUAL_POINTS = 24;
    private static final int HOLE_POINTS = 5;
    /** The checker's geometry is exact only this far from a line. */
    private static final double MOST_BUFFER_METERS = 300;

    private static final double METERS_PER_DEGREE = Math.toRadians(Area.EARTH_RADIUS_METERS);

    private Shapes() {}

    /** The shape that a line of the mix asks for, or else the circle itself. */
    static Area draw(QuerySpec line, Area.Circle circle, RandomGenerator random) {
        int points = line.points().orElse(USUAL_POINTS);
        return switch (line.shape().orElse("")) {
            case "polygon" ->
                PolygonArea.of(
                        wavyRing(circle, 1, points - HOLE_POINTS, random), wavyRing(circle, 0.25, HOLE_POINTS, random));
            case "route" -> route(circle, points, random);
            default -> circle;
        };
    }

    private static Positions wavyRing(Area.Circle circle, double size, int points, RandomGenerator random) {
        double phase = random.nextDouble(2 * Math.PI);
        return Positions.of(IntStream.range(0, points)
                .mapToObj(i -> {
                    double angle = 2 * Math.PI * (i % (points - 1)) / (points - 1);
                    return at(circle, angle, size * (0.8 + 0.2 * StrictMath.sin(5 * angle + phase)), 0);
                })
                .toList());
    }

    /** It winds from one side of the circle to the other. */
    private static Area route(Area.Circle circle, int points, RandomGenerator random) {
        double heading = random.nextDouble(2 * Math.PI);
        double bends = random.nextDouble(1, 8);
        Positions line = Positions.of(IntStream.range(0, points)
                .mapToDouble(i -> 2.0 * i / (points - 1) - 1)
                .mapToObj(ahead -> at(circle, heading, ahead, 0.3 * StrictMath.sin(bends * ahead)))
                .toList());
        return RouteArea.of(line, Math.min(MOST_BUFFER_METERS, circle.radiusMeters() / 5));
    }

    /** The place that is so many radii ahead and to the left of the centre. */
    private static Area.Point at(Area.Circle circle, double heading, double ahead, double left) {
        double degrees = circle.radiusMeters() / METERS_PER_DEGREE;
        double north = ahead * StrictMath.sin(heading) + left * StrictMath.cos(heading);
        double east = ahead * StrictMath.cos(heading) - left * StrictMath.sin(heading);
        return new Area.Point(
                circle.lat() + north * degrees,
                circle.lon() + east * degrees / StrictMath.cos(Math.toRadians(circle.lat())));
    }
}
