package org.harbinger.core.forecast.model;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.harbinger.api.Kind;

/**
 * Goes on training a shard's copy of the kind's network from its readings, each scored before it is learnt.
 *
 * <p>The planner picks its reads from what it has already seen, which leaves their likelihood unbiased. So every
 * reading counts alike, and they correct the network exactly where it is being used.
 */
public final class Learner {
    private static final float SETTLED_RATE = 1e-4f;
    private static final float FIRST_RATE = 0.003f;
    /** An untrained network's rate halves over this many readings. */
    private static final int YOUNG_READINGS = 10_000;

    private static final int SETTLED_READINGS = 100 * YOUNG_READINGS;

    /** Of the last log loss, in each parameter of its curve. */
    public final float[] slopes;

    public final Onset onset;
    public final KindSwing swing = new KindSwing();

    private final Kind kind;
    private Trainer trainer;
    private int readings;
    private volatile KindModel published;

    public Learner(Kind kind) {
        this.kind = kind;
        slopes = new float[new Curve(kind).parameters.length];
        onset = new Onset(kind);
        published = KindModel.untrained(kind);
        trainer = new Trainer(published.network().copy(), 0);
    }

    /** The newest model, which never changes. Any thread. */
    public KindModel model() {
        return published;
    }

    public void adopt(KindModel model) {
        trainer = new Trainer(model.network().copy(), 0);
        readings = model.trained() ? SETTLED_READINGS : 0;
        published = model;
    }

    /** Learns from the reading that follows the curve which {@code predictor} has just made, unless it is absurd. */
    public boolean learn(Predictor predictor, double value, long ageMillis, LearningRules rules) {
        Arrays.fill(slopes, 0);
        double last = predictor.model.track.value;
        if (rules.learnsOnset() && onset.covers(ageMillis)) {
            onset.learn(predictor.curve, last, value, ageMillis, slopes);
        } else {
            predictor.curve.likelihood(last, value, ageMillis, slopes);
        }
        for (float slope : slopes) {
            if (Float.isNaN(slope)) {
                return false; // One sensor's absurd model must not spoil the whole kind's.
            }
        }
        readings = Math.min(readings + 1, SETTLED_READINGS);
        float rate = Math.max(SETTLED_RATE, FIRST_RATE * YOUNG_READINGS / (YOUNG_READINGS + readings));
        if (trainer.add(predictor.units, slopes, rate)) {
            publish(published.rhythm());
        }
        return true;
    }

    private void publish(Rhythm rhythm) {
        published = new KindModel(trainer.network().copy(), rhythm, readings == SETTLED_READINGS);
    }

    /** Whether any reading has taught it since it began or adopted an untrained model. */
    public boolean hasLearnt() {
        return readings > 0;
    }

    /** The newest model, as it forecasts under a spread of {@code ResidualFilter}. */
    public KindModel widened(float spread) {
        NeuralNet network = published.network().copy();
        widen(network, spread);
        return new KindModel(network, published.rhythm(), published.trained());
    }

    private void widen(NeuralNet network, float spread) {
        Curve biases = new Curve(kind);
        float[] outputBiases = network.outputBiases();
        biases.tilt(0, 0, spread);
        for (int i = 0; i < outputBiases.length; i++) {
            outputBiases[i] += biases.parameters[i];
        }
    }

    public int bytes() {
        return Integer.BYTES + trainer.bytes() + Rhythm.BYTES + Onset.BYTES + KindSwing.BYTES;
    }

    public void write(ByteBuffer out) {
        trainer.write(out.putInt(readings));
        published.rhythm().write(out);
    }

    /** Reads a version of {@link Envelope#SHARED_STATE}. */
    public void read(ByteBuffer in, int version) {
        readings = in.getInt();
        trainer.read(in);
        if (version == 3) {
            // Its liveliness was a spread that the biases carried, followed by the state of its filter.
            widen(trainer.network(), in.getFloat());
            in.position(in.position() + 3 * Float.BYTES + Long.BYTES);
        }
        publish(Rhythm.read(in, Envelope.SHARED_STATE));
    }
}
