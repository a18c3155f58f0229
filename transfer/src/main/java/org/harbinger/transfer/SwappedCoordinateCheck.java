package org.harbinger.transfer;

/**
 * Where a file's places are. It finds the rows whose latitude and longitude are swapped yet both in range: such a row
 * lies almost alone, while its mirror image lies among many others.
 */
final class SwappedCoordinateCheck {
    private static final int CELL_DEGREES = 5;
    private static final int CELLS = 180 / CELL_DEGREES + 3;
    private static final int TIMES_AS_MANY = 10;

    /** For each cell, the places in it and in the eight around it. Only places that have a mirror image count. */
    private final long[][] near = new long[CELLS][CELLS];

    void add(double lat, double lon) {
        if (Math.abs(lon) <= 90) {
            for (int row = cell(lat) - 1; row <= cell(lat) + 1; row++) {
                for (int column = cell(lon) - 1; column <= cell(lon) + 1; column++) {
                    near[row][column]++;
                }
            }
        }
    }

    boolean looksSwapped(double lat, double lon) {
        return Math.abs(lon) <= 90 && near[cell(lon)][cell(lat)] >= TIMES_AS_MANY * near[cell(lat)][cell(lon)];
    }

    private static int cell(double degrees) {
        return 1 + (int) ((degrees + 90) / CELL_DEGREES);
    }
}
