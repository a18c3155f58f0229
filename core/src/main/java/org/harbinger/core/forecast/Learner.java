package org.harbinger.core.forecast;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.harbinger.api.Kind;

/**
 * Goes on training a shard's copy of the kind's network from its readings, each scored before it is learnt.
 *
 * <p>The planner picks its reads from what it has already seen, which leaves their likelihood unbiased. So every
 * reading counts alike, and they correct the network exactly where it is being used.
 */
final class Learner {
    private static final float SETTLED_RATE = 1e-4f;
    private static final float FIRST_RATE = 0.003f;
    /** An untrained network's rate halves over this many readings. */
    private static final int YOUNG_READINGS = 10_000;

    private static final int SETTLED_READINGS = 100 * YOUNG_READINGS;

    private final float[] slopes;
    private final Kind kind;
    private Trainer trainer;
    private Liveliness liveliness;
    private int readings;
    private volatile KindModel published;

    Learner(Kind kind) {
        this.kind = kind;
        liveliness = new Liveliness(kind);
        slopes = new float[new Curve(kind).parameters.length];
        published = KindModel.untrained(kind);
        trainer = new Trainer(published.network().copy(), 0);
    }

    /** The newest model, which never changes. Any thread. */
    KindModel model() {
        return published;
    }

    void adopt(KindModel model) {
        trainer = new Trainer(model.network().copy(), 0);
        liveliness = new Liveliness(kind);
        readings = model.trained() ? SETTLED_READINGS : 0;
        published = model;
    }

    /** Learns from the reading that follows the curve which {@code predictor} has just made. */
    void learn(Predictor predictor, double value, long ageMillis) {
        Arrays.fill(slopes, 0);
        predictor.curve.likelihood(predictor.model.track.value, value, ageMillis, slopes);
        for (float slope : slopes) {
            if (Float.isNaN(slope)) {
                return; // One sensor's absurd model must not spoil the whole kind's.
            }
        }
        readings = Math.min(readings + 1, SETTLED_READINGS);
        float rate = Math.max(SETTLED_RATE, FIRST_RATE * YOUNG_READINGS / (YOUNG_READINGS + readings));
        liveliness.note(slopes);
        if (trainer.add(predictor.units, slopes, rate)) {
            liveliness.settle(predictor.model.track.lastMillis + ageMillis);
            publish(published.rhythm());
        }
    }

    private void publish(Rhythm rhythm) {
        published = new KindModel(liveliness.applyTo(trainer.network()), rhythm, readings == SETTLED_READINGS);
    }

    int bytes() {
        return Integer.BYTES + Liveliness.BYTES + trainer.bytes() + Rhythm.BYTES;
    }

    void write(ByteBuffer out) {
        trainer.write(out.putInt(readings));
        liveliness.write(out);
        published.rhythm().write(out);
    }

    /** Reads a version of {@link Envelope#SHARED_STATE}. Of an earlier one's training, only the weights go on. */
    void read(ByteBuffer in, int version) {
        boolean earlier = version < 3;
        readings = in.getInt();
        Trainer stored = new Trainer(new NeuralNet(earlier ? Predictor.firstWidths(kind) : Predictor.widths(kind)), 0);
        stored.read(in);
        trainer = earlier ? new Trainer(stored.network().widenedTo(Predictor.widths(kind)), 0) : stored;
        liveliness.read(in);
        publish(earlier ? Rhythm.NONE : Rhythm.read(in, Envelope.SHARED_STATE));
    }
}
