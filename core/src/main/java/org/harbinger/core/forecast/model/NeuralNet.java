package org.harbinger.core.forecast.model;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.random.RandomGenerator;

/**
 * A small fully connected network with rectified hidden units. Any thread may run one that nobody is training.
 *
 * <p>A layer has a row of weights for each input, and a last row of biases. Every inner loop adds multiples of
 * whole rows to another, which the JIT turns into vector instructions.
 */
final class NeuralNet {
    final float[][][] layers;

    /** All weights zero. */
    NeuralNet(int... widths) {
        layers = new float[widths.length - 1][][];
        for (int layer = 0; layer < layers.length; layer++) {
            layers[layer] = new float[widths[layer] + 1][widths[layer + 1]];
        }
    }

    int[] widths() {
        int[] widths = new int[layers.length + 1];
        widths[0] = layers[0].length - 1;
        for (int layer = 0; layer < layers.length; layer++) {
            widths[layer + 1] = layers[layer][0].length;
        }
        return widths;
    }

    /** Draws the hidden layers. The last stays zero, so an untrained network outputs zeros. */
    void randomize(RandomGenerator random) {
        for (int layer = 0; layer < layers.length - 1; layer++) {
            int inputs = layers[layer].length - 1;
            float most = Maths.sqrt(4f / inputs);
            for (int input = 0; input < inputs; input++) {
                float[] row = layers[layer][input];
                for (int i = 0; i < row.length; i++) {
                    row[i] = random.nextFloat(-most, most);
                }
            }
        }
    }

    /** Room for one value a unit, from the inputs to the outputs. */
    static float[][] newUnits(int[] widths) {
        return Arrays.stream(widths).mapToObj(float[]::new).toArray(float[][]::new);
    }

    /** Fills {@code units} from its first row. */
    void run(float[][] units) {
        for (int layer = 0; layer < layers.length; layer++) {
            float[][] rows = layers[layer];
            float[] out = units[layer + 1];
            System.arraycopy(rows[rows.length - 1], 0, out, 0, out.length);
            addRows(out, rows, units[layer]);
            if (layer < layers.length - 1) {
                for (int i = 0; i < out.length; i++) {
                    out[i] = Math.max(0, out[i]);
                }
            }
        }
    }

    /** Adds each row times its factor, four at a time, since a loop this short costs most in starting. */
    static void addRows(float[] sum, float[][] rows, float[] factors) {
        int row = 0;
        for (; row + 4 <= factors.length; row += 4) {
            float[] a = rows[row];
            float[] b = rows[row + 1];
            float[] c = rows[row + 2];
            float[] d = rows[row + 3];
            float timesA = factors[row];
            float timesB = factors[row + 1];
            float timesC = factors[row + 2];
            float timesD = factors[row + 3];
            for (int i = 0; i < sum.length; i++) {
                sum[i] += (a[i] * timesA + b[i] * timesB) + (c[i] * timesC + d[i] * timesD);
            }
        }
        for (; row < factors.length; row++) {
            for (int i = 0; i < sum.length; i++) {
                sum[i] += rows[row][i] * factors[row];
            }
        }
    }

    float[] outputBiases() {
        float[][] rows = layers[layers.length - 1];
        return rows[rows.length - 1];
    }

    NeuralNet copy() {
        NeuralNet copy = new NeuralNet(widths());
        for (int layer = 0; layer < layers.length; layer++) {
            for (int row = 0; row < layers[layer].length; row++) {
                System.arraycopy(layers[layer][row], 0, copy.layers[layer][row], 0, layers[layer][row].length);
            }
        }
        return copy;
    }

    int bytes() {
        return Arrays.stream(layers)
                .mapToInt(rows -> rows.length * rows[0].length * Float.BYTES)
                .sum();
    }

    void write(ByteBuffer out) {
        for (float[][] rows : layers) {
            Floats.write(out, rows);
        }
    }

    /** Returns the largest size among the weights read, which is NaN if one is. */
    float read(ByteBuffer in) {
        float largest = 0;
        for (float[][] rows : layers) {
            largest = Math.max(largest, Floats.read(in, rows));
        }
        return largest;
    }
}
