package org.harbinger.core.forecast.model;

import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import org.harbinger.api.Kind;

/**
 * A source of training examples. It reads one day of one sensor's history as sparsely as the planner would, asks for a
 * forecast after each reading, and marks it against the full history. Then it draws another sensor and day.
 *
 * <p>The profile is fitted without that day, or the network would learn to trust it as it never can in service. Some
 * days start with little history or none, and some have an outage, so that neither is new when it happens.
 */
final class TrainingExamples {
    private static final float SHORTEST_GAP_MILLIS = 90_000;
    private static final float LONGEST_USUAL_GAP_MILLIS = 7_200_000;
    /** Fewer than a day's readings at the shortest gaps, which would otherwise crowd out all others. */
    private static final int EXAMPLES_PER_DAY = 40;

    /** Some examples look far ahead even from close readings, as after an upload of history or when demand leaves. */
    private static final float NEGLECTED_SHARE = 0.15f;

    private static final long NEGLECT_MILLIS = 3 * Profile.HOUR_MILLIS;

    private final KindModel kindModel;
    private final List<History> histories;
    private final RandomGenerator random;
    private final SensorModel model;
    private final Predictor predictor;
    private final float[] slopes;

    private History.Cursor cursor;
    private long nextMillis = History.NONE;
    private long endMillis;
    private float usualGapMillis;

    /** The network of {@code kindModel} is the one in training. */
    TrainingExamples(Kind kind, KindModel kindModel, List<History> histories, RandomGenerator random) {
        this.kindModel = kindModel;
        this.histories = histories;
        this.random = random;
        model = new SensorModel(kind);
        predictor = new Predictor(model);
        slopes = new float[predictor.curve.parameters.length];
        cursor = histories.getFirst().cursor(0);
    }

    /** Offers the trainer one example, unless the history has a gap there. */
    void teach(Trainer trainer, float rate) {
        if (nextMillis >= endMillis) {
            beginDay();
            return;
        }
        History.Cursor marker;
        do {
            model.learn(cursor.value(), nextMillis, kindModel.rhythm());
            marker = cursor.copy();
            nextMillis = cursor.seek(nextMillis + nextGapMillis());
        } while (nextMillis < endMillis && random.nextFloat() * Profile.DAY_MILLIS > usualGapMillis * EXAMPLES_PER_DAY);
        boolean neglected = random.nextFloat() < NEGLECTED_SHARE;
        long untilMillis = neglected ? model.track.lastMillis + NEGLECT_MILLIS : nextMillis;
        long unreadMillis = Math.min(untilMillis, endMillis) - model.track.lastMillis;
        predictor.predict(kindModel, Curve.strideAt(random.nextLong(unreadMillis)));
        if (mark(marker)) {
            trainer.add(predictor.units, slopes, rate);
        }
    }

    /** Scores the curve on the sample nearest to each knot. */
    private boolean mark(History.Cursor marker) {
        Curve curve = predictor.curve;
        long lastMillis = model.track.lastMillis;
        long markedMillis = lastMillis;
        Arrays.fill(slopes, 0);
        for (int knot = curve.stride == 0 ? 1 : 0; knot < Curve.KNOTS; knot++) {
            long sampleMillis = marker.seek(Math.max(markedMillis + 1, lastMillis + curve.ageMillisAt(knot) - 45_000));
            if (sampleMillis > lastMillis + curve.ageMillisAt(Curve.KNOTS - 1) + Profile.STEP_MILLIS) {
                break;
            }
            curve.likelihood(model.track.value, marker.value(), sampleMillis - lastMillis, slopes);
            markedMillis = sampleMillis;
        }
        return markedMillis > lastMillis;
    }

    private void beginDay() {
        History history = histories.get(random.nextInt(histories.size()));
        long spanMillis = history.endMillis() - history.startMillis();
        long dayMillis = Math.min(Profile.DAY_MILLIS, spanMillis / 3 + 1);
        long fromMillis = history.startMillis() + random.nextLong(-dayMillis / 2, spanMillis + 1);
        endMillis = fromMillis + dayMillis - Math.min(Profile.HOUR_MILLIS, dayMillis / 4);
        usualGapMillis = SHORTEST_GAP_MILLIS * spread(1, LONGEST_USUAL_GAP_MILLIS / SHORTEST_GAP_MILLIS);
        model.clear();
        float draw = random.nextFloat();
        long warmFromMillis = fromMillis;
        if (draw > 0.05f) {
            boolean young = draw < 0.15f;
            long knownMillis = young ? random.nextLong(3 * Profile.DAY_MILLIS) : Profile.FIT_MILLIS / 2;
            long resumeMillis = young ? history.endMillis() : fromMillis + dayMillis;
            model.profile.fit(history, kindModel.rhythm(), fromMillis - knownMillis, fromMillis, resumeMillis);
            warmFromMillis -= Math.min(knownMillis, Profile.DAY_MILLIS);
        }
        cursor = history.cursor(warmFromMillis);
        nextMillis = cursor.seek(warmFromMillis);
        while (nextMillis < fromMillis) {
            model.observe(cursor.value(), nextMillis);
            nextMillis = cursor.seek(nextMillis + Math.max(nextGapMillis(), (fromMillis - nextMillis) / 8));
        }
    }

    private long nextGapMillis() {
        if (random.nextFloat() * 3 * Profile.DAY_MILLIS < usualGapMillis) {
            return (long) (Profile.HOUR_MILLIS * spread(2, 24));
        }
        return (long) (usualGapMillis * spread(0.4f, 2.5f) * spread(0.4f, 2.5f));
    }

    /** A draw whose logarithm is uniform. */
    private float spread(float least, float most) {
        return least * Maths.exp(random.nextFloat() * Maths.log(most / least));
    }
}
