package org.harbinger.core.forecast.neighbours;

import it.unimi.dsi.fastutil.floats.FloatArrayList;
import java.util.List;
import org.harbinger.api.Family;
import org.harbinger.api.Kind;
import org.harbinger.core.forecast.model.Track;
import org.harbinger.core.table.SensorTable;
import org.jspecify.annotations.Nullable;

/**
 * What is left of a district's moves once readings that showed them have been corrected. A reading cannot be unlearnt, but each track
 * still shows how far its sensor has gone from its anchor. So the sensors that have been read since the moves are counted again.
 *
 * <p>Replicas hold a district's sensors in different orders, so every sum here is of whole numbers.
 *
 * @param sinceMillis the turns after this are in doubt
 * @param chance the most that they may still have
 * @param step how far the sensors have gone in their place, as where a false move came on top of a true one; usually 0
 */
record Retraction(long sinceMillis, float chance, float step) {
    /** What one sensor adds to a sum. */
    private static final float UNIT = 1024;

    /** What sensors show by chance, as a share of a move. */
    private static final float NOISE = 0.15f;

    /** A correction that takes back less than this part of a move leaves its sensor a follower. */
    private static final float LEAST_PART = 0.4f;

    /** A sensor from its anchor to its last reading: how far it went on the scale, and how far it had room to go either way. */
    record Witness(long anchorMillis, long lastMillis, float shown, float least, float most) {
        static Witness of(Kind kind, Scale scale, SensorTable table, StoredModels rows, int slot) {
            Track track = rows.peek(slot);
            boolean capped = kind.family() == Family.COUNT && table.capacity(slot) > 0;
            return new Witness(
                    track.lastMillis - (long) (1000 * track.anchorSeconds),
                    track.lastMillis,
                    scale.between(track.anchorValue, track.value),
                    scale.between(track.anchorValue, kind.min()),
                    scale.between(track.anchorValue, capped ? table.capacity(slot) : kind.max()));
        }

        /** How far it would have gone as a follower of the moves up to a moment. */
        float expected(ChangepointHypothesis moved, long millis) {
            return Math.max(least, Math.min(moved.distance(anchorMillis, Math.min(millis, lastMillis)), most));
        }

        /** How much further the moves after that moment would have taken it. */
        float further(ChangepointHypothesis moved, long millis) {
            return expected(moved, lastMillis) - expected(moved, millis);
        }
    }

    /** Null unless the correction takes a follower from the hypothesis, and too few of those that it claims are left. */
    static @Nullable Retraction of(
            Family family, ChangepointHypothesis moved, Witness corrected, float error, List<Witness> all) {
        long sinceMillis = Track.NEVER;
        float further = 0;
        // A true move may have come before the false one, so only the turns that best account for the error are in
        // doubt.
        for (long turnMillis : moved.turns()) {
            float since = turnMillis > corrected.anchorMillis ? corrected.further(moved, turnMillis - 1) : 0;
            if (Math.abs(since - error) < Math.abs(further - error) || (further == 0 && since * error > 0)) {
                sinceMillis = turnMillis - 1;
                further = since;
            }
        }
        float part = error / further;
        if (further == 0 || !(part > LEAST_PART) || (family != Family.TWO_STATE && part > 1 / LEAST_PART)) {
            return null;
        }
        Retraction retraction = family == Family.TWO_STATE
                ? ofStates(moved, sinceMillis, all)
                : ofLevels(moved, sinceMillis, Math.min(1, part), all);
        return retraction.chance < moved.weight ? retraction : null;
    }

    /** The account that takes the place of a hypothesis. */
    ChangepointHypothesis replacing(ChangepointHypothesis moved, float weight) {
        ChangepointHypothesis until = moved.steadyFrom(sinceMillis + 1, 0, 0, weight);
        if (step != 0) {
            ChangepointHypothesis stepped = until.then(Move.step(sinceMillis + 1, step, NOISE * step), weight);
            // The step was measured on the sensors that were read since.
            stepped.corroboration = moved.corroboration;
            return stepped;
        }
        return until.isCalm() ? new ChangepointHypothesis(weight) : until;
    }

    /**
     * Counts those that follow the turns after a moment, less those that went the other way, as a share of how many should.
     *
     * @param part of those turns, which the corrected sensor has taken back
     */
    private static Retraction ofLevels(ChangepointHypothesis moved, long millis, float part, List<Witness> all) {
        double furthest = all.stream()
                .mapToDouble(one -> Math.abs(one.further(moved, millis)))
                .max()
                .orElse(0);
        int seen = 0;
        int tested = 0;
        FloatArrayList others = new FloatArrayList();
        for (Witness one : all) {
            float further = one.further(moved, millis);
            // A sensor's own life would hide a small part of the way.
            if (2 * Math.abs(further) > furthest) {
                float beyond = one.shown - one.expected(moved, millis);
                int vote = Math.clamp(Math.round(1 + (beyond / further - 1) / part), -1, 1);
                seen += vote;
                tested++;
                if (vote < 1) {
                    others.add(beyond);
                }
            }
        }
        if (others.isEmpty()) {
            return new Retraction(millis, 1, 0);
        }
        others.sort(null);
        float usual = others.getFloat(others.size() / 2);
        return new Retraction(
                millis, 2 * seen / (tested * moved.share()), Math.abs(usual) > NOISE * furthest ? usual : 0);
    }

    /** The same for two states, where a move takes a share of the sensors. Ordinary changes cancel out. */
    private static Retraction ofStates(ChangepointHypothesis moved, long millis, List<Witness> all) {
        long seen = 0;
        long due = 0;
        for (Witness one : all) {
            float way = Math.signum(moved.distance(Math.max(millis, one.anchorMillis), one.lastMillis));
            seen += Math.round(UNIT * way * (one.shown - one.expected(moved, millis)));
            due += Math.round(UNIT * Math.abs(one.further(moved, millis)));
        }
        return new Retraction(millis, due == 0 ? 1 : ((float) seen / due - NOISE) / (0.5f - NOISE), 0);
    }
}
