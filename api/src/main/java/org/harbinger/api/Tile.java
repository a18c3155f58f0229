package org.harbinger.api;

/** A square of the usual web map, in the Web Mercator projection. {@code x} counts from the antimeridian, and {@code y} from the north. */
public record Tile(int zoom, int x, int y) {
    /** Such a tile is under 10 m wide. */
    public static final int MOST_ZOOM = 22;

    public Tile {
        Refusal.require(zoom >= 0 && zoom <= MOST_ZOOM, "z", "must be from 0 to " + MOST_ZOOM);
        int last = (1 << zoom) - 1;
        Refusal.require(x >= 0 && x <= last, "x", "must be from 0 to " + last + " at this zoom");
        Refusal.require(y >= 0 && y <= last, "y", "must be from 0 to " + last + " at this zoom");
    }

    /** It lacks the edges that it shares with the tiles to its east and south, so that no sensor is in two. */
    public Area.Box box() {
        double side = 1 << zoom;
        double east = 360 * (x + 1) / side - 180;
        return new Area.Box(
                360 * x / side - 180,
                Math.nextUp(latOf((y + 1) / side)),
                east == 180 ? east : Math.nextDown(east),
                latOf(y / side));
    }

    /** How far down the whole map a latitude is, from 0 to 1. */
    public static double downOf(double lat) {
        return 0.5 - StrictMath.log(StrictMath.tan(Math.PI / 4 + Math.toRadians(lat) / 2)) / (2 * Math.PI);
    }

    static double latOf(double down) {
        return Math.toDegrees(StrictMath.atan(StrictMath.sinh(Math.PI * (1 - 2 * down))));
    }
}
