package org.harbinger.core.arm;

import org.harbinger.core.softstate.SoftState;

/**
 * Corrects a forecast's chance of a crossing, for its size, its age and its {@link Exit}. One thread writes; any may read.
 *
 * <p>The plain forecast was trained on readings taken at any moment. A report is taken at the start of a move, and often
 * of a spike, so what follows it is different, and different each way. This is a logistic regression on top of the plain
 * forecast, fitted one case at a time by an extended Kalman filter whose weights may drift.
 */
final class Recalibration {
    private static final int FEATURES = 7;
    private static final double PRIOR_VARIANCE = 0.1;
    /** Of each weight, for each case: it then rests on the last few thousand. */
    private static final double DRIFT_VARIANCE = 2e-6;

    private static final float SUREST = 1e-4f;
    private static final double USUAL_AGE_MILLIS = 150_000;
    private static final double LEAST_AGE_MILLIS = 10_000;

    private final double[][] covariance = new double[FEATURES][FEATURES];
    private volatile double[] weights = new double[FEATURES];

    Recalibration() {
        for (int i = 0; i < FEATURES; i++) {
            covariance[i][i] = PRIOR_VARIANCE;
        }
    }

    float risk(float plainRisk, float ageMillis, Exit exit) {
        return (float) chance(features(plainRisk, ageMillis, exit));
    }

    void learn(float plainRisk, float ageMillis, Exit exit, boolean crossed) {
        double[] features = features(plainRisk, ageMillis, exit);
        double chance = chance(features);
        double[] gain = new double[FEATURES];
        for (int i = 0; i < FEATURES; i++) {
            gain[i] = dot(covariance[i], features);
        }
        double information = chance * (1 - chance);
        double damping = 1 / (1 + information * dot(gain, features));
        double[] next = weights.clone();
        for (int i = 0; i < FEATURES; i++) {
            next[i] += damping * gain[i] * ((crossed ? 1 : 0) - chance);
            for (int j = 0; j < FEATURES; j++) {
                covariance[i][j] -= damping * information * gain[i] * gain[j];
            }
            covariance[i][i] += covariance[i][i] < PRIOR_VARIANCE ? DRIFT_VARIANCE : 0;
        }
        SoftState.requireFinite(dot(next, next));
        weights = next;
    }

    /** The first is the plain forecast's log odds. */
    private static double[] features(float plainRisk, float ageMillis, Exit exit) {
        float risk = Math.clamp(plainRisk, SUREST, 1 - SUREST);
        double logOdds = StrictMath.log(risk / (1 - risk));
        double logAge = StrictMath.log(Math.max(LEAST_AGE_MILLIS, ageMillis) / USUAL_AGE_MILLIS);
        int way = exit.way();
        return new double[] {logOdds, 1, way, logAge, way * logAge, exit.place(), way * exit.place()};
    }

    private double chance(double[] features) {
        return 1 / (1 + StrictMath.exp(-features[0] - dot(weights, features)));
    }

    private static double dot(double[] a, double[] b) {
        double sum = 0;
        for (int i = 0; i < FEATURES; i++) {
            sum += a[i] * b[i];
        }
        return sum;
    }
}
