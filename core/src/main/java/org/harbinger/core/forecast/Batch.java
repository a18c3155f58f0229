package org.harbinger.core.forecast;

import org.harbinger.api.Family;
import org.harbinger.api.Kind;

/**
 * Sums {@link Curve#atLeast} over many values and edges at one age, for a kind that is not two states. What the
 * questions share is worked out once, and the rest in flat loops. For one thread at a time.
 */
final class Batch {
    private final Kind kind;
    private final Curve curve;
    /** By question, how far its edge is above its value, and how many times it was asked. */
    private final double[] changes;

    private final float[] repeats;
    private final float[] distances;
    /** By knot, part and question, the chance of moving at least that far. At first, its log odds. */
    private final float[] chances;

    private final float[] weights = new float[Curve.PARTS];
    private int size;
    /** How many of the questions hold if the value stays, and how many more hold whatever happens. */
    private int trueIfStayed;

    private int certain;

    Batch(Kind kind, Curve curve, int capacity) {
        this.kind = kind;
        this.curve = curve;
        changes = new double[capacity];
        repeats = new float[capacity];
        distances = new float[capacity];
        chances = new float[2 * Curve.PARTS * capacity];
    }

    /** Asks for the chance that a value which was {@code last} is at least {@code edge}. */
    void add(double last, double edge) {
        if (edge <= kind.min() || edge > kind.max()) {
            certain += edge <= kind.min() ? 1 : 0;
            return;
        }
        trueIfStayed += last >= edge ? 1 : 0;
        double change = curve.changeTo(last, edge);
        // Counts shift by whole numbers, so their questions are few.
        for (int i = kind.family() == Family.COUNT ? size - 1 : -1; i >= 0; i--) {
            if (changes[i] == change) {
                repeats[i]++;
                return;
            }
        }
        changes[size] = change;
        repeats[size++] = 1;
    }

    /** Returns the sum of the chances at an age, and forgets the questions. */
    float drain(long ageMillis) {
        float sum = (float) certain;
        if (size > 0) {
            int knot = curve.knotBefore(ageMillis);
            float share = curve.shareOfSpan(knot, ageMillis);
            int half = Curve.PARTS * size;
            fillLogOdds(knot, 0);
            fillLogOdds(knot + 1, half);
            Maths.sigmoids(chances, 2 * half);
            sum += (1 - share) * sumAt(knot, 0) + share * sumAt(knot + 1, half);
        }
        size = 0;
        trueIfStayed = 0;
        certain = 0;
        return sum;
    }

    private void fillLogOdds(int knot, int from) {
        float tail = curve.tailAt(knot);
        double perTail = 1 / ((double) curve.unit * tail);
        for (int i = 0; i < size; i++) {
            distances[i] = tail * Maths.squash(Maths.narrow(changes[i] * perTail));
        }
        int at = knot * curve.width;
        for (int part = 0; part < Curve.PARTS; part++) {
            float perScale = Maths.exp(-curve.parameters[at + Curve.SCALE + part]);
            float centre = curve.parameters[at + Curve.CENTRE + part];
            for (int i = 0; i < size; i++) {
                chances[from + part * size + i] = centre - distances[i] * perScale;
            }
        }
    }

    private float sumAt(int knot, int from) {
        int at = knot * curve.width;
        curve.weigh(at, weights);
        float ifMoved = 0;
        for (int i = 0; i < size; i++) {
            float chance = 0;
            for (int part = 0; part < Curve.PARTS; part++) {
                chance += weights[part] * chances[from + part * size + i];
            }
            ifMoved += repeats[i] * chance;
        }
        float stays = curve.ageMillisAt(knot) == 0 ? 1 : Maths.sigmoid(curve.parameters[at]);
        return ifMoved + stays * (trueIfStayed - ifMoved);
    }
}
