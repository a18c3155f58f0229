package org.harbinger.core.forecast;

import it.unimi.dsi.fastutil.doubles.Double2FloatFunction;
import it.unimi.dsi.fastutil.longs.Long2FloatFunction;
import org.harbinger.core.forecast.ModelRows.ModelScratch;
import org.harbinger.core.forecast.model.Curve;
import org.harbinger.core.forecast.model.Onset;
import org.harbinger.core.forecast.neighbours.Outlook;
import org.harbinger.core.search.ForecastTime;

/**
 * One sensor's {@link Chances} as of now, for a {@link LineTable} that is making or checking its lines. It says how long a line may
 * last, and whether it follows the forecast. It is valid only while the slot's lock is held.
 */
final class FullForecast {
    // A line is kept this long at most: as its district turns, once that has moved, and for the weather's sake.
    private static final int CHANGING_SECONDS = 4;
    private static final int MOVED_SECONDS = 60;
    private static final int CALM_SECONDS = 240;

    /** The life of a line for later adds to its span, and a longer line strays more often. */
    private static final int LATER_SECONDS = 120;

    /** An unsure forecast is the one that other sensors' readings change most, so it is checked this often. */
    private static final int UNSURE_SECONDS = 20;

    private static final float UNSURE_VARIANCE = 0.05f;

    /** Lines whose unsure chances have drifted this far are made again. */
    private static final float MOST_DRIFT = 0.01f;

    /** The lines that a table has for this sensor. */
    interface Lines {
        int count();

        double edge(int index);

        /** Zero if there is none at that index. */
        int line(int index);
    }

    final ModelScratch scratch;
    final int slot;
    final long nowMillis;

    private final Chances chances;
    private final Onset onset;
    private final Horizon horizon;
    private final Outlook outlook;

    /** After {@link ModelScratch#loadLast}. */
    FullForecast(Chances chances, Onset onset, Horizon horizon, ModelScratch scratch, int slot, long nowMillis) {
        this.chances = chances;
        this.onset = onset;
        this.horizon = horizon;
        this.scratch = scratch;
        this.slot = slot;
        this.nowMillis = nowMillis;
        this.outlook = chances.load(scratch, slot, nowMillis);
    }

    /** Whether a continuous value was read so recently that its distribution will widen many times over during one life. */
    boolean isWideningFast() {
        long ageMillis = scratch.track.ageMillis(nowMillis);
        return onset.covers(ageMillis) && ageMillis < 2_000L * CHANGING_SECONDS;
    }

    double highest() {
        return chances.highest(scratch, slot);
    }

    /** The chance of being at least at an edge at the time asked about. It holds until this object is used again. */
    Double2FloatFunction at(ForecastTime time) {
        return forecast(nowMillis, horizon.isPresent() ? nowMillis : time.atMillis());
    }

    /** How far along some lines the time asked about lies, from 0 to 1. */
    float along(Timing timing, ForecastTime time) {
        return (float) (timing.elapsedSeconds(nowMillis) + horizon.offsetSeconds(time)) / spanSeconds(timing);
    }

    /** The same, so many seconds along some lines. */
    Double2FloatFunction at(Timing timing, long seconds) {
        long atMillis = 1000 * (firstSecond(timing) + seconds);
        // A stored start is exact only to the second, and must not fall before the reading.
        long madeMillis = Math.max(timing.startMillis(), Math.min(nowMillis, scratch.track.lastMillis));
        return forecast(madeMillis, Math.max(madeMillis, atMillis));
    }

    private long firstSecond(Timing timing) {
        return Math.floorDiv(timing.startMillis(), 1000) + horizon.fromSeconds();
    }

    private Double2FloatFunction forecast(long madeMillis, long atMillis) {
        return horizon.isPresent()
                ? edge -> chances.atLeast(scratch, slot, outlook, edge, atMillis)
                : chances.forecast(scratch, slot, new ForecastTime(madeMillis, atMillis));
    }

    int spanSeconds(Timing timing) {
        return timing.straightSeconds() + horizon.widthSeconds();
    }

    /** The timing of lines that are made now. Those for the present end at the curve's next knot. */
    Timing newTiming() {
        int seconds = chances.isChanging(slot, nowMillis)
                ? CHANGING_SECONDS
                : outlook.isCalm() ? CALM_SECONDS : MOVED_SECONDS;
        long ageMillis = scratch.track.ageMillis(nowMillis);
        if (!horizon.isPresent()) {
            seconds = Math.min(seconds, LATER_SECONDS);
        } else if (nowMillis < scratch.track.lastMillis) {
            seconds = 1;
        } else {
            long knotMillis = Curve.nextKnotMillis(ageMillis);
            // At most knots a forecast only bends. Where another curve starts it jumps, so a line must stop short of
            // that.
            long roundUp = knotMillis % Curve.STRIDE_MILLIS == 0 ? 0 : 999;
            seconds = (int) Math.min(seconds, (knotMillis - ageMillis + roundUp) / 1000);
            if (onset.covers(ageMillis)) {
                // An onset is no straight line.
                seconds = Math.min(seconds, CHANGING_SECONDS + (int) (ageMillis / 2000));
            }
        }
        return new Timing(nowMillis, Math.max(1, seconds), seconds);
    }

    /**
     * Whether a line is near the forecast at an edge throughout its span. A forecast may turn back or jump at a knot, so each piece
     * between two knots is checked by itself.
     */
    boolean isFollowedBy(int line, double edge, Timing timing, float trueAtStart, float trueAtEnd) {
        int span = spanSeconds(timing);
        Long2FloatFunction straight = seconds -> ChanceLine.chance(line, (float) seconds / span);
        Long2FloatFunction truth = seconds -> at(timing, seconds).get(edge);
        float trueAtFrom = trueAtStart;
        for (long from = 0, to; from < span; from = to) {
            to = horizon.isPresent() ? span : Math.min(span, endOfPiece(timing, from));
            float trueAtTo = to == span ? trueAtEnd : truth.get(to);
            if (!ChanceLine.follows(straight, truth, from, trueAtFrom, to, trueAtTo, false)) {
                return false;
            }
            trueAtFrom = trueAtTo;
        }
        return true;
    }

    /** The second that holds a knot is a piece of its own. */
    private long endOfPiece(Timing timing, long fromSeconds) {
        long ageMillis = 1000 * (firstSecond(timing) + fromSeconds) - scratch.track.lastMillis;
        return fromSeconds + Math.max(1, (Curve.nextKnotMillis(ageMillis) - ageMillis - 1) / 1000);
    }

    /** The timing with which to store some lines: if any is unsure, its life ends when they are next to be checked. */
    Timing shortened(Timing timing, Lines lines) {
        int nextCheck = timing.elapsedSeconds(nowMillis) + UNSURE_SECONDS;
        boolean due = horizon.isPresent()
                && nextCheck < timing.lifeSeconds()
                && (leastSure(lines, false) >= 0 || leastSure(lines, true) >= 0);
        return due ? timing.lasting(nextCheck) : timing;
    }

    /** Gives some lines their whole life back, if that was {@link #shortened} and is over, and they are still right. */
    Timing prolonged(Timing timing, Lines lines) {
        Timing whole = timing.lasting(timing.straightSeconds());
        boolean holds = timing.lifeSeconds() > 0
                && !timing.covers(nowMillis)
                && whole.covers(nowMillis)
                && isStillRight(timing, lines, leastSure(lines, false))
                && isStillRight(timing, lines, leastSure(lines, true));
        return holds ? whole : timing;
    }

    private boolean isStillRight(Timing timing, Lines lines, int index) {
        if (index < 0) {
            return true;
        }
        int elapsed = timing.elapsedSeconds(nowMillis);
        float kept = ChanceLine.chance(lines.line(index), (float) elapsed / spanSeconds(timing));
        return Math.abs(kept - forecast(nowMillis, nowMillis).get(lines.edge(index))) < MOST_DRIFT;
    }

    /** The index of the line nearest an even chance on one side of the last value, or -1 if none there is unsure. */
    private int leastSure(Lines lines, boolean above) {
        int found = -1;
        float most = UNSURE_VARIANCE;
        for (int index = 0; index < lines.count(); index++) {
            float chance = LogOdds.chance(ChanceLine.startLevel(lines.line(index)));
            if (chance * (1 - chance) > most && (lines.edge(index) > scratch.track.value) == above) {
                most = chance * (1 - chance);
                found = index;
            }
        }
        return found;
    }
}
