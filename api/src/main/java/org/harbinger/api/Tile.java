package org.harbinger.api;

/** A square of the usual web map, in the Web Mercator projection. {@code x} counts from the antimeridian, and {@code y} from the north. */
public record Tile(int zoom, int x, int y) {
    /** Such a tile is under 10 m wide. */
    public static final int MOST_ZOOM = 22;

    /** One count serves the tiles of so many zooms. */
    private static final int ZOOMS_A_SOURCE = 4;

    /** From here on a tile is under 10 km wide, and is counted by itself. */
    private static final int LEAST_OWN_ZOOM = 12;

    public Tile {
        Refusal.require(zoom >= 0 && zoom <= MOST_ZOOM, "z", "must be from 0 to " + MOST_ZOOM);
        int last = (1 << zoom) - 1;
        Refusal.require(x >= 0 && x <= last, "x", "must be from 0 to " + last + " at this zoom");
        Refusal.require(y >= 0 && y <= last, "y", "must be from 0 to " + last + " at this zoom");
    }

    /** The tile whose {@link #box} this is. */
    public static Tile of(Area.Box box) {
        int tiles = (int) Math.round(360 / (box.east() - box.west()));
        return new Tile(Integer.numberOfTrailingZeros(tiles), (int) Math.round((box.west() + 180) / 360 * tiles), (int)
                Math.round(downOf(box.north()) * tiles));
    }

    /** The tile from whose count this one can be cut: the one round it at zoom 0, 4 or 8, or else itself. */
    public Tile source() {
        int depth = zoom < LEAST_OWN_ZOOM ? zoom % ZOOMS_A_SOURCE : 0;
        return new Tile(zoom - depth, x >> depth, y >> depth);
    }

    int finerZoomsServed() {
        return zoom < LEAST_OWN_ZOOM && zoom % ZOOMS_A_SOURCE == 0 ? ZOOMS_A_SOURCE - 1 : 0;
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
