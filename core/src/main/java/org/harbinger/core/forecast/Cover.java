package org.harbinger.core.forecast;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Which parts of a district a storm has reached. A storm's rim runs through districts, so each is divided into four
 * rows of four cells. A cell leans on its district until it has witnesses of its own, and the district on what its
 * surroundings suggest. One thread writes; others may read, and see counts that are a moment old.
 */
final class Cover {
    static final int SIDE = 4;
    static final int BYTES = 2 * (SIDE * SIDE + 1) * Float.BYTES;

    private static final int WHOLE = SIDE * SIDE;
    /** What is leant on counts as this many witnesses. */
    private static final float LEAN = 2;

    /** By cell and then in all, the sensors that have shown whether the storm reached them, and those that it did. */
    private final float[] witnesses = new float[WHOLE + 1];

    private final float[] reached = new float[WHOLE + 1];

    void note(int cell, boolean wasReached) {
        for (int part : new int[] {cell, WHOLE}) {
            witnesses[part]++;
            reached[part] += wasReached ? 1 : 0;
        }
    }

    /** The chance that a sensor in a cell was reached, given the share that was {@code expected} in the district. */
    float chance(int cell, float expected) {
        return Math.min(1, share(cell, share(WHOLE, expected)));
    }

    private float share(int part, float expected) {
        return (reached[part] + LEAN * expected) / (witnesses[part] + LEAN);
    }

    void clear() {
        Arrays.fill(witnesses, 0);
        Arrays.fill(reached, 0);
    }

    void write(ByteBuffer out) {
        Floats.write(out, witnesses, reached);
    }

    void read(ByteBuffer in, int version) {
        if (version == 1) {
            clear();
            witnesses[WHOLE] = (float) in.getInt();
            reached[WHOLE] = (float) in.getInt();
        } else {
            Floats.read(in, witnesses, reached);
        }
    }
}
