package org.harbinger.core.forecast.model;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.harbinger.api.Kind;

/**
 * Fits models to history: one for a kind, from a sample of its sensors, and then one for each sensor. The same
 * history and seed give the same bytes. Immutable, so any number of threads may fit sensors at once.
 */
public final class Fitter {
    /** A random sample of this many sensors is enough for {@link #train}. */
    public static final int SAMPLE_SENSORS = 4000;

    /** Examples in a row come from different days, or each batch would pull the network toward one sensor. */
    private static final int REHEARSALS = 256;

    private static final float RATE = 0.002f;
    private static final float WEIGHT_DECAY = 0.1f;
    /** More examples than this for each sensor-hour only teach the network the history by heart. */
    private static final int EXAMPLES_PER_HOUR = 30;

    /** After less history than this, over all sensors, shards teach a network as fast as an untrained one. */
    private static final int LEAST_HOURS = 7 * 24;

    /** How long to train for. */
    public enum Effort {
        /** About half a second of one core. */
        QUICK(60_000),
        /** Ten to fifteen seconds of one core. */
        THOROUGH(2_000_000);

        private final int examples;

        Effort(int examples) {
            this.examples = examples;
        }
    }

    private final Kind kind;
    private final KindModel kindModel;

    private Fitter(Kind kind, KindModel kindModel) {
        this.kind = kind;
        this.kindModel = kindModel;
    }

    /** Trains a kind's model on the calling thread. With no history it is the model that a new kind starts with. */
    public static Fitter train(Kind kind, List<History> sample, Effort effort, long seed) {
        List<History> usable = sample.stream()
                .map(history -> history.validFor(kind))
                .filter(history -> history.lastSampleMillis() != History.NONE)
                .toList();
        long hours = usable.stream()
                .mapToLong(history -> (history.endMillis() - history.startMillis()) / Profile.HOUR_MILLIS)
                .sum();
        long examples = Math.min(effort.examples, hours * EXAMPLES_PER_HOUR);
        if (examples == 0) {
            return new Fitter(kind, KindModel.untrained(kind));
        }
        SplittableRandom random = new SplittableRandom(seed);
        Trainer trainer = new Trainer(Predictor.untrained(kind, random.nextLong()), WEIGHT_DECAY);
        KindModel model = new KindModel(trainer.network(), Rhythm.fit(kind, usable), hours >= LEAST_HOURS);
        List<TrainingExamples> rehearsals = Stream.generate(() -> new TrainingExamples(kind, model, usable, random))
                .limit(REHEARSALS)
                .toList();
        for (long example = 0; example < examples; example++) {
            float left = 1 - (float) example / examples;
            rehearsals.get((int) (example % REHEARSALS)).teach(trainer, RATE * left);
        }
        return new Fitter(kind, model);
    }

    /** Takes up a kind's model from an earlier {@link #kindModel}. */
    public static Fitter of(Kind kind, byte[] kindModel) {
        return new Fitter(kind, KindModel.decode(kind, kindModel));
    }

    /** The bytes for {@code Forecaster.uploadKindModel}. */
    public byte[] kindModel() {
        return kindModel.encode(kind);
    }

    /** The bytes for {@code Forecaster.uploadModel}. Values that the kind cannot read count as gaps. */
    public byte[] fitSensor(History recorded) {
        History history = recorded.validFor(kind);
        SensorModel model = new SensorModel(kind);
        long lastMillis = history.lastSampleMillis();
        if (lastMillis == History.NONE) {
            return model.encode();
        }
        // A sensor that has stuck is judged by the habits that it had before.
        long changeMillis = history.lastChangeMillis();
        if (lastMillis - changeMillis > Profile.LONGEST_PAIR_MILLIS) {
            fit(model, history, changeMillis, lastMillis);
        }
        if (!model.isStuck()) {
            fit(model, history, lastMillis, lastMillis);
        }
        return model.encode();
    }

    private void fit(SensorModel model, History history, long habitsEndMillis, long lastMillis) {
        model.clear();
        model.profile.fit(
                history, kindModel.rhythm(), habitsEndMillis - Profile.FIT_MILLIS, habitsEndMillis + 1, lastMillis + 1);
        long fromMillis =
                Math.max(lastMillis - Profile.FIT_MILLIS, Math.min(lastMillis - Profile.DAY_MILLIS, habitsEndMillis));
        History.Cursor cursor = history.cursor(fromMillis);
        long timeMillis = cursor.seek(fromMillis);
        while (timeMillis < lastMillis) {
            model.observe(cursor.value(), timeMillis);
            timeMillis = Profile.nextSample(kind, cursor, timeMillis);
        }
        model.observe(history.cursor(lastMillis).value(), lastMillis);
    }
}
