package org.harbinger.core.forecast.neighbours;

import it.unimi.dsi.fastutil.floats.FloatUnaryOperator;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import org.harbinger.core.forecast.model.LearningRules;
import org.harbinger.core.forecast.model.Maths;
import org.harbinger.core.forecast.model.Profile;
import org.jspecify.annotations.Nullable;

/**
 * A district's belief about its sudden moves: the few likeliest {@link ChangepointHypothesis}s. This is Bayesian online changepoint
 * detection (Adams and MacKay, 2007) with a beam. At each reading the best hypothesis may have turned since the one before,
 * and the reading then weighs every hypothesis. So there is no alarm: a forecast shifts as far as the evidence goes.
 *
 * <p>A turn is likelier where something has moved and may move back, and where a neighbour has just turned. Writer
 * thread only.
 */
final class ChangepointHypotheses {
    /** The mean times until a move that nothing foretells, until a move is undone, and until a slope changes. */
    private static final float CALM_SECONDS = 200_000;

    private static final float UNDO_SECONDS = 1200;
    private static final float BEND_SECONDS = 300;
    /** A step that has held for this long is as likely as not to be over. */
    private static final float PROVING_SECONDS = 30;
    /** A neighbour's move comes about this much later here, if it comes. */
    private static final float NEWS_SECONDS = 60;
    /** Or this much, if its front is swift. */
    private static final float SWIFT_NEWS_SECONDS = 8;

    /** A hypothesis is young until its last turn is this old. Young ones have places of their own, to prove themselves in. */
    static final long YOUNG_MILLIS = 120_000;

    /** A reading that is later than this says too little of the present to take the place of what has been read since. */
    private static final long PROMPT_MILLIS = 2 * YOUNG_MILLIS;

    private static final long LEAST_GAP_MILLIS = 200;

    private static final int MOST_YOUNG = 6;
    private static final int MOST_OLD = 2;
    private static final float LEAST_WEIGHT = 1e-6f;
    private static final float LEAST_QUESTIONED = 0.01f;
    /** Too little to show in a forecast, and enough for a few readings to bring a move back. */
    private static final float RETRACTED_WEIGHT = 1e-4f;

    private static final Comparator<ChangepointHypothesis> HEAVIEST_FIRST = (a, b) -> Float.compare(b.weight, a.weight);
    /** The chance, each ten seconds, that turns close together were really one slope. */
    private static final float SMOOTH_CHANCE = 0.1f;
    /** What each reading leaves of the weight of a hypothesis that has shrunk to mere weather. */
    private static final float SLIGHT_KEPT = 0.7f;

    private static final float LEAST_TOLD_SLOPE_CHANCE = 0.9f;
    /** How far a neighbour's move may differ from this district's, as a share of it. */
    private static final float NEWS_DOUBT = 0.15f;
    /** A slope is told within seconds, when an early start still passes for a slow pace. Every hearer would share that error. */
    private static final float SLOPE_NEWS_DOUBT = 0.4f;

    private final List<ChangepointHypothesis> beam = new ArrayList<>(List.of(new ChangepointHypothesis(1)));
    private long readMillis;
    private float unwatchedSeconds;

    /** A neighbour's latest turn, the chance that it comes here, and when that was heard. */
    private @Nullable Move news;

    private float newsChance;
    private long newsMillis;
    /** The latest turn that the neighbours were told of. */
    private long toldMillis;

    private boolean toldSlope;

    ChangepointHypothesis best() {
        return beam.getFirst();
    }

    List<ChangepointHypothesis> all() {
        return beam;
    }

    /** The time that its last few readings have left unseen. */
    float unwatchedSeconds() {
        return unwatchedSeconds;
    }

    long readMillis() {
        return readMillis;
    }

    /** The date of the newest thing that it has read or heard. */
    long newestMillis() {
        return news == null ? readMillis : Math.max(readMillis, newsMillis);
    }

    /** The reading weighs the hypotheses as of its own date. They age by {@code presentMillis}, which is later if it came late. */
    void learn(ShiftResponse sensor, double value, long presentMillis, LearningRules rules) {
        long nowMillis = sensor.atMillis;
        long gapMillis = Math.clamp(nowMillis - readMillis, LEAST_GAP_MILLIS, Profile.STEP_MILLIS);
        long startMillis = nowMillis - gapMillis / 2;
        float seconds = gapMillis / 1000f;
        ChangepointHypothesis best = best();
        ChangepointHypothesis before = best.copy(best.weight);
        float level = best.level(nowMillis);
        if (best.isSloping()) {
            add(best, Move.step(startMillis, 0, 0), seconds / BEND_SECONDS);
        } else if (level != 0 && sensor.isLetGo(rules)) {
            addEnd(best, startMillis, seconds / undoSeconds(best, nowMillis));
        } else if (level != 0 && best.lastMade().isStep()) {
            add(
                    best,
                    Move.step(startMillis, -level, ChangepointHypothesis.UNDO_DOUBT * level),
                    seconds / undoSeconds(best, nowMillis));
        } else if (level != 0) {
            Move last = best.lastMade();
            add(best, Move.slope(startMillis, -last.size(), last.size() / 2), seconds / undoSeconds(best, nowMillis));
        }
        ChangepointHypothesis smoothed =
                best.smoothed(nowMillis, YOUNG_MILLIS / 2, best.weight * SMOOTH_CHANCE * Math.min(1, seconds / 10));
        if (smoothed != null && sensor instanceof LevelShiftResponse) {
            beam.add(rules.keepsMoves() ? smoothed.heldTo(best, nowMillis) : smoothed);
        }
        ChangepointHypothesis plainer = rules.questionsUnseenTurns() && nowMillis >= presentMillis - PROMPT_MILLIS
                ? sensor.plainer(before, value, before.weight * SMOOTH_CHANCE * Math.min(1, seconds / 10))
                : null;
        if (plainer != null) {
            beam.add(plainer);
        }
        if (news != null && hasMade(best, news) && best.weight > 0.5f) {
            news = null;
        }
        if (news != null) {
            // Readings of two states take too long to refute a front that has not come.
            boolean swift = rules.expectsSwiftFronts() && sensor instanceof LevelShiftResponse;
            addNews(
                    news.startingAt(startMillis),
                    newsChanceAt(nowMillis) * Math.min(1, seconds / NEWS_SECONDS)
                            + (swift ? swiftChance(nowMillis, seconds) : 0),
                    sensor.isLetGo(rules));
        }
        for (ChangepointHypothesis hypothesis : beam) {
            hypothesis.weight *= sensor.teach(hypothesis, value, rules)
                    * (hypothesis.isSlight(presentMillis, sensor.leastMove()) ? SLIGHT_KEPT : 1);
            hypothesis.simplify(presentMillis, sensor.leastMove());
        }
        // Where one reading says little, a turn may have slipped past the last several.
        unwatchedSeconds = unwatchedSeconds * (1 - sensor.clarity()) + seconds;
        float chance = before.weight * unwatchedSeconds * surprisesPerSecond(before, nowMillis, sensor.clarity());
        long hiddenMillis = nowMillis - (long) (500 * unwatchedSeconds);
        if (rules.datesTurnsAfterEvidence()
                && sensor instanceof LevelShiftResponse
                && sensor.track.lastMillis > readMillis
                && sensor.track.lastMillis >= hiddenMillis) {
            // The district has learnt nothing from the sensor's last evidence, but a turn that it shows must have come
            // after that.
            hiddenMillis = nowMillis - LEAST_GAP_MILLIS / 2;
        }
        sensor.suggest(before, value, hiddenMillis, rules, new ShiftResponse.Suggestions() {
            @Override
            public void add(ChangepointHypothesis hypothesis, Move move, float likelihood) {
                branch(hypothesis, move, chance * likelihood);
            }

            @Override
            public void revise(ChangepointHypothesis without, Move move, float likelihood) {
                ChangepointHypothesis revised = without.then(move, before.weight * SMOOTH_CHANCE / 2 * likelihood);
                if (!rules.keepsMoves()) {
                    beam.add(revised);
                } else if (revised.goesFurtherThan(before, nowMillis)) {
                    beam.add(revised.heldTo(before, nowMillis));
                }
            }
        });
        readMillis = Math.max(nowMillis, Math.min(readMillis, presentMillis + Profile.STEP_MILLIS));
        settle(presentMillis);
    }

    /** The longer a move has lasted, the longer it is likely to. */
    private static float undoSeconds(ChangepointHypothesis hypothesis, long nowMillis) {
        return UNDO_SECONDS / hypothesis.share() + Math.abs(nowMillis - hypothesis.turnMillis()) / 1000f;
    }

    private float surprisesPerSecond(ChangepointHypothesis hypothesis, long nowMillis, float clarity) {
        float rate = 1 / CALM_SECONDS + newsChanceAt(nowMillis) / (10 * NEWS_SECONDS);
        if (hypothesis.isSloping()) {
            return rate + hypothesis.share() / BEND_SECONDS;
        }
        if (hypothesis.isCalm()) {
            return rate;
        }
        // Clear readings settle a step in seconds, but it may be the start of a slope until it has held for a while.
        float held = Math.abs(nowMillis - hypothesis.turnMillis()) / (1000 * PROVING_SECONDS);
        float goesOn = clarity < 1 ? 0 : Maths.square(hypothesis.share() / (1 + held)) / PROVING_SECONDS;
        return rate + goesOn + 0.1f / undoSeconds(hypothesis, nowMillis);
    }

    /** The chance each second of a turn that no reading has shown yet. */
    float turnsPerSecond(long nowMillis, float clarity) {
        ChangepointHypothesis best = best();
        float undo = best.level(nowMillis) == 0 ? 0 : 1 / undoSeconds(best, nowMillis);
        return surprisesPerSecond(best, nowMillis, clarity) + undo + newsChanceAt(nowMillis) / NEWS_SECONDS;
    }

    /** The chance that a swift front has brought the news here within the last so many seconds. */
    private float swiftChance(long nowMillis, float seconds) {
        float waited = Math.abs(nowMillis - newsMillis) / 1000f;
        float awaitedThen = 1 / (1 + Math.max(0, waited - seconds) / SWIFT_NEWS_SECONDS);
        return newsChance * (awaitedThen - 1 / (1 + waited / SWIFT_NEWS_SECONDS));
    }

    /** The step that its next readings would test: a young one, the way back, or one that it has heard of. 0 if there is none. */
    float stepInQuestion(long nowMillis) {
        for (ChangepointHypothesis hypothesis : beam) {
            if (hypothesis.weight > LEAST_QUESTIONED && hypothesis.turnMillis() > nowMillis - YOUNG_MILLIS) {
                return hypothesis.lastMade().isStep() ? hypothesis.lastMade().size() : 0;
            }
        }
        float level = best().level(nowMillis);
        if (level != 0) {
            return -level;
        }
        return news != null && news.isStep() && newsChanceAt(nowMillis) > LEAST_QUESTIONED ? news.size() : 0;
    }

    private float newsChanceAt(long nowMillis) {
        // Fronts come at any speed, so the wait has a long tail.
        float waited = Math.abs(nowMillis - newsMillis) / (1000 * NEWS_SECONDS);
        return news == null ? 0 : newsChance / Maths.square(1 + waited);
    }

    private void add(ChangepointHypothesis before, Move move, float chance) {
        if (chance * before.weight > LEAST_WEIGHT) {
            float weight = before.weight * Math.min(chance, 0.5f);
            branch(before, move, weight);
            before.weight -= weight;
        }
    }

    private void addNews(Move move, float chance, boolean letsGo) {
        if (letsGo && move.size() == 0) {
            addEnd(best(), move.startMillis(), chance);
        } else {
            add(best(), move, chance);
        }
    }

    private void addEnd(ChangepointHypothesis before, long millis, float chance) {
        if (millis > before.turnMillis() && before.level(millis) != 0) {
            float weight = before.weight * Math.min(chance, 0.5f);
            beam.add(before.undoneAt(millis, weight));
            before.weight -= weight;
        }
    }

    /** A move has followers of its own, unless it carries on or takes back what most sensors did. */
    private void branch(ChangepointHypothesis before, Move move, float weight) {
        if (move.startMillis() <= before.turnMillis() || (before.isSloping() && move.isStep() && move.size() != 0)) {
            return;
        }
        boolean follows = !before.isCalm()
                && (before.isSloping() || undoes(before, move) || (before.share() > 0.5f && !dwarfs(move, before)));
        if (move.size() != 0 || (follows && before.isSloping())) {
            beam.add((follows ? before : new ChangepointHypothesis(0)).then(move, weight));
        }
    }

    private static boolean dwarfs(Move move, ChangepointHypothesis before) {
        return move.reach(move.startMillis() + YOUNG_MILLIS / 8) > 3 * before.largestReach(move.startMillis());
    }

    private static boolean undoes(ChangepointHypothesis before, Move move) {
        return Math.abs(before.lastMade().size() + move.size()) < Math.abs(move.size()) / 3;
    }

    /** Keeps the likeliest hypotheses, with weights that add up to one. */
    private void settle(long nowMillis) {
        beam.removeIf(hypothesis -> !hypothesis.isSound());
        if (beam.isEmpty()) {
            clear();
        }
        beam.sort(HEAVIEST_FIRST);
        float heaviest = best().weight;
        int young = 0;
        int old = 0;
        int kept = 0;
        float sum = 0;
        for (int i = 0; i < beam.size(); i++) {
            ChangepointHypothesis hypothesis = beam.get(i);
            hypothesis.forgetOld(nowMillis);
            hypothesis.weight = i == 0 ? 1 : hypothesis.weight / heaviest;
            boolean isYoung = hypothesis.turnMillis() > nowMillis - YOUNG_MILLIS;
            if (hypothesis.weight > LEAST_WEIGHT && (isYoung ? young++ < MOST_YOUNG : old++ < MOST_OLD)) {
                beam.set(kept++, hypothesis);
                sum += hypothesis.weight;
            }
        }
        beam.subList(kept, beam.size()).clear();
        for (ChangepointHypothesis hypothesis : beam) {
            hypothesis.weight /= sum;
        }
    }

    /** The chance that the district has turned since a time. */
    float turnedSince(long millis) {
        return turnedSince(beam, millis);
    }

    static float turnedSince(List<ChangepointHypothesis> hypotheses, long millis) {
        float sum = 0;
        for (ChangepointHypothesis hypothesis : hypotheses) {
            sum += hypothesis.turnMillis() > millis ? hypothesis.weight : 0;
        }
        return sum;
    }

    private float chanceOfSlope() {
        float sum = 0;
        for (ChangepointHypothesis hypothesis : beam) {
            sum += hypothesis.isSloping() ? hypothesis.weight : 0;
        }
        return sum;
    }

    /** A turn that has become sure since this was last asked, or null. A move of no size tells of an end. */
    @Nullable
    Move takeNews(long nowMillis, boolean letsGo, LearningRules rules) {
        ChangepointHypothesis best = best();
        long turnMillis = best.turnMillis();
        // A slope's first readings look like a step, so one that was told as that is told again.
        boolean sloping = best.isSloping() && best.weight > 0.5f && !toldSlope;
        boolean fresh = sloping || Math.abs(turnMillis - toldMillis) > YOUNG_MILLIS / 2;
        // A district that was seldom read dates its turn further back, and less exactly.
        long slackMillis = Math.max(YOUNG_MILLIS / 2, nowMillis - turnMillis - YOUNG_MILLIS / 2);
        if (!fresh || turnMillis <= nowMillis - Profile.STEP_MILLIS || turnedSince(turnMillis - slackMillis) < 0.97f) {
            return null;
        }
        // A step's first readings can look like a slope too, and each district that heard of that would be read to
        // refute it.
        if (rules.keepsMoves() && best.isSloping() && chanceOfSlope() < LEAST_TOLD_SLOPE_CHANCE) {
            return null;
        }
        Move last = best.lastMade();
        toldMillis = turnMillis;
        toldSlope = best.isSloping();
        news = null;
        if (letsGo && best.level(nowMillis) * last.size() <= 0) {
            return Move.step(turnMillis, 0, 0);
        }
        float doubt = rules.doubtsToldSlopes() && !last.isStep() ? SLOPE_NEWS_DOUBT : NEWS_DOUBT;
        return last.isStep() || best.isSloping()
                ? last.believed(last.size(), last.variance() + Maths.square(doubt * last.size()))
                : Move.step(turnMillis, 0, 0);
    }

    /** Hears of a neighbour's turn, which has this chance of coming here too. Returns whether that changed anything. */
    boolean hear(Move move, float chance, long nowMillis, boolean letsGo) {
        ChangepointHypothesis best = best();
        if (letsGo && move.size() == 0 && best.level(nowMillis) == 0) {
            return false;
        }
        if (goesOnFrom(best, move)) {
            boolean unheard =
                    beam.stream().noneMatch(hypothesis -> hypothesis.isSloping() && hypothesis.weight > chance / 2);
            if (unheard) {
                add(best, move.startingAt(Math.max(readMillis, best.turnMillis() + 1)), chance);
                settle(nowMillis);
            }
            return unheard;
        }
        boolean revised = news != null && news.isStep() && news.size() != 0 && !move.isStep();
        float known = revised ? 0 : newsChanceAt(nowMillis);
        boolean repeated = news != null
                && !revised
                && news.size() * move.size() >= 0
                && Math.abs(nowMillis - newsMillis) < Profile.STEP_MILLIS
                && chance < 0.8f * newsChance;
        if (repeated
                || chance <= known
                || turnedSince(move.startMillis() - YOUNG_MILLIS / 2) > 0.5f
                || hasMade(best, move)) {
            return false;
        }
        news = move;
        newsChance = chance;
        newsMillis = nowMillis;
        // It may be here already, in the time since the last reading.
        long startMillis = (Math.clamp(readMillis, move.startMillis(), Math.max(move.startMillis(), nowMillis))
                        + move.startMillis())
                / 2;
        addNews(move.startingAt(startMillis), (chance - known) / 2, letsGo);
        settle(nowMillis);
        return true;
    }

    /** Whether the hypothesis's last move is a step that may be the start of a neighbour's slope. */
    private static boolean goesOnFrom(ChangepointHypothesis hypothesis, Move move) {
        return !move.isStep()
                && hasMade(hypothesis, move)
                && hypothesis.lastMade().isStep()
                && hypothesis.turnMillis() > move.startMillis() - YOUNG_MILLIS;
    }

    /** A slow front is news again from each district that it reaches, also to those that it has passed. */
    private static boolean hasMade(ChangepointHypothesis hypothesis, Move move) {
        return !hypothesis.isCalm()
                && hypothesis.share() > 0.5f
                && hypothesis.lastMade().size() * move.size() > 0
                && move.startMillis() - hypothesis.turnMillis() < Profile.HOUR_MILLIS / 4;
    }

    /** Applies each hypothesis's retraction, if it has one, and returns those. */
    List<Retraction> retract(Function<ChangepointHypothesis, @Nullable Retraction> judge) {
        List<Retraction> made = new ArrayList<>();
        for (ChangepointHypothesis hypothesis : List.copyOf(beam)) {
            Retraction retraction = hypothesis.weight > 2 * RETRACTED_WEIGHT ? judge.apply(hypothesis) : null;
            if (retraction != null) {
                float kept = Math.max(retraction.chance(), RETRACTED_WEIGHT);
                beam.add(retraction.replacing(hypothesis, hypothesis.weight - kept));
                hypothesis.weight = kept;
                made.add(retraction);
            }
        }
        if (!made.isEmpty()) {
            settle(newestMillis());
        }
        return made;
    }

    /** Whether its own readings have borne out a turn after a moment, and that is still likely. */
    boolean hasShownTurnSince(long millis) {
        return beam.stream()
                .anyMatch(hypothesis -> hypothesis.turnMillis() > millis
                        && hypothesis.confirmations() >= 1
                        && hypothesis.weight > 100 * RETRACTED_WEIGHT);
    }

    /** Drops a neighbour's move that began after a moment, and says whether it had heard of one. */
    boolean forgetNewsSince(long millis) {
        if (news == null || news.startMillis() <= millis) {
            return false;
        }
        retract(hypothesis ->
                hypothesis.turnMillis() > millis ? new Retraction(hypothesis.turnMillis() - 1, 0, 0) : null);
        news = null;
        return true;
    }

    /** Believes in this hypothesis alone, as of its last turn. */
    void adopt(ChangepointHypothesis hypothesis) {
        beam.set(0, hypothesis);
        beam.subList(1, beam.size()).clear();
        readMillis = hypothesis.turnMillis();
    }

    /** Moves every hypothesis to a new {@link Scale}, given what a distance from calm on the old one is on that. */
    void rescale(FloatUnaryOperator newDistance, long nowMillis) {
        beam.forEach(hypothesis -> hypothesis.rescale(newDistance, nowMillis));
        news = null;
        settle(nowMillis);
    }

    void clear() {
        beam.clear();
        beam.add(new ChangepointHypothesis(1));
        news = null;
    }

    int bytes() {
        return 3 * Long.BYTES
                + 2 * Float.BYTES
                + 3
                + Move.BYTES
                + beam.stream().mapToInt(ChangepointHypothesis::bytes).sum();
    }

    void write(ByteBuffer out) {
        out.putLong(readMillis)
                .putLong(newsMillis)
                .putLong(toldMillis)
                .putFloat(newsChance)
                .putFloat(unwatchedSeconds);
        out.put((byte) (toldSlope ? 1 : 0)).put((byte) (news == null ? 0 : 1));
        if (news != null) {
            news.write(out);
        }
        out.put((byte) beam.size());
        beam.forEach(hypothesis -> hypothesis.write(out));
    }

    void read(ByteBuffer in) {
        readMillis = in.getLong();
        newsMillis = in.getLong();
        toldMillis = in.getLong();
        newsChance = in.getFloat();
        unwatchedSeconds = in.getFloat();
        toldSlope = in.get() != 0;
        news = in.get() == 0 ? null : Move.read(in);
        beam.clear();
        for (int left = in.get(); left > 0; left--) {
            beam.add(ChangepointHypothesis.read(in));
        }
    }
}
