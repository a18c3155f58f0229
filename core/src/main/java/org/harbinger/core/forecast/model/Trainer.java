package org.harbinger.core.forecast.model;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Trains a network in place, a batch at a time, by gradient descent in which each weight's step is divided by the
 * recent size of its gradient (RMSProp). No step exceeds a few times the rate, so no reading can wreck the network.
 */
final class Trainer {
    static final int BATCH = 64;
    private static final float SQUARES_KEPT = 0.99f;

    private final NeuralNet network;
    private final float decay;
    private final NeuralNet meanSquares;
    /** By layer and example: the layer's inputs, and the slope of the loss in its outputs. */
    private final float[][][] inputs;

    private final float[][][] slopes;
    private int pending;
    private int batches;

    /** Each step also shrinks the weights, by {@code decay} times the rate. */
    Trainer(NeuralNet network, float decay) {
        this.decay = decay;
        this.network = network;
        int[] widths = network.widths();
        meanSquares = new NeuralNet(widths);
        inputs = new float[widths.length - 1][][];
        slopes = new float[widths.length - 1][][];
        for (int layer = 0; layer < inputs.length; layer++) {
            inputs[layer] = new float[BATCH][widths[layer]];
            slopes[layer] = new float[BATCH][widths[layer + 1]];
        }
    }

    NeuralNet network() {
        return network;
    }

    /** Adds an example that the network has just run. Returns whether it ended a batch, and so moved the weights. */
    boolean add(float[][] units, float[] outputSlopes, float rate) {
        for (int layer = 0; layer < inputs.length; layer++) {
            System.arraycopy(units[layer], 0, inputs[layer][pending], 0, units[layer].length);
        }
        System.arraycopy(outputSlopes, 0, slopes[slopes.length - 1][pending], 0, outputSlopes.length);
        if (++pending < BATCH) {
            return false;
        }
        pending = 0;
        batches = Math.min(batches + 1, 1000);
        for (int layer = inputs.length - 1; layer >= 0; layer--) {
            if (layer > 0) {
                passBack(layer);
            }
            descend(layer, rate);
        }
        return true;
    }

    private void passBack(int layer) {
        float[][] rows = network.layers[layer];
        float[][] columns = new float[rows[0].length][rows.length - 1];
        for (int row = 0; row < rows.length - 1; row++) {
            for (int column = 0; column < columns.length; column++) {
                columns[column][row] = rows[row][column];
            }
        }
        for (int example = 0; example < BATCH; example++) {
            float[] earlier = slopes[layer - 1][example];
            float[] units = inputs[layer][example];
            Arrays.fill(earlier, 0);
            NeuralNet.addRows(earlier, columns, slopes[layer][example]);
            for (int i = 0; i < earlier.length; i++) {
                earlier[i] *= Math.min(1, units[i] * 1e30f);
            }
        }
    }

    private void descend(int layer, float rate) {
        float[][] rows = network.layers[layer];
        float[] gradient = new float[rows[0].length];
        float[] factors = new float[BATCH];
        float fresh = Math.max(1 - SQUARES_KEPT, 1f / batches);
        for (int row = 0; row < rows.length; row++) {
            for (int example = 0; example < BATCH; example++) {
                factors[example] = row == rows.length - 1 ? 1 : inputs[layer][example][row];
            }
            Arrays.fill(gradient, 0);
            NeuralNet.addRows(gradient, slopes[layer], factors);
            float[] weights = rows[row];
            float[] squares = meanSquares.layers[layer][row];
            for (int i = 0; i < weights.length; i++) {
                squares[i] += fresh * (gradient[i] * gradient[i] + 1e-4f - squares[i]);
                weights[i] -= rate * (gradient[i] / (float) Math.sqrt(squares[i]) + decay * weights[i]);
            }
        }
    }

    int bytes() {
        int unitsInBatch = BATCH * Arrays.stream(network.widths()).sum();
        return 2 * network.bytes() + 2 * Integer.BYTES + unitsInBatch * Float.BYTES;
    }

    /** Writes the unfinished batch too, so that a replica restored from it goes on exactly as the others do. */
    void write(ByteBuffer out) {
        network.write(out);
        meanSquares.write(out);
        out.putInt(pending).putInt(batches);
        for (float[][] layer : inputs) {
            Floats.write(out, layer);
        }
        Floats.write(out, slopes[slopes.length - 1]);
    }

    void read(ByteBuffer in) {
        network.read(in);
        meanSquares.read(in);
        pending = in.getInt();
        batches = in.getInt();
        for (float[][] layer : inputs) {
            Floats.read(in, layer);
        }
        Floats.read(in, slopes[slopes.length - 1]);
    }
}
