package org.harbinger.api;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The totals of a search in each cell of a {@link Tile}. Cells are numbered row by row from the north-west. One thread adds to it, and
 * once that has ended any may read it.
 */
public final class TileGrid {
    /** With twice as many, a tile that is full could pass 200 kB. */
    public static final int SIDE = 32;

    /** Why a tile is refused. It has no way to say that a part is missing. */
    public static final String INCOMPLETE = "part of the cluster did not answer, so the tile could lack sensors";

    private static final int CELLS = SIDE * SIDE;

    // A cell's numbers: one for each label, and then how many sensors have a probability.
    private static final int FORECAST = Label.values().length;
    private static final int STRIDE = FORECAST + 1;
    private static final int PACKED_CELL_BYTES = Short.BYTES + STRIDE * Integer.BYTES + Double.BYTES;

    public static final int HEAP_BYTES = CELLS * (STRIDE * Integer.BYTES + Double.BYTES);

    private final int[] numbers = new int[CELLS * STRIDE];
    private final double[] expected = new double[CELLS];
    private final double west;
    private final double columnsPerDegree;

    /** The northern edge of each row. Comparing with these spares a logarithm for each sensor. */
    private final double[] norths = new double[SIDE];

    private int lastRow;

    /** {@code box} is that of a tile. */
    public TileGrid(Area.Box box) {
        west = box.west();
        columnsPerDegree = SIDE / (box.east() - box.west());
        double top = Tile.downOf(box.north());
        double height = Tile.downOf(box.south()) - top;
        Arrays.setAll(norths, row -> Tile.latOf(top + height * row / SIDE));
    }

    /** Counts a sensor. It is quickest when neighbours follow each other. {@code probability} is NaN if it has none. */
    public void add(double lat, double lon, int labelOrdinal, float probability) {
        int cell = cellOf(lat, lon);
        numbers[cell * STRIDE + labelOrdinal]++;
        if (probability >= 0) {
            numbers[cell * STRIDE + FORECAST]++;
            expected[cell] += probability;
        }
    }

    public TileGrid addAll(Rows rows) {
        for (int row = 0; row < rows.size(); row++) {
            add(rows.lat(row), rows.lon(row), rows.label(row).ordinal(), rows.probability(row));
        }
        return this;
    }

    /** Takes back a sensor that was counted twice. Its label may have changed since, in which case any that its cell has will do. */
    public void remove(Rows rows, int row) {
        int cell = cellOf(rows.lat(row), rows.lon(row));
        int first = cell * STRIDE;
        IntStream.concat(IntStream.of(rows.label(row).ordinal()), IntStream.range(0, FORECAST))
                .filter(label -> numbers[first + label] > 0)
                .findFirst()
                .ifPresent(label -> numbers[first + label]--);
        float probability = rows.probability(row);
        int forecast = numbers[first + FORECAST] - (probability >= 0 ? 1 : 0);
        numbers[first + FORECAST] = Math.max(0, Math.min(forecast, counts(cell).inScope()));
        expected[cell] =
                Math.max(0, Math.min(expected[cell] - (probability >= 0 ? probability : 0), numbers[first + FORECAST]));
    }

    private int cellOf(double lat, double lon) {
        int row = lastRow;
        while (row > 0 && lat > norths[row]) {
            row--;
        }
        while (row < SIDE - 1 && lat <= norths[row + 1]) {
            row++;
        }
        lastRow = row;
        return row * SIDE + Math.max(0, Math.min((int) ((lon - west) * columnsPerDegree), SIDE - 1));
    }

    /** The cells that have sensors. */
    public int[] filled() {
        return IntStream.range(0, CELLS)
                .filter(cell -> counts(cell).inScope() > 0)
                .toArray();
    }

    public Counts counts() {
        return IntStream.range(0, CELLS).mapToObj(this::counts).reduce(Counts.NONE, Counts::plus);
    }

    public Counts counts(int cell) {
        int first = cell * STRIDE;
        return new Counts(numbers[first], numbers[first + 1], numbers[first + 2], numbers[first + 3]);
    }

    public double expectedMatches(int cell) {
        return expected[cell];
    }

    /** The mean over the cell's sensors that have a probability, or NaN if none has. */
    public double meanProbability(int cell) {
        return expected[cell] / numbers[cell * STRIDE + FORECAST];
    }

    /** For another server to give to {@link #addPacked}. */
    public byte[] packed() {
        int[] filled = filled();
        ByteBuffer out = ByteBuffer.allocate(filled.length * PACKED_CELL_BYTES);
        for (int cell : filled) {
            out.putShort((short) cell).putDouble(expected[cell]);
            for (int i = 0; i < STRIDE; i++) {
                out.putInt(numbers[cell * STRIDE + i]);
            }
        }
        return out.array();
    }

    public TileGrid addPacked(ByteBuffer in) {
        while (in.hasRemaining()) {
            int cell = in.getShort();
            expected[cell] += in.getDouble();
            for (int i = 0; i < STRIDE; i++) {
                numbers[cell * STRIDE + i] += in.getInt();
            }
        }
        return this;
    }
}
