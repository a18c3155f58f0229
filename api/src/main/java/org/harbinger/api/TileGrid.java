package org.harbinger.api;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The totals of a search in each cell of a {@link Tile}. Cells are numbered row by row from the north-west. One thread adds to it, and
 * once that has ended any may read it.
 */
public final class TileGrid {
    /** Of a grid that is shown. With twice as many, a tile that is full could pass 200 kB. */
    public static final int SIDE = 32;

    /** Why a tile is refused. It has no way to say that a part is missing. */
    public static final String INCOMPLETE = "part of the cluster did not answer, so the tile could lack sensors";

    // A cell's numbers: one for each label, and then how many sensors have a probability.
    private static final int FORECAST = Label.values().length;
    private static final int STRIDE = FORECAST + 1;
    private static final int CELL_BYTES = STRIDE * Integer.BYTES + Double.BYTES;

    private static final int[] NO_NUMBERS = {};

    private final Tile tile;
    private final int side;
    private final double west;
    private final double columnsPerDegree;

    // By row. A row is made when it gets its first sensor, since a shard lies in only a few.
    private final int[][] numbers;
    private final double[][] expected;

    /** The latitude of each edge between rows, negated so that they rise. Comparing with these spares a logarithm for each sensor. */
    private final double[] edges;

    private int lastRow;

    /** A grid to be shown. */
    public TileGrid(Tile tile) {
        this(tile, SIDE);
    }

    /** A grid to count in. That of a {@linkplain Tile#source source} is fine enough for every tile that is cut from it. */
    public static TileGrid toCount(Tile tile) {
        return new TileGrid(tile, SIDE << tile.finerZoomsServed());
    }

    private TileGrid(Tile tile, int side) {
        this.tile = tile;
        this.side = side;
        double tiles = 1 << tile.zoom();
        west = 360 * tile.x() / tiles - 180;
        columnsPerDegree = side * tiles / 360;
        numbers = new int[side][];
        Arrays.fill(numbers, NO_NUMBERS);
        expected = new double[side][];
        edges = new double[side + 1];
        Arrays.setAll(edges, row -> -Tile.latOf((tile.y() + (double) row / side) / tiles));
    }

    /** Counts a sensor. It is quickest when neighbours follow each other. {@code probability} is NaN if it has none. */
    public void add(double lat, double lon, int labelOrdinal, float probability) {
        int row = rowOf(lat);
        int column = columnOf(lon);
        int[] own = made(row);
        own[column * STRIDE + labelOrdinal]++;
        if (probability >= 0) {
            own[column * STRIDE + FORECAST]++;
            expected[row][column] += probability;
        }
    }

    public TileGrid addAll(Rows rows) {
        for (int row = 0; row < rows.size(); row++) {
            add(rows.lat(row), rows.lon(row), rows.label(row).ordinal(), rows.probability(row));
        }
        return this;
    }

    /** Takes back a sensor that was counted twice. Its label may have changed since, in which case any that its cell has will do. */
    public void remove(double lat, double lon, Label label, float probability) {
        int row = rowOf(lat);
        int column = columnOf(lon);
        int[] own = made(row);
        int first = column * STRIDE;
        IntStream.concat(IntStream.of(label.ordinal()), IntStream.range(0, FORECAST))
                .filter(counted -> own[first + counted] > 0)
                .findFirst()
                .ifPresent(counted -> own[first + counted]--);
        int forecast = own[first + FORECAST] - (probability >= 0 ? 1 : 0);
        own[first + FORECAST] =
                Math.max(0, Math.min(forecast, counts(row * side + column).inScope()));
        double sum = expected[row][column] - (probability >= 0 ? probability : 0);
        expected[row][column] = Math.max(0, Math.min(sum, own[first + FORECAST]));
    }

    private int rowOf(double lat) {
        if (-lat < edges[lastRow] || -lat >= edges[lastRow + 1]) {
            int found = Arrays.binarySearch(edges, -lat);
            lastRow = Math.max(0, Math.min(found >= 0 ? found : -found - 2, side - 1));
        }
        return lastRow;
    }

    private int columnOf(double lon) {
        return Math.max(0, Math.min((int) ((lon - west) * columnsPerDegree), side - 1));
    }

    private int[] made(int row) {
        if (numbers[row].length == 0) {
            numbers[row] = new int[side * STRIDE];
            expected[row] = new double[side];
        }
        return numbers[row];
    }

    /** The grid that is shown for this tile, or for one that has it as its source. */
    public TileGrid cut(Tile part) {
        int depth = part.zoom() - tile.zoom();
        int span = side >> depth;
        int merged = span / SIDE;
        int firstRow = (part.y() - (tile.y() << depth)) * span;
        int firstColumn = (part.x() - (tile.x() << depth)) * span;
        TileGrid shown = new TileGrid(part);
        for (int row = 0; row < span; row++) {
            int[] from = numbers[firstRow + row];
            for (int column = 0; column < span && from.length > 0; column++) {
                int[] to = shown.made(row / merged);
                for (int i = 0; i < STRIDE; i++) {
                    to[column / merged * STRIDE + i] += from[(firstColumn + column) * STRIDE + i];
                }
                shown.expected[row / merged][column / merged] += expected[firstRow + row][firstColumn + column];
            }
        }
        return shown;
    }

    /** The cells that have sensors. */
    public int[] filled() {
        IntStream.Builder cells = IntStream.builder();
        for (int row = 0; row < side; row++) {
            int[] own = numbers[row];
            for (int first = 0; first < own.length; first += STRIDE) {
                if ((own[first] | own[first + 1] | own[first + 2] | own[first + 3]) != 0) {
                    cells.add(row * side + first / STRIDE);
                }
            }
        }
        return cells.build().toArray();
    }

    public Counts counts() {
        return IntStream.of(filled()).mapToObj(this::counts).reduce(Counts.NONE, Counts::plus);
    }

    public double expectedMatches() {
        return IntStream.of(filled()).mapToDouble(this::expectedMatches).sum();
    }

    /** This and the next two are for a cell that is {@link #filled}. */
    public Counts counts(int cell) {
        int[] own = numbers[cell / side];
        int first = cell % side * STRIDE;
        return new Counts(own[first], own[first + 1], own[first + 2], own[first + 3]);
    }

    public double expectedMatches(int cell) {
        return expected[cell / side][cell % side];
    }

    /** The mean over the cell's sensors that have a probability, or NaN if none has. */
    public double meanProbability(int cell) {
        return expectedMatches(cell) / numbers[cell / side][cell % side * STRIDE + FORECAST];
    }

    /** At most 1.8 MB. */
    public long heapBytes() {
        return Arrays.stream(numbers).filter(row -> row.length > 0).count() * side * CELL_BYTES;
    }

    /** For another server to add to a like grid, with {@link #addPacked}. */
    public byte[] packed() {
        int[] filled = filled();
        ByteBuffer out = ByteBuffer.allocate(filled.length * (Character.BYTES + CELL_BYTES));
        for (int cell : filled) {
            out.putChar((char) cell).putDouble(expectedMatches(cell));
            for (int i = 0; i < STRIDE; i++) {
                out.putInt(numbers[cell / side][cell % side * STRIDE + i]);
            }
        }
        return out.array();
    }

    public TileGrid addPacked(ByteBuffer in) {
        while (in.hasRemaining()) {
            int cell = in.getChar();
            int[] own = made(cell / side);
            expected[cell / side][cell % side] += in.getDouble();
            for (int i = 0; i < STRIDE; i++) {
                own[cell % side * STRIDE + i] += in.getInt();
            }
        }
        return this;
    }
}
