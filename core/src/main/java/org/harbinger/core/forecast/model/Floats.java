package org.harbinger.core.forecast.model;

import java.nio.ByteBuffer;

/** Arrays of floats in stored formats. */
public final class Floats {
    private Floats() {}

    public static void write(ByteBuffer out, float[]... rows) {
        for (float[] row : rows) {
            for (float x : row) {
                out.putFloat(x);
            }
        }
    }

    /** In two bytes each, to about three digits. */
    static void writeRoughly(ByteBuffer out, float[]... rows) {
        for (float[] row : rows) {
            for (float x : row) {
                out.putShort(Maths.shorten(x));
            }
        }
    }

    static void readRoughly(ByteBuffer in, float[]... rows) {
        for (float[] row : rows) {
            for (int i = 0; i < row.length; i++) {
                row[i] = Maths.widen(in.getShort());
            }
        }
    }

    /** Returns the largest size among those read, which is NaN if one is. */
    public static float read(ByteBuffer in, float[]... rows) {
        float largest = 0;
        for (float[] row : rows) {
            for (int i = 0; i < row.length; i++) {
                row[i] = in.getFloat();
                largest = Math.max(largest, Math.abs(row[i]));
            }
        }
        return largest;
    }
}
