package org.harbinger.core.forecast.neighbours;

import java.util.List;
import java.util.function.IntSupplier;
import org.harbinger.api.Family;
import org.harbinger.core.forecast.model.Curve;
import org.harbinger.core.forecast.model.LearningRules;
import org.harbinger.core.forecast.model.Maths;
import org.harbinger.core.forecast.model.Profile;
import org.harbinger.core.forecast.model.SensorModel;
import org.harbinger.core.forecast.model.Track;
import org.harbinger.core.forecast.neighbours.Corroboration.Place;
import org.jspecify.annotations.Nullable;

/**
 * How one sensor would follow a {@link ChangepointHypothesis} of its district, from its last reading on. For one thread at a time, and
 * for the sensor whose model and curve are loaded.
 *
 * <p>The sensor's <em>anchor</em> is its reading from before the district moved. What it did between that and its last
 * reading shows whether it follows, and how far, and so what it will give back when the move is undone.
 */
public abstract sealed class ShiftResponse permits StateShiftResponse, LevelShiftResponse {
    /** Stands for a capacity of the most that the sensor has been seen to hold. */
    static final int FULL_AT_RECORD = -1;

    /** Neighbours hear of a turn once this many readings have borne it out, or once a level's has its {@link Corroboration}. */
    static final float CONFIRMATIONS = 5;

    /**
     * The most weight that a forecast gives to turns which have no {@link Corroboration} near its sensor. That is enough to leave the
     * sensor unchecked, and too little to move the middle of its distribution.
     */
    static final float MOST_UNCONFIRMED = 0.3f;

    /** A sensor may make a move this long before its district dates it, since the others may report only once an hour. */
    static final long MOST_LEAD_MILLIS = Profile.HOUR_MILLIS;

    private static final long STAGGER_REACH_MILLIS = 150_000;
    private static final float LEAST_CHANCE = 0.02f;

    final SensorModel model;
    final Track track;
    final Curve curve;

    /** The moment of the forecast or the reading, and the last reading's age then. */
    long atMillis;

    long ageMillis;
    /** From the district's centre, in its radii. */
    float east;

    float north;

    /** As {@link #standAt} takes it. */
    int capacity;
    /** As {@link #standAt} takes them. */
    LearningRules rules = LearningRules.CURRENT;
    /** Of the outlook in hand. */
    long periodMillis;

    // Times on the clock of the hypothesis in hand, which runs late for a sensor that its front reaches late.
    long anchorMillis;
    long lastMillis;
    long nowMillis;
    /** The last reading's time, or else that of a step which came sooner or later here than in the district. */
    long fromMillis;

    /** The other side of such a step, and the chance of that. */
    private long otherFromMillis;

    Place where = new Place(0, 0, 1);
    float nearbyMeters;

    private float otherChance;
    private float partOfMoves;

    ShiftResponse(SensorModel model, Curve curve) {
        this.model = model;
        this.track = model.track;
        this.curve = curve;
    }

    static ShiftResponse of(SensorModel model, Curve curve, Scale scale) {
        return model.kind.family() == Family.TWO_STATE
                ? new StateShiftResponse(model, curve)
                : new LevelShiftResponse(model, curve, scale);
    }

    /** Whether the hypothesis could change the forecast of a sensor last read at that time. */
    static boolean concerns(ChangepointHypothesis hypothesis, long lastMillis) {
        return !hypothesis.isCalm()
                && (hypothesis.last().lastMillis() > lastMillis - STAGGER_REACH_MILLIS
                        || hypothesis.level(lastMillis) != 0);
    }

    /** Call first, once the model and the curve for that moment are loaded. */
    void lookAt(long millis) {
        atMillis = millis;
        ageMillis = track.ageMillis(millis);
    }

    /**
     * Call for each sensor, before {@link #lookAt}.
     *
     * @param capacity the most that a count can hold, 0 if that is unknown, or {@link #FULL_AT_RECORD}
     * @param rules those of the reading in hand, or the current ones for a forecast
     */
    final void standAt(District district, double lat, double lon, int capacity, LearningRules rules) {
        this.rules = rules;
        this.capacity = capacity;
        where = new Place((float) lat, (float) lon, district.eastShrink());
        nearbyMeters = district.nearbyMeters;
        east = district.eastOf(lon);
        north = district.northOf(lat);
    }

    /**
     * The chance that the sensor is at least at an edge inside the kind's range, given that chance if it were alone.
     *
     * @param confirmedOnly whether each hypothesis stops at its first turn that is not confirmed here
     */
    final float atLeast(Outlook outlook, double edge, float alone, boolean confirmedOnly) {
        float sum = 0;
        partOfMoves = 0;
        periodMillis = outlook.periodMillis();
        for (ChangepointHypothesis hypothesis : outlook.hypotheses()) {
            place(hypothesis);
            long untilMillis = confirmedOnly ? Math.min(nowMillis, confirmedUntilMillis(hypothesis)) : nowMillis;
            nowMillis = confirmedOnly ? Math.max(fromMillis, untilMillis) : nowMillis;
            float chance = atLeastFromPlace(hypothesis, edge, alone);
            partOfMoves += hypothesis.weight * partOfMovesFromPlace();
            if (otherChance * hypothesis.weight > LEAST_CHANCE) {
                fromMillis = otherFromMillis;
                nowMillis = confirmedOnly ? Math.max(fromMillis, untilMillis) : nowMillis;
                chance += otherChance * (atLeastFromPlace(hypothesis, edge, alone) - chance);
            }
            sum += hypothesis.weight * chance;
        }
        // Values near the limits of a float can overflow.
        return Float.isNaN(sum) ? alone : Math.clamp(sum, 0, 1);
    }

    /** From 0 to 1, the part of the sensor's forecast that must leave out the turns which are not confirmed here. */
    final float partHeldBack(Outlook outlook) {
        float unconfirmed = 0;
        for (ChangepointHypothesis hypothesis : outlook.hypotheses()) {
            long untilMillis = confirmedUntilMillis(hypothesis);
            if (untilMillis < hypothesis.turnMillis()) {
                place(hypothesis);
                long sinceMillis = Math.max(fromMillis, untilMillis);
                float squared = Maths.square(hypothesis.distance(sinceMillis, nowMillis))
                        + hypothesis.variance(sinceMillis, nowMillis)
                        + hypothesis.stagger(sinceMillis, Math.max(sinceMillis, nowMillis));
                // A turn counts in full once it stands out from what the sensor does alone, or has overflowed.
                float part = squared / Maths.square(ownSpread());
                unconfirmed += hypothesis.weight * (part < 1 ? part : 1);
            }
        }
        return unconfirmed > MOST_UNCONFIRMED ? 1 - MOST_UNCONFIRMED / unconfirmed : 0;
    }

    /** The last moment before the first of its turns that the sensors near this one have not confirmed. */
    private long confirmedUntilMillis(ChangepointHypothesis hypothesis) {
        return hypothesis.turnAfter(
                        hypothesis.corroboration.at(where, nearbyMeters).throughMillis())
                - 1;
    }

    /** From 0 to 1, the share of the time since the last reading in which no sensors near this one have been seen to go along. */
    final float shareUnseen(ChangepointHypothesis hypothesis) {
        long seenMillis = hypothesis.corroboration.at(where, nearbyMeters).readMillis();
        return seenMillis <= track.lastMillis
                ? 1
                : Math.max(0, (float) (atMillis - seenMillis) / Math.max(1, ageMillis));
    }

    /** Notes in each hypothesis the latest of its turns that a reading shows this sensor to have made. */
    final void corroborate(List<ChangepointHypothesis> hypotheses, double value, IntSupplier idHash) {
        for (ChangepointHypothesis hypothesis : hypotheses) {
            if (!hypothesis.corroboration.lacks(where, hypothesis, hypothesis.turnMillis())) {
                continue;
            }
            place(hypothesis);
            long turnMillis = hypothesis.turnMillis();
            while (turnMillis != Track.NEVER
                    && !hasGoneAlong(hypothesis, Math.max(fromMillis, turnMillis - 1), value)) {
                turnMillis = hypothesis.turnBefore(turnMillis);
            }
            if (hypothesis.corroboration.lacks(where, hypothesis, turnMillis)) {
                hypothesis.corroboration =
                        hypothesis.corroboration.with(idHash.getAsInt(), where, turnMillis, atMillis);
            }
        }
    }

    /** Whether the turns since a moment undo those between the last reading and then, so that a sensor which made them all has not changed. */
    final boolean isBackAgain(ChangepointHypothesis hypothesis, long sinceMillis) {
        return Math.abs(hypothesis.distance(fromMillis, nowMillis))
                < 2 * ChangepointHypothesis.UNDO_DOUBT * Math.abs(hypothesis.distance(sinceMillis, nowMillis));
    }

    /** From 0 to 1, how far the last {@link #atLeast} rested on the district's moves, and not on the sensor's own curve. */
    public final float partOfMoves() {
        return partOfMoves > 0 ? Math.min(1, partOfMoves) : 0; // Absurd values can make it NaN.
    }

    /** Corrects the hypothesis by a reading, and returns the reading's likelihood under it as it was. */
    final float teach(ChangepointHypothesis hypothesis, double value, LearningRules rules) {
        place(hypothesis);
        return teachFromPlace(hypothesis, value, rules);
    }

    /** Notes that this sensor has been seen to follow the hypothesis, for a format that stores that. */
    final void extend(ChangepointHypothesis hypothesis, LearningRules rules) {
        if (rules == LearningRules.UNCORROBORATED) {
            hypothesis.extent = hypothesis.extent.with(where.lat(), where.lon());
        }
    }

    /** Teaches the shard's {@link SizeEffect} by a reading, before the hypothesis has learnt that. */
    void teachSize(ChangepointHypothesis hypothesis, double value) {}

    /** Whether the hypothesis moved this sensor between its anchor and its last reading, so that the anchor is to be kept. */
    final boolean wasMoved(ChangepointHypothesis hypothesis) {
        place(hypothesis);
        return isFarFromAnchor(hypothesis.distance(anchorMillis, fromMillis));
    }

    /** Whether the hypothesis, more than the sensor's own life, explains a reading. */
    final boolean isMoved(ChangepointHypothesis hypothesis, double value) {
        place(hypothesis);
        return followed(hypothesis, value);
    }

    /** Whether a reading shows that the sensor went with a district that has moved. */
    abstract boolean followed(ChangepointHypothesis hypothesis, double value);

    /** Works out on which side of a step the last reading fell, from the time and from what it showed. */
    final void place(ChangepointHypothesis hypothesis) {
        long delayMillis = hypothesis.uptake.delayMillis(east, north);
        nowMillis = atMillis - delayMillis;
        lastMillis = track.lastMillis - delayMillis;
        anchorMillis = lastMillis - (long) (1000 * track.anchorSeconds);
        fromMillis = lastMillis;
        otherChance = 0;
        long stepMillis = hypothesis.stepNear(fromMillis, STAGGER_REACH_MILLIS);
        if (stepMillis == Track.NEVER || stepMillis <= anchorMillis) {
            return;
        }
        float lead = (fromMillis - stepMillis) / (1000 * hypothesis.uptake.stepStaggerSeconds());
        float prior = 0.5f + 0.5f * lead / Maths.sqrt(1 + lead * lead);
        float after = prior * likelihoodOfLast(hypothesis, hypothesis.distance(anchorMillis, stepMillis));
        float before = (1 - prior) * likelihoodOfLast(hypothesis, hypothesis.distance(anchorMillis, stepMillis - 1));
        fromMillis = after > before ? stepMillis : stepMillis - 1;
        otherFromMillis = after > before ? stepMillis - 1 : stepMillis;
        otherChance = Math.min(after, before) / (after + before + Float.MIN_NORMAL);
    }

    /** From 0 to 1, how much of its district a hypothesis has been seen to move. */
    abstract float shareMoved(ChangepointHypothesis hypothesis);

    /** Whether a move ends by letting go of the sensors that it took, so that its end has no size of its own. */
    boolean isLetGo(LearningRules rules) {
        return false;
    }

    /** After {@link #place}: whether a reading shows that the sensor went as the hypothesis has since a moment, and not only until then. */
    abstract boolean hasGoneAlong(ChangepointHypothesis hypothesis, long sinceMillis, double value);

    /** About how far the sensor may have gone alone since its last reading, as a move's distance. */
    abstract float ownSpread();

    /** Anything smaller is weather. */
    abstract float leastMove();

    /** The variance of what one reading says of a distance, for an ordinary sensor that follows. */
    abstract float noise();

    /** From 0 to 1, how far one reading goes toward telling a move from none. */
    abstract float clarity();

    /** Of the last reading given the anchor, if the district went this far between them. */
    abstract float likelihoodOfLast(ChangepointHypothesis hypothesis, float distance);

    /** Whether a distance stands out from what the sensor did alone between its anchor and its last reading. */
    abstract boolean isFarFromAnchor(float distance);

    abstract float atLeastFromPlace(ChangepointHypothesis hypothesis, double edge, float alone);

    /** As {@link #partOfMoves}, for the last {@link #atLeastFromPlace}. */
    float partOfMovesFromPlace() {
        return 1;
    }

    abstract float teachFromPlace(ChangepointHypothesis hypothesis, double value, LearningRules rules);

    /** Offers the moves that would explain a reading which the hypothesis does not, had they begun at that time. */
    abstract void suggest(
            ChangepointHypothesis hypothesis, double value, long startMillis, LearningRules rules, Suggestions out);

    /** A hypothesis that explains a reading without the turns that this one has made since the sensor's last, or null. */
    @Nullable
    ChangepointHypothesis plainer(ChangepointHypothesis hypothesis, double value, float weight) {
        return null;
    }

    /** Takes hypotheses that would explain a reading. */
    interface Suggestions {
        /** The likelihood is the reading's, averaged over the sizes that such a move might have had. */
        void add(ChangepointHypothesis before, Move move, float likelihood);

        /** Takes a new account of a move that the hypothesis already has. */
        void revise(ChangepointHypothesis without, Move move, float likelihood);
    }
}
