package org.harbinger.core.forecast;

import it.unimi.dsi.fastutil.doubles.Double2FloatFunction;
import org.harbinger.core.forecast.ModelRows.ModelScratch;
import org.harbinger.core.search.ForecastTime;

/**
 * Which times a {@link SketchCache} forecasts, and for how long it keeps the result. Each method takes a scratch on which
 * {@link Chances#load} has put the sensor as of now, and the outlook which that returned.
 */
sealed interface Horizon {
    /** A sketch is kept this long at most: as its district turns, once that has moved, and for the weather's sake. */
    int CHANGING_SECONDS = 4;

    int MOVED_SECONDS = 60;
    int CALM_SECONDS = 240;

    /** How many times a sketch has. */
    int times();

    /** The timing of a sketch that is made now. */
    Timing timing(ModelScratch scratch, int slot, Outlook outlook, long nowMillis);

    /** The chance of being at least at an edge, at one of the times. It holds until the scratch is used again. */
    Double2FloatFunction forecast(ModelScratch scratch, int slot, Outlook outlook, Timing timing, int time);

    /** The timing of a sketch whose chances are known. */
    default Timing shortened(Timing timing, Sketch sketch, long nowMillis) {
        return timing;
    }

    /** Gives the scratch's sketch its whole life back, if that was {@link #shortened} and the sketch is still right. */
    default Timing prolonged(ModelScratch scratch, int slot, Outlook outlook, Timing timing, long nowMillis) {
        return timing;
    }

    private static int lifeSeconds(Outlook outlook) {
        return outlook.hypotheses().isEmpty() ? CALM_SECONDS : MOVED_SECONDS;
    }

    /** For queries about now: the two ends of the straight part of the forecast from now on. */
    record Present(Chances chances, Onset onset) implements Horizon {
        /** An unsure forecast is the one that other sensors' readings change most, so it is checked this often. */
        private static final int UNSURE_SECONDS = 20;

        private static final float UNSURE_VARIANCE = 0.05f;
        /** A sketch whose unsure chances have drifted this far is made again. */
        private static final float TOLERANCE = 0.01f;

        @Override
        public int times() {
            return 2;
        }

        @Override
        public Timing timing(ModelScratch scratch, int slot, Outlook outlook, long nowMillis) {
            long ageMillis = scratch.track.ageMillis(nowMillis);
            long straightMillis = scratch.curve.ageMillisAt(scratch.curve.knotBefore(ageMillis) + 1) - ageMillis;
            int seconds = nowMillis < scratch.track.lastMillis
                    ? 1
                    : Math.clamp(Math.ceilDiv(straightMillis, 1000), 1, lifeSeconds(outlook));
            if (chances.isChanging(slot, nowMillis)) {
                seconds = Math.min(seconds, CHANGING_SECONDS);
            } else if (onset.covers(ageMillis)) {
                // An onset is no straight line.
                seconds = Math.min(seconds, CHANGING_SECONDS + (int) (ageMillis / 2000));
            }
            return new Timing(nowMillis, seconds, seconds);
        }

        @Override
        public Double2FloatFunction forecast(ModelScratch scratch, int slot, Outlook outlook, Timing timing, int time) {
            long atMillis = timing.millisAt(time);
            return edge -> chances.atLeast(scratch, slot, outlook, edge, atMillis);
        }

        @Override
        public Timing shortened(Timing timing, Sketch sketch, long nowMillis) {
            boolean unsure = leastSure(sketch, false) >= 0 || leastSure(sketch, true) >= 0;
            return unsure ? timing.endingWithin(UNSURE_SECONDS, nowMillis) : timing;
        }

        @Override
        public Timing prolonged(ModelScratch scratch, int slot, Outlook outlook, Timing timing, long nowMillis) {
            Timing whole = timing.lasting(timing.stepSeconds());
            boolean holds = !timing.covers(nowMillis)
                    && whole.covers(nowMillis)
                    && isStillRight(scratch, slot, outlook, timing, leastSure(scratch.sketch, false), nowMillis)
                    && isStillRight(scratch, slot, outlook, timing, leastSure(scratch.sketch, true), nowMillis);
            return holds ? whole : timing;
        }

        private boolean isStillRight(
                ModelScratch scratch, int slot, Outlook outlook, Timing timing, int point, long nowMillis) {
            if (point < 0) {
                return true;
            }
            Sketch sketch = scratch.sketch;
            float along = (nowMillis - timing.startMillis()) / (1000f * timing.stepSeconds());
            float kept = (1 - along) * LogOdds.chance(sketch.levels[0][point])
                    + along * LogOdds.chance(sketch.levels[1][point]);
            return Math.abs(kept
                            - chances.atLeast(
                                    scratch, slot, outlook, sketch.edgeAt(sketch.positions[point]), nowMillis))
                    < TOLERANCE;
        }

        /** The point nearest an even chance on one side of the last value, or -1 if none there is unsure. */
        private static int leastSure(Sketch sketch, boolean above) {
            int found = -1;
            float most = UNSURE_VARIANCE;
            for (int point = 0; point < sketch.size; point++) {
                float chance = LogOdds.chance(sketch.levels[0][point]);
                if ((sketch.positions[point] > Axis.LAST_VALUE) == above && chance * (1 - chance) > most) {
                    most = chance * (1 - chance);
                    found = point;
                }
            }
            return found;
        }
    }

    /** For queries about a later time: now, in two minutes, and at twice the lead each time, up to 64 minutes. */
    record Ahead(Chances chances) implements Horizon {
        private static final int STEP_SECONDS = 120;

        @Override
        public int times() {
            return Sketch.MOST_TIMES;
        }

        @Override
        public Timing timing(ModelScratch scratch, int slot, Outlook outlook, long nowMillis) {
            int seconds = chances.isChanging(slot, nowMillis) ? CHANGING_SECONDS : lifeSeconds(outlook);
            return new Timing(nowMillis, STEP_SECONDS, seconds);
        }

        @Override
        public Double2FloatFunction forecast(ModelScratch scratch, int slot, Outlook outlook, Timing timing, int time) {
            return chances.forecast(scratch, slot, new ForecastTime(timing.startMillis(), timing.millisAt(time)));
        }
    }
}
