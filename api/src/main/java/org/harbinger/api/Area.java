package org.harbinger.api;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Where a query looks. Edges are inside.
 *
 * <p>Code that searches asks an area what it needs to know, and not which shape it is. Code that must know the shape uses
 * {@link #match} or a switch with no default, so that the compiler finds every such place when a shape is added.
 */
public sealed interface Area permits Area.Circle, Area.Box, Area.Everywhere, DrawnArea {
    double EARTH_RADIUS_METERS = 6_371_008.8;
    Area EVERYWHERE = new Everywhere();

    /** A little over half way round the Earth: a circle with this radius holds every place. */
    double LONGEST_RADIUS_METERS = 20_100_000;

    /** A place, in degrees. */
    record Point(double lat, double lon) {}

    /** Calls the function for this area's shape. It stands in for a switch in the modules that run on Java 17. */
    <T> T match(
            Function<Circle, T> circle,
            Function<Box, T> box,
            Function<Everywhere, T> everywhere,
            Function<DrawnArea, T> drawn);

    /** The place by which a query is routed and counted, and from which any distances are measured. Null for everywhere. */
    @Nullable
    Point anchor();

    /** Whether its sensors have distances. If so, {@code top} ranks by them and pages follow them. */
    boolean hasDistances();

    /** Whether those distances are along a route, and not straight from the anchor. Rows then call them {@code along_m}. */
    boolean measuresAlong();

    /** The greatest distance that a sensor in it can have. Infinite if it has no distances. */
    double reachMeters();

    /** The part of it up to a distance, or all of it if it has no distances. */
    Area within(double meters);

    boolean isEverywhere();

    /** The points within a great-circle distance of a centre. A radius past the longest is cut to that. */
    record Circle(double lat, double lon, double radiusMeters) implements Area {
        public Circle {
            requirePlace(lat, lon);
            Refusal.require(radiusMeters >= 0 && Double.isFinite(radiusMeters), "radius", "must not be negative");
            radiusMeters = Math.min(radiusMeters, LONGEST_RADIUS_METERS);
        }

        @Override
        public <T> T match(
                Function<Circle, T> circle,
                Function<Box, T> box,
                Function<Everywhere, T> everywhere,
                Function<DrawnArea, T> drawn) {
            return circle.apply(this);
        }

        @Override
        public Point anchor() {
            return new Point(lat, lon);
        }

        @Override
        public boolean measuresAlong() {
            return false;
        }

        @Override
        public boolean hasDistances() {
            return true;
        }

        @Override
        public boolean isEverywhere() {
            return false;
        }

        @Override
        public double reachMeters() {
            return radiusMeters;
        }

        @Override
        public Area within(double meters) {
            return meters < radiusMeters ? new Circle(lat, lon, meters) : this;
        }
    }

    /** A box in degrees. It crosses the antimeridian when west is greater than east. */
    record Box(double west, double south, double east, double north) implements Area {
        public Box {
            Refusal.require(
                    Math.abs(west) <= 180 && Math.abs(east) <= 180, "bbox", "needs west and east from -180 to 180");
            Refusal.require(
                    -90 <= south && south <= north && north <= 90,
                    "bbox",
                    "needs south and north from -90 to 90, south first");
        }

        @Override
        public <T> T match(
                Function<Circle, T> circle,
                Function<Box, T> box,
                Function<Everywhere, T> everywhere,
                Function<DrawnArea, T> drawn) {
            return box.apply(this);
        }

        @Override
        public Point anchor() {
            return new Point((south + north) / 2, west <= east ? (west + east) / 2 : 180);
        }

        @Override
        public boolean measuresAlong() {
            return false;
        }

        @Override
        public boolean hasDistances() {
            return false;
        }

        @Override
        public boolean isEverywhere() {
            return false;
        }

        @Override
        public double reachMeters() {
            return Double.POSITIVE_INFINITY;
        }

        @Override
        public Area within(double meters) {
            return this;
        }
    }

    record Everywhere() implements Area {
        @Override
        public <T> T match(
                Function<Circle, T> circle,
                Function<Box, T> box,
                Function<Everywhere, T> everywhere,
                Function<DrawnArea, T> drawn) {
            return everywhere.apply(this);
        }

        @Override
        public @Nullable Point anchor() {
            return null;
        }

        @Override
        public boolean measuresAlong() {
            return false;
        }

        @Override
        public boolean hasDistances() {
            return false;
        }

        @Override
        public boolean isEverywhere() {
            return true;
        }

        @Override
        public double reachMeters() {
            return Double.POSITIVE_INFINITY;
        }

        @Override
        public Area within(double meters) {
            return this;
        }
    }

    static void requirePlace(double lat, double lon) {
        Refusal.require(Math.abs(lat) <= 90, "lat", "must be from -90 to 90");
        Refusal.require(Math.abs(lon) <= 180, "lon", "must be from -180 to 180");
    }
}
