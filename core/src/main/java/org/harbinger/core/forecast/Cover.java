package org.harbinger.core.forecast;

import java.nio.ByteBuffer;

/**
 * Which parts of a district a storm has reached. A storm's rim runs through districts, so each is divided into four
 * rows of four cells. A cell leans on its district until it has witnesses of its own, and the district on what its
 * surroundings suggest. One thread writes; any may read.
 */
final class Cover {
    static final int SIDE = 4;
    private static final int WHOLE = SIDE * SIDE;
    private static final int PARTS = WHOLE + 1;
    static final int BYTES = 2 * PARTS * Float.BYTES;

    /** What is leant on counts as this many witnesses. */
    private static final float LEAN = 2;
    /** Shared by all districts in calm, and never written. */
    private static final float[] NO_COUNTS = new float[2 * PARTS];

    /** By cell and then in all, the sensors that have shown whether the storm reached them; then those that it did. */
    private volatile float[] counts = NO_COUNTS;

    void note(int cell, boolean reached) {
        float[] next = counts.clone();
        for (int part : new int[] {cell, WHOLE}) {
            next[part]++;
            next[PARTS + part] += reached ? 1 : 0;
        }
        counts = next;
    }

    /** The chance that a sensor in a cell was reached, given the share that was {@code expected} in the district. */
    float chance(int cell, float expected) {
        float[] seen = counts;
        return share(seen, cell, share(seen, WHOLE, expected));
    }

    private static float share(float[] seen, int part, float expected) {
        return (seen[PARTS + part] + LEAN * expected) / (seen[part] + LEAN);
    }

    void clear() {
        counts = NO_COUNTS;
    }

    void write(ByteBuffer out) {
        Floats.write(out, counts);
    }

    void read(ByteBuffer in, int version) {
        float[] stored = new float[2 * PARTS];
        if (version == 1) {
            stored[WHOLE] = (float) in.getInt();
            stored[PARTS + WHOLE] = (float) in.getInt();
        } else {
            Floats.read(in, stored);
        }
        counts = stored[WHOLE] == 0 ? NO_COUNTS : stored;
    }
}
