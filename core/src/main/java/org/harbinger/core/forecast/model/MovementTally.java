package org.harbinger.core.forecast.model;

import java.util.function.IntUnaryOperator;

/** Movement and its exposure in each direction, summed by the part of a day or a week in which it fell. */
final class MovementTally {
    final double[][] moved;
    final double[][] exposed;

    private final int parts;
    private final long partMillis;

    MovementTally(int parts, long partMillis) {
        this.parts = parts;
        this.partMillis = partMillis;
        moved = new double[2][parts];
        exposed = new double[2][parts];
    }

    void add(int direction, long atMillis, float movement, float steps) {
        int part = Math.floorMod(atMillis / partMillis, parts);
        moved[direction][part] += movement;
        exposed[direction][part] += steps;
    }

    /** Of Poisson counts, up to a constant, if the parts of each group share a rate. Groups are numbered as parts are. */
    double logLikelihood(IntUnaryOperator groupOfPart) {
        double sum = 0;
        for (int direction = 0; direction < moved.length; direction++) {
            double[] groupMoved = new double[parts];
            double[] groupExposed = new double[parts];
            for (int part = 0; part < parts; part++) {
                groupMoved[groupOfPart.applyAsInt(part)] += moved[direction][part];
                groupExposed[groupOfPart.applyAsInt(part)] += exposed[direction][part];
            }
            for (int group = 0; group < parts; group++) {
                double count = groupMoved[group];
                sum += count > 0 ? count * StrictMath.log(count / groupExposed[group]) : 0;
            }
        }
        return sum;
    }
}
