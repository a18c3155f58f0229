package org.harbinger.core.forecast.neighbours;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import org.harbinger.core.forecast.model.Maths;
import org.harbinger.core.forecast.model.Profile;

/**
 * What a district believed after its last reading, for any thread.
 *
 * @param hypotheses copies of the few that matter, with weights that add up to one
 * @param doubt from 0 to 1, how much of what the district is doing now another reading would settle
 * @param unconfirmed the weight of the hypotheses that have moved most sensors far, in a last turn that too few have confirmed
 * @param turnsPerSecond the chance of a turn that no reading has shown, each second since {@code readMillis}
 * @param patrolSeconds how long after {@code readMillis} it is due a patrol
 * @param disturbance from 0 to 1, how surely and how lately most of the district has moved
 * @param periodMillis the period that nearly all of its readings keep to, or 0
 */
public record Outlook(
        List<ChangepointHypothesis> hypotheses,
        float doubt,
        float unconfirmed,
        float turnsPerSecond,
        float patrolSeconds,
        long readMillis,
        float disturbance,
        long periodMillis) {
    public static final Outlook CALM = new Outlook(List.of(), 0, 0, 0, Float.MAX_VALUE, 0, 0, 0);

    private static final int MOST_HYPOTHESES = 4;
    /** A district that nobody has read for this long is worth a few reads, or the first query after a storm would be misled. */
    private static final float PATROL_SECONDS = 180;

    private static final float PATROL_WORTH = 0.03f;
    private static final int PATROL_ONE_IN = 32;
    /** How many sensors of a usual district are on patrol at a time. */
    private static final int USUAL_PATROL = 6;

    /** A district of this many sensors repays a patrol at the usual price, with a little to spare. */
    private static final int LEAST_REPAYING = 128;

    /** A likely turn is held back from forecasts until it is confirmed, and one or two readings would leave it at that. */
    private static final float CONFIRMING_WORTH = 0.2f;

    private static final int CONFIRMING_AT_ONCE = 3;
    /** Each clear reading that is on its way leaves only e to the minus this of a doubt for the next to settle. */
    private static final float SETTLED_BY_A_REPLY = 3;

    private static final int AGES = 8;
    private static final long RECENT_MILLIS = 300_000;
    private static final float LEAST_WEIGHT = 0.002f;
    /** What is known of a district's moves goes stale in about this long, so a later reading would tell it anyway. */
    private static final float NOTICE_SECONDS = 100;

    /** Between these parts of a distance, a hypothesis goes from missing it to having it. A few sensors show it no more exactly. */
    private static final float LEAST_PART = 0.6f;

    private static final float MOST_PART = 0.8f;

    private static final float LEAST_RAMPING_SHARE = 0.8f;
    private static final float LEAST_TEST_SECONDS = 0.02f;
    private static final float MOST_TEST_SECONDS = 5;

    /**
     * All that an outlook is made from besides the hypotheses.
     *
     * @param noise the variance of what one reading says of a distance
     * @param clarity how far one reading goes toward telling a move from none
     * @param periodMillis the period that a reading last kept to, as a push does, or 0
     * @param punctuality it rises with each reading that keeps to a period, and falls faster with each other one
     */
    record Terms(long nowMillis, float noise, float clarity, long periodMillis, int punctuality) {
        static final int BYTES = 2 * Long.BYTES + 2 * Float.BYTES + 1;

        /** Reads that are chosen one by one seldom get this far by chance. */
        private static final int PUNCTUAL = 8;

        /** For a district whose readings are not known to keep to a period. */
        Terms(long nowMillis, float noise, float clarity) {
            this(nowMillis, noise, clarity, 0, 0);
        }

        Terms at(long millis, ShiftResponse sensor) {
            return new Terms(millis, sensor.noise(), sensor.clarity(), periodMillis, punctuality);
        }

        /** Only a reading of two states is unclear. */
        boolean areOfStates() {
            return clarity < 1;
        }

        Terms afterReading(long keptMillis) {
            int next = Math.clamp(punctuality + (keptMillis > 0 ? 1L : -3L), 0, 2 * PUNCTUAL);
            return new Terms(nowMillis, noise, clarity, keptMillis > 0 ? keptMillis : periodMillis, next);
        }
    }

    static Outlook of(ChangepointHypotheses belief, Terms terms) {
        long nowMillis = terms.nowMillis;
        float noise = terms.noise;
        float clarity = terms.clarity;
        long periodMillis = terms.punctuality >= Terms.PUNCTUAL ? terms.periodMillis : 0;
        List<ChangepointHypothesis> all = belief.all();
        long fromMillis = nowMillis - RECENT_MILLIS;
        float likeliest = lately(belief.best(), nowMillis);
        int count = 0;
        float sum = 0;
        float doubt = 0;
        float disturbance = 0;
        boolean calm = true;
        for (; count < Math.min(MOST_HYPOTHESES, all.size()) && all.get(count).weight > LEAST_WEIGHT; count++) {
            ChangepointHypothesis hypothesis = all.get(count);
            float distance = hypothesis.distance(fromMillis, nowMillis);
            float variance = hypothesis.variance(fromMillis, nowMillis);
            float scatter = noise + hypothesis.uptake.variety() * distance * distance + Float.MIN_NORMAL;
            float apart = Maths.square(lately(hypothesis, nowMillis) - likeliest);
            float unsettled = Maths.square(variance / (variance + scatter))
                    + Maths.square(apart / (apart + clarity * scatter)) * clarity;
            doubt += hypothesis.weight * hypothesis.share() * unsettled;
            if (!hypothesis.isCalm()) {
                float minutes = Math.abs(nowMillis
                                - Math.min(nowMillis, hypothesis.last().lastMillis()))
                        / 60_000f;
                float share = terms.areOfStates()
                        ? StateShiftResponse.partOfUsual(hypothesis, nowMillis)
                        : hypothesis.share();
                disturbance += hypothesis.weight
                        * Math.min(1, 2 * Maths.square(share))
                        / (1 + Maths.square(minutes / (hypothesis.level(nowMillis) == 0 ? 5 : 20)));
            }
            sum += hypothesis.weight;
            calm &= hypothesis.isCalm();
        }
        List<ChangepointHypothesis> hypotheses = new ArrayList<>();
        for (ChangepointHypothesis hypothesis : calm ? List.<ChangepointHypothesis>of() : all.subList(0, count)) {
            ChangepointHypothesis twin = hypotheses.stream()
                    .filter(other -> areAlike(hypothesis, other, nowMillis, noise * clarity))
                    .findFirst()
                    .orElse(null);
            if (twin == null) {
                float weight = hypothesis.weight / sum;
                // Where readings keep to no period, sentinels soon test a new slope.
                hypotheses.add(
                        periodMillis > 0
                                ? hypothesis.asWatchedUntil(belief.readMillis(), weight)
                                : hypothesis.copy(weight));
            } else {
                twin.weight += hypothesis.weight / sum;
            }
        }
        return new Outlook(
                hypotheses,
                doubt > 0 ? Math.min(1, doubt) : 0,
                unconfirmed(hypotheses, nowMillis, noise),
                clarity * belief.turnsPerSecond(nowMillis, clarity),
                mostUnreadSeconds(clarity) - (1 - clarity) * belief.unwatchedSeconds(),
                belief.readMillis(),
                disturbance,
                periodMillis);
    }

    private static float unconfirmed(List<ChangepointHypothesis> hypotheses, long nowMillis, float noise) {
        float sum = 0;
        for (ChangepointHypothesis hypothesis : hypotheses) {
            long turnMillis = hypothesis.turnMillis();
            boolean awaited = !hypothesis.isCalm()
                    && hypothesis.share() > 0.5f
                    && !hypothesis.corroboration.hasEnoughAnywhere(turnMillis)
                    && 4 * Maths.square(hypothesis.distance(turnMillis - 1, nowMillis)) > noise;
            sum += awaited ? hypothesis.weight : 0;
        }
        return sum;
    }

    /** The mean distance that it gives sensors of several ages, which hardly depends on the very moment of an old step. */
    private static float lately(ChangepointHypothesis hypothesis, long nowMillis) {
        float sum = 0;
        for (int age = 1; age <= AGES; age++) {
            sum += hypothesis.distance(nowMillis - age * RECENT_MILLIS / 2, nowMillis);
        }
        return sum / AGES;
    }

    /** Whether two hypotheses would forecast much the same for sensors that were read a little, a while and long ago. */
    private static boolean areAlike(
            ChangepointHypothesis one, ChangepointHypothesis other, long nowMillis, float noise) {
        for (long ageMillis = RECENT_MILLIS / 10; ageMillis < 10 * RECENT_MILLIS; ageMillis *= 4) {
            float distance = one.distance(nowMillis - ageMillis, nowMillis);
            float apart = distance - other.distance(nowMillis - ageMillis, nowMillis);
            if (100 * apart * apart > noise + distance * distance) {
                return false;
            }
        }
        return true;
    }

    /** The chance that the district has moved at all. */
    public float moved() {
        float sum = 0;
        for (ChangepointHypothesis hypothesis : hypotheses) {
            sum += hypothesis.isCalm() ? 0 : hypothesis.weight;
        }
        return sum;
    }

    /** Whether its likeliest hypothesis had moved, and not come back, before any young turn. */
    boolean holdsAnOldMove(long nowMillis) {
        return !hypotheses.isEmpty()
                && Math.abs(hypotheses
                                .getFirst()
                                .distance(Long.MIN_VALUE, nowMillis - ChangepointHypotheses.YOUNG_MILLIS))
                        > hypotheses.getFirst().largestReach(nowMillis) / 2;
    }

    /** The chance that the district has turned since a time. */
    float turnedSince(long millis) {
        return ChangepointHypotheses.turnedSince(hypotheses, millis);
    }

    /** About how much of its sensors' forecasts follows a young turn. */
    float youngTurnShown(long nowMillis) {
        return turnedSince(nowMillis - ChangepointHypotheses.YOUNG_MILLIS)
                - Math.max(0, unconfirmed - ShiftResponse.MOST_UNCONFIRMED);
    }

    /** From 0 to 1, how surely its hypotheses have moves that add up to most of a distance, whatever has undone them since. */
    float chanceOfGoing(float distance, long atMillis) {
        float sum = 0;
        for (ChangepointHypothesis hypothesis : hypotheses) {
            float part = hypothesis.distanceToward(distance, atMillis) / distance;
            float goes = Math.clamp((part - LEAST_PART) / (MOST_PART - LEAST_PART), 0, 1);
            sum += goes * hypothesis.weight;
        }
        return sum;
    }

    /** How far its hypotheses have gone, or soon will. */
    float reach(long nowMillis) {
        float sum = 0;
        for (ChangepointHypothesis hypothesis : hypotheses) {
            sum += hypothesis.weight * hypothesis.largestReach(nowMillis + ChangepointHypotheses.YOUNG_MILLIS);
        }
        return sum;
    }

    /** Whether it holds no move at all. */
    public boolean isCalm() {
        return hypotheses.isEmpty();
    }

    /** Whether any hypothesis could change the forecast of a sensor last read at that time. */
    public boolean concerns(long lastMillis) {
        for (ChangepointHypothesis hypothesis : hypotheses) {
            if (ShiftResponse.concerns(hypothesis, lastMillis)) {
                return true;
            }
        }
        return false;
    }

    /** Whether the next reading may well change forecasts, or time alone bends them. */
    public boolean isChanging(long nowMillis) {
        float changing = 0;
        for (ChangepointHypothesis hypothesis : hypotheses) {
            changing +=
                    hypothesis.isSloping() || hypothesis.turnMillis() > nowMillis - ChangepointHypotheses.YOUNG_MILLIS
                            ? hypothesis.weight
                            : 0;
        }
        return changing > 0.05f;
    }

    /** Whether readings have confirmed that nearly all of the district is on a slope. */
    public boolean isRamping() {
        float share = 0;
        for (ChangepointHypothesis hypothesis : hypotheses) {
            boolean confirmed = hypothesis.isSloping() && hypothesis.confirmations() >= ShiftResponse.CONFIRMATIONS;
            share += confirmed ? hypothesis.weight * hypothesis.share() : 0;
        }
        return share > LEAST_RAMPING_SHARE;
    }

    /**
     * For how many tests of the {@code Calibrator} a reading stands. While most of a district moves, its forecasts err together until it is read.
     * Reads crowd into the districts that are best known, so each counts by the time for which its district went unread.
     */
    public float testWeight(long nowMillis) {
        return disturbance > 0.5f && isChanging(nowMillis)
                ? Math.clamp((nowMillis - readMillis) / 1000f, LEAST_TEST_SECONDS, MOST_TEST_SECONDS)
                : 1;
    }

    /**
     * The share of the district's forecasts that a reading now is expected to put right.
     *
     * @param unanswered the district's reads that are on their way, each counted by its {@link Terms#clarity}
     */
    float worth(boolean duePatrol, long lastMillis, float unanswered, long nowMillis) {
        float seconds = secondsUnread(nowMillis);
        float neglect = duePatrol ? PATROL_WORTH : 0;
        // Only a sensor that was last read before a turn is asked to confirm it, so none is asked twice.
        float confirming = unconfirmed > 0.5f && unanswered < CONFIRMING_AT_ONCE && turnedSince(lastMillis) > 0.5f
                ? CONFIRMING_WORTH
                : 0;
        float unsettled = doubt + turnsPerSecond * seconds * Math.min(1, seconds / NOTICE_SECONDS);
        return Math.min(1, neglect + confirming + unsettled * Maths.exp(-SETTLED_BY_A_REPLY * unanswered));
    }

    /** In neighbours' reads, what a patrol of a small district needs beyond its {@link #worth} in order to be made. */
    static float smallPatrolWorth(int sensors) {
        return PATROL_WORTH * Math.max(0, LEAST_REPAYING - sensors);
    }

    /** Whether the whole district has gone so long without a reading that it is due a patrol. */
    boolean isNeglected(long nowMillis) {
        return secondsUnread(nowMillis) > Math.max(PATROL_SECONDS / 8, patrolSeconds);
    }

    /** How long a place may go without a reading, if each has this {@link Terms#clarity}. */
    static float mostUnreadSeconds(float clarity) {
        return PATROL_SECONDS / Maths.sqrt(clarity);
    }

    private float secondsUnread(long nowMillis) {
        return Math.min(Math.abs(nowMillis - readMillis), Profile.HOUR_MILLIS) / 1000f;
    }

    /**
     * In neighbours' reads. A first patrol is made only once, so a district of any size gets one as large as a usual district's. One or two
     * readings cannot show a storm, so it goes on once they have given the district an outlook. Until then its sensors take turns, in
     * case some never answer.
     */
    float firstPatrolWorth(int slot, IntList slots, long nowMillis) {
        long turn = equals(CALM) ? nowMillis / (long) (1000 * PATROL_SECONDS) : 0;
        for (int i = 0; i < USUAL_PATROL && !slots.isEmpty(); i++) {
            if (slots.getInt(Math.floorMod(turn + (long) i * slots.size() / USUAL_PATROL, slots.size())) == slot) {
                return PATROL_WORTH * PATROL_ONE_IN * USUAL_PATROL;
            }
        }
        return 0;
    }

    /** Only a few sensors are on patrol at a time, or all would be read before the first could answer. */
    static boolean isOnPatrol(int slot, long nowMillis) {
        return HashCommon.murmurHash3(((nowMillis / (long) (1000 * PATROL_SECONDS)) << 32) | slot) % PATROL_ONE_IN == 0;
    }
}
