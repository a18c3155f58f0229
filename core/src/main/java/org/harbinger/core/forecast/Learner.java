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
    private volatile Network published;

    Learner(Kind kind) {
        this.kind = kind;
        liveliness = new Liveliness(kind);
        slopes = new float[new Curve(kind).parameters.length];
        Network untrained = KindModel.untrained(kind).network();
        trainer = new Trainer(untrained, 0);
        published = untrained.copy();
    }

    /** The newest network, which never changes. Any thread. */
    Network network() {
        return published;
    }

    void adopt(KindModel model) {
        trainer = new Trainer(model.network(), 0);
        liveliness = new Liveliness(kind);
        readings = model.trained() ? SETTLED_READINGS : 0;
        published = model.network().copy();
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
            published = liveliness.applyTo(trainer.network());
        }
    }

    int bytes() {
        return Integer.BYTES + Liveliness.BYTES + trainer.bytes();
    }

    void write(ByteBuffer out) {
        trainer.write(out.putInt(readings));
        liveliness.write(out);
    }

    void read(ByteBuffer in) {
        readings = in.getInt();
        trainer.read(in);
        liveliness.read(in);
        published = liveliness.applyTo(trainer.network());
    }
}
