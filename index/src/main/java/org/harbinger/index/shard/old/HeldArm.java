package org.harbinger.index.shard.old;

import org.jspecify.annotations.Nullable;

/**
 * What is known of the arm that a sensor last confirmed. Times are by the wall clock, and no promise rests on them.
 *
 * @param seq its probe's number
 * @param low with {@code high}, the edges on either side of the sensor's last observation
 * @param wordMillis when that reading or report was taken
 * @param byReport whether it was a report
 * @param savedUpMillis when the sensor will have its whole burst saved again
 * @param blindMillis for how long since the last observation a report would have gone unheard, before the present spell
 * @param blindSinceMillis when the present such spell began, or {@link #WATCHED}
 * @param crowdedUntilMillis when its gateway last had more reports than it could hear, if that was since the last observation;
 *     otherwise 0
 * @param rushMillis when many of its gateway's sensors last began to report, or 0
 */
public record HeldArm(
        Terms terms,
        long seq,
        double low,
        double high,
        long wordMillis,
        boolean byReport,
        long savedUpMillis,
        long blindMillis,
        long blindSinceMillis,
        long crowdedUntilMillis,
        long rushMillis,
        State state) {
    public static final long WATCHED = Long.MAX_VALUE;

    private static final long STILL = Long.MAX_VALUE;

    /** The order is stored. */
    public enum State {
        LIVE,
        /** The sensor may have dropped it. Its silence until then still counts. */
        ENDED,
        /** It has made the last of many reports. */
        USED_UP
    }

    /** A sensor has answered a probe with a value, and confirmed its arm. One that saves a single report starts afresh. */
    public static HeldArm confirmed(Terms terms, long seq, double value, long atMillis, @Nullable HeldArm before) {
        double lacking = before == null || terms.burst() == 1
                ? terms.burst()
                : (double) Math.max(0, before.savedUpMillis - atMillis) / before.terms.gapMillis();
        long savedUpMillis = atMillis + (long) (Math.min(lacking, terms.burst()) * terms.gapMillis());
        Band band = terms.bandOf(value);
        long rushMillis = before == null ? 0 : before.rushMillis;
        return new HeldArm(
                terms,
                seq,
                band.low(),
                band.high(),
                atMillis,
                false,
                savedUpMillis,
                0,
                WATCHED,
                0,
                rushMillis,
                State.LIVE);
    }

    /** The sensor has reported a value. */
    public HeldArm reported(double value, long atMillis) {
        Band band = terms.bandOf(value);
        long fullMillis = (long) terms.burst() * terms.gapMillis();
        long savedUp = Math.min(Math.max(savedUpMillis, atMillis) + terms.gapMillis(), atMillis + fullMillis);
        long since = blindSinceMillis == WATCHED ? WATCHED : atMillis;
        return new HeldArm(
                terms,
                seq,
                band.low(),
                band.high(),
                atMillis,
                true,
                savedUp,
                0,
                since,
                crowdedUntilMillis == STILL ? STILL : 0,
                rushMillis,
                state);
    }

    public HeldArm ended(long atMillis) {
        return with(blindMillis, Math.clamp(atMillis, wordMillis, Math.max(wordMillis, blindSinceMillis)), State.ENDED);
    }

    /** The report with this number, which has been taken in, was its last. */
    public HeldArm endedBy(long reportSeq) {
        boolean usedUp = terms.mostReports() > 1 && reportSeq == seq + terms.mostReports();
        return with(0, wordMillis, usedUp ? State.USED_UP : State.ENDED);
    }

    public boolean isOver() {
        return state == State.ENDED || state == State.USED_UP;
    }

    /** A later reading left the sensor unarmed. All that still holds is what terms it can take. */
    public HeldArm overtaken(long atMillis) {
        return new HeldArm(
                terms,
                seq,
                Double.NEGATIVE_INFINITY,
                Double.POSITIVE_INFINITY,
                atMillis,
                false,
                savedUpMillis,
                0,
                atMillis,
                0,
                0,
                State.ENDED);
    }

    /** Its gateway has not been heard since a moment. */
    public HeldArm unheard(long sinceMillis) {
        return blindSinceMillis == WATCHED ? with(blindMillis, Math.max(sinceMillis, wordMillis), state) : this;
    }

    /** Its gateway is being heard. */
    public HeldArm heard(long atMillis, boolean crowded) {
        if (isOver()) {
            return this;
        }
        long until = crowded ? STILL : crowdedUntilMillis == STILL ? atMillis : crowdedUntilMillis;
        return with(blindMillisAt(atMillis), WATCHED, until, rushMillis, state);
    }

    /** Many of its gateway's sensors have begun to report. */
    public HeldArm rushed(long atMillis) {
        return with(blindMillis, blindSinceMillis, crowdedUntilMillis, atMillis, state);
    }

    private HeldArm with(long blind, long blindSince, State next) {
        return with(blind, blindSince, crowdedUntilMillis, rushMillis, next);
    }

    private HeldArm with(long blind, long blindSince, long crowdedUntil, long rush, State next) {
        return new HeldArm(
                terms,
                seq,
                low,
                high,
                wordMillis,
                byReport,
                savedUpMillis,
                blind,
                blindSince,
                crowdedUntil,
                rush,
                next);
    }

    /** Whether the sensor's silence since its last observation has told anything. */
    public boolean wasWatched() {
        return blindSinceMillis > wordMillis;
    }

    /** Whether a report with this number was made under this arm. */
    public boolean numbers(long reportSeq) {
        return seq < reportSeq && reportSeq <= seq + terms.mostReports();
    }

    /** Whether its terms have let it make no report since its last observation. */
    public boolean isMuted(long nowMillis) {
        return state == State.USED_UP || nowMillis < mutedUntilMillis();
    }

    long blindMillisAt(long nowMillis) {
        return blindMillis + (nowMillis > blindSinceMillis ? nowMillis - blindSinceMillis : 0);
    }

    /** Until then the sensor waits for its period or its savings, and its silence says nothing. */
    long mutedUntilMillis() {
        return Math.max(wordMillis + terms.periodMillis(), savedMillis(1 + terms.reserve()));
    }

    private long savedMillis(int transmissions) {
        return savedUpMillis - (long) (terms.burst() - transmissions) * terms.gapMillis();
    }
}
