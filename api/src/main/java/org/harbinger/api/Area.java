package org.harbinger.api;

/** Where a query looks. Edges are inside. */
public sealed interface Area {
    double EARTH_RADIUS_METERS = 6_371_008.8;
    Area EVERYWHERE = new Everywhere();

    /** A little over half way round the Earth: a circle with this radius holds every place. */
    double LONGEST_RADIUS_METERS = 20_100_000;

    /** The points within a great-circle distance of a centre. A radius past the longest is cut to that. */
    record Circle(double lat, double lon, double radiusMeters) implements Area {
        public Circle {
            requirePlace(lat, lon);
            Refusal.require(radiusMeters >= 0 && Double.isFinite(radiusMeters), "radius", "must not be negative");
            radiusMeters = Math.min(radiusMeters, LONGEST_RADIUS_METERS);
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
    }

    record Everywhere() implements Area {}

    static void requirePlace(double lat, double lon) {
        Refusal.require(Math.abs(lat) <= 90, "lat", "must be from -90 to 90");
        Refusal.require(Math.abs(lon) <= 180, "lon", "must be from -180 to 180");
    }
}
