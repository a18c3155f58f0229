package org.harbinger.core.forecast.neighbours;

import it.unimi.dsi.fastutil.floats.FloatUnaryOperator;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.harbinger.core.forecast.model.Floats;
import org.harbinger.core.forecast.model.Maths;
import org.harbinger.core.forecast.model.Profile;
import org.harbinger.core.forecast.model.Track;
import org.jspecify.annotations.Nullable;

/**
 * One account of the sudden moves that a district's sensors have lately made together, with the chance that it is the
 * true one. Calm is the hypothesis with no moves. The writer thread changes its own, and publishes copies.
 */
final class ChangepointHypothesis {
    private static final int MOST_MOVES = 10;
    /** After this long, every sensor has been read again or has lost its way for reasons of its own. */
    static final long MEMORY_MILLIS = 2 * Profile.HOUR_MILLIS;

    private static final long PROVING_MILLIS = 40_000;
    /** A slope is dated about this long before the first reading that shows it. */
    private static final long UNSEEN_START_MILLIS = 15_000;

    /** Over less than this share of the distance so far, a scale's slope would be lost in rounding. */
    private static final float LEAST_SECANT = 0.01f;

    /** How far from where it began a move may end, as a share of it. */
    static final float UNDO_DOUBT = 0.1f;

    private static final Move[] NONE = {};

    float weight;
    /** In order of their start. The array is replaced, never changed. */
    private Move[] moves = NONE;
    /** Between the sizes of the moves, row by row. Also replaced, never changed. */
    private float[] covariance = {};
    /** How many readings have borne out its last turn. */
    private float confirmations;

    final Uptake uptake;
    // These two are stored apart, since no format has both.
    Corroboration corroboration = Corroboration.NONE;
    Extent extent = Extent.NONE;

    ChangepointHypothesis(float weight) {
        this(weight, new Uptake());
    }

    private ChangepointHypothesis(float weight, Uptake uptake) {
        this.weight = weight;
        this.uptake = uptake;
    }

    ChangepointHypothesis copy(float newWeight) {
        ChangepointHypothesis copy = new ChangepointHypothesis(newWeight, uptake.copy());
        copy.moves = moves;
        copy.covariance = covariance;
        copy.confirmations = confirmations;
        copy.corroboration = corroboration;
        copy.extent = extent;
        return copy;
    }

    /**
     * This hypothesis and then a move, which ends any slope. A move of no size does only that. Where the pace changes there
     * is also a step of unknown size, which takes up any error in the moment.
     */
    ChangepointHypothesis then(Move move, float newWeight) {
        ChangepointHypothesis next = copy(newWeight);
        next.confirmations = 0;
        next.corroboration = corroboration.before(move.startMillis());
        float pace = pace(move.startMillis());
        if (isSloping()) {
            next.moves = moves.clone();
            next.moves[moves.length - 1] = last().endingAt(move.startMillis());
        }
        float bend = (move.isStep() ? 0 : move.size()) - pace;
        if (bend != 0 && (!move.isStep() || move.size() == 0)) {
            next.append(Move.step(move.startMillis(), 0, bend * uptake.stepStaggerSeconds()));
        }
        if (move.size() != 0) {
            next.append(move);
        }
        return next;
    }

    /** This hypothesis and then a step back to where it began. Whatever is later learnt of the way there also holds for the way back. */
    ChangepointHypothesis undoneAt(long millis, float newWeight) {
        float level = distance(Long.MIN_VALUE, millis);
        ChangepointHypothesis undone = then(Move.step(millis, -level, UNDO_DOUBT * level), newWeight);
        int size = undone.moves.length;
        int back = size - 1;
        for (int i = 0; i < back; i++) {
            float shared = -undone.covarianceOf(i, Long.MIN_VALUE, millis - 1);
            undone.covariance[i * size + back] = shared;
            undone.covariance[back * size + i] = shared;
        }
        undone.covariance[size * size - 1] += undone.variance(Long.MIN_VALUE, millis - 1);
        undone.moves[back] = undone.last().believed(-level, undone.covariance[size * size - 1]);
        return undone;
    }

    private void append(Move move) {
        if (moves.length == MOST_MOVES) {
            mergeOldest();
        }
        int size = moves.length;
        float[] grown = new float[(size + 1) * (size + 1)];
        for (int row = 0; row < size; row++) {
            System.arraycopy(covariance, row * size, grown, row * (size + 1), size);
        }
        grown[grown.length - 1] = move.variance();
        covariance = grown;
        moves = Arrays.copyOf(moves, size + 1);
        moves[size] = move;
    }

    /** The second move takes over the distance of the first. */
    private void mergeOldest() {
        float ratio = moves[0].whole() / moves[1].whole();
        ChangepointHypothesis rest = part(1, moves.length);
        rest.moves[0] = moves[1].believed(moves[1].size() + ratio * moves[0].size(), moves[1].variance());
        moves = rest.moves;
        covariance = rest.covariance;
    }

    private ChangepointHypothesis part(int from, int to) {
        ChangepointHypothesis part = copy(weight);
        int size = to - from;
        part.moves = Arrays.copyOfRange(moves, from, to);
        part.covariance = new float[size * size];
        for (int row = 0; row < size; row++) {
            System.arraycopy(covariance, (from + row) * moves.length + from, part.covariance, row * size, size);
        }
        return part;
    }

    /** This hypothesis with its last turns, if they came close together, taken as one slope. Otherwise null. */
    @Nullable
    ChangepointHypothesis smoothed(long nowMillis, long closeMillis, float newWeight) {
        int first = moves.length;
        int turns = 0;
        for (long next = nowMillis; first > 0 && moves[first - 1].startMillis() > next - closeMillis; first--) {
            turns += moves[first - 1].startMillis() < next ? 1 : 0;
            next = moves[first - 1].startMillis();
        }
        if (turns < 2 || (first > 0 && moves[first - 1].lastMillis() >= moves[first].startMillis())) {
            return null;
        }
        long startMillis = moves[first].startMillis();
        float pace = distance(startMillis - 1, nowMillis) * 1000 / Math.max(1000, nowMillis - startMillis);
        return part(0, first).then(Move.slope(startMillis, pace, pace / 3), newWeight);
    }

    /** This hypothesis up to a moment, and from then on one steady pace, which may be zero. */
    ChangepointHypothesis steadyFrom(long millis, float pace, float doubt, float newWeight) {
        int begun = 0;
        while (begun < moves.length && moves[begun].startMillis() < millis) {
            begun++;
        }
        ChangepointHypothesis until = part(0, begun);
        if (begun > 0 && !until.last().isStep()) {
            // It is opened again, so that what comes next ends it.
            until.moves[begun - 1] = until.last().startingAt(until.last().startMillis());
        }
        Move rest = pace == 0 ? Move.step(millis, 0, 0) : Move.slope(millis, pace, doubt);
        ChangepointHypothesis steady = until.then(rest, newWeight);
        steady.confirmations = confirmations;
        return steady;
    }

    /**
     * A copy to forecast by. Readings of one moment fit a step as well as a slope that has just begun, however steep. So until readings
     * have measured its pace, a slope goes on past the last of them for only twice as long as they have watched it.
     */
    ChangepointHypothesis asWatchedUntil(long readMillis, float newWeight) {
        ChangepointHypothesis copy = copy(newWeight);
        if (isSloping() && readMillis > turnMillis() && Maths.square(last().size()) < 9 * last().variance()) {
            long watchedMillis = Math.max(0, readMillis - turnMillis() - UNSEEN_START_MILLIS);
            copy.moves = moves.clone();
            copy.moves[moves.length - 1] = last().endingAt(readMillis + 2 * watchedMillis);
        }
        return copy;
    }

    /** How far its moves go between two moments, whichever way each does. */
    float path(long fromMillis, long toMillis) {
        float sum = 0;
        for (Move move : moves) {
            sum += Math.abs(move.size()) * move.within(fromMillis, toMillis);
        }
        return sum;
    }

    /** Whether any of its slopes was under way after a moment. */
    boolean slopesAfter(long millis) {
        for (Move move : moves) {
            if (!move.isStep() && move.lastMillis() > millis) {
                return true;
            }
        }
        return false;
    }

    /** At how many moments after this one it has turned. */
    int turnsSince(long millis) {
        int turns = 0;
        for (Move move : moves) {
            turns += move.startMillis() > millis ? 1 : 0;
            millis = Math.max(millis, move.startMillis());
        }
        return turns;
    }

    /** The first moment after another at which it turns, or {@link Move#OPEN}. */
    long turnAfter(long millis) {
        for (Move move : moves) {
            if (move.startMillis() > millis) {
                return move.startMillis();
            }
        }
        return Move.OPEN;
    }

    /** The last moment before another at which it turned, or {@link Track#NEVER}. */
    long turnBefore(long millis) {
        long last = Track.NEVER;
        for (Move move : moves) {
            last = move.startMillis() < millis ? move.startMillis() : last;
        }
        return last;
    }

    /** The moments at which its moves began, in order. */
    long[] turns() {
        return Arrays.stream(moves).mapToLong(Move::startMillis).distinct().toArray();
    }

    /** Whether it has gone further since its last turn than another hypothesis has, and the same way. */
    boolean goesFurtherThan(ChangepointHypothesis other, long nowMillis) {
        return distance(turnMillis() - 1, nowMillis) / other.distance(turnMillis() - 1, nowMillis) > 1;
    }

    /**
     * Makes this new account of another hypothesis's last moves as sure of their whole distance as that is, but for how far they
     * differ. It has met none of the readings that showed it, and second ones tell only the pace, so would shrink the whole.
     */
    ChangepointHypothesis heldTo(ChangepointHypothesis shown, long nowMillis) {
        long fromMillis = turnMillis() - 1;
        float apart = distance(fromMillis, nowMillis) - shown.distance(fromMillis, nowMillis);
        float doubt = shown.variance(fromMillis, nowMillis) + apart * apart;
        update(fromMillis, nowMillis, 0, 1 / (variance(fromMillis, nowMillis) + doubt + Float.MIN_NORMAL));
        return this;
    }

    /** Takes its moves to a new {@link Scale}, given what a distance from calm on the old one is on that. */
    void rescale(FloatUnaryOperator newDistance, long nowMillis) {
        int size = moves.length;
        float[] factors = new float[size];
        long endMillis = Math.max(nowMillis, turnMillis());
        for (int i = size - 1; i >= 0; i--) {
            // A slope and the step at its start share a factor, which keeps what is known of their sum.
            if (i < size - 1 && moves[i].startMillis() < moves[i + 1].startMillis()) {
                endMillis = moves[i + 1].startMillis() - 1;
            }
            float from = distance(Long.MIN_VALUE, moves[i].startMillis() - 1);
            float gone = distance(moves[i].startMillis() - 1, endMillis);
            gone = Math.copySign(Math.max(Math.abs(gone), LEAST_SECANT * Math.abs(from)), gone);
            factors[i] = gone == 0 ? 0 : (newDistance.apply(from + gone) - newDistance.apply(from)) / gone;
        }
        moves = moves.clone();
        covariance = covariance.clone();
        for (int i = 0; i < size; i++) {
            for (int j = 0; j < size; j++) {
                covariance[i * size + j] *= factors[i] * factors[j];
            }
            moves[i] = moves[i].believed(factors[i] * moves[i].size(), covariance[i * size + i]);
        }
        uptake.doubtVariety();
    }

    /** Whether its last move, if recent, is too small to be anything but weather, and small beside its others too. */
    boolean isSlight(long nowMillis, float leastMove) {
        if (isCalm() || turnMillis() < nowMillis - Profile.STEP_MILLIS) {
            return false;
        }
        float reach = lastMade().reach(nowMillis + ChangepointHypotheses.YOUNG_MILLIS);
        return reach < leastMove
                && (moves.length == 1
                        || 2 * reach < largestReach(nowMillis)
                        || largestReach(nowMillis) < leastMove / 2);
    }

    /** Takes the last slope for a step if it was over in a moment, and drops a last move that has proved to be slight. */
    void simplify(long nowMillis, float leastMove) {
        if (moves.length < 2 || lastMade().startMillis() > nowMillis - PROVING_MILLIS) {
            return;
        }
        Move made = lastMade();
        if (isSlight(nowMillis, leastMove)
                || (!made.isStep() && made.endMillis() < made.startMillis() + PROVING_MILLIS)) {
            if (!made.isStep() && !isSloping()) {
                absorbLast(nowMillis);
            }
            if (moves.length > 1) {
                absorbLast(nowMillis);
            }
        }
    }

    /** The move before the last takes over its distance so far. */
    private void absorbLast(long nowMillis) {
        int gone = moves.length - 1;
        int heir = gone - 1;
        float ratio = last().within(Long.MIN_VALUE, nowMillis) / moves[heir].whole();
        ChangepointHypothesis rest = part(0, gone);
        for (int i = 0; i < gone; i++) {
            float gained = ratio * covariance[gone * moves.length + i];
            rest.covariance[heir * gone + i] += gained;
            rest.covariance[i * gone + heir] += gained;
        }
        rest.covariance[gone * gone - 1] += ratio * ratio * covariance[covariance.length - 1];
        rest.moves[heir] =
                moves[heir].believed(moves[heir].size() + ratio * last().size(), rest.covariance[gone * gone - 1]);
        moves = rest.moves;
        covariance = rest.covariance;
    }

    /** This hypothesis as it was before its last move, which is a step. */
    ChangepointHypothesis withoutLast() {
        return part(0, moves.length - 1);
    }

    /** How far a usual follower is going each second at a moment. */
    float pace(long millis) {
        float sum = 0;
        for (Move move : moves) {
            sum += move.startMillis() < millis && millis < move.lastMillis() ? move.size() : 0;
        }
        return sum;
    }

    /** The variance between sensors of the {@link #distance} that comes of a slope reaching some sooner than others. */
    float stagger(long fromMillis, long toMillis) {
        long reachMillis = (long) (1000 * uptake.staggerSeconds());
        float sooner = distance(fromMillis + reachMillis, toMillis + reachMillis, false);
        float later = distance(fromMillis - reachMillis, toMillis - reachMillis, false);
        return Maths.square((sooner - later) / 2);
    }

    /** Absurd readings can overflow it. */
    boolean isSound() {
        float sum = 0;
        for (Move move : moves) {
            sum += move.size() + move.variance();
        }
        return weight > 0 && uptake.isSound() && Float.isFinite(weight + sum);
    }

    boolean isCalm() {
        return moves.length == 0;
    }

    boolean isSloping() {
        return !isCalm() && last().endMillis() == Move.OPEN;
    }

    Move last() {
        return moves[moves.length - 1];
    }

    /** When a move last began or ended, or {@link Track#NEVER}. */
    long turnMillis() {
        return isCalm() ? Track.NEVER : last().startMillis();
    }

    /** The last move, leaving aside the step at the end of a slope. */
    Move lastMade() {
        boolean ended = moves.length > 1 && !moves[moves.length - 2].isStep() && last().isStep();
        return ended ? moves[moves.length - 2] : last();
    }

    float share() {
        return uptake.share();
    }

    float confirmations() {
        return confirmations;
    }

    void confirm(float followed) {
        confirmations += followed;
    }

    /** How far the district is from where it began, or zero if it has come back. */
    float level(long nowMillis) {
        float level = distance(Long.MIN_VALUE, nowMillis);
        float last = isCalm() ? 0 : distance(lastMade().startMillis() - 1, nowMillis);
        return Math.abs(level) > Math.abs(last) / 3 ? level : 0;
    }

    float largestReach(long nowMillis) {
        float largest = 0;
        for (Move move : moves) {
            largest = Math.max(largest, move.reach(nowMillis));
        }
        return largest;
    }

    /** How far its moves in one direction have gone by a moment, leaving out those in the other. */
    float distanceToward(float direction, long millis) {
        float sum = 0;
        for (Move move : moves) {
            sum += move.size() * direction > 0 ? move.reach(millis) : 0;
        }
        return Math.copySign(sum, direction);
    }

    /** How far a usual follower goes between two moments. */
    float distance(long fromMillis, long toMillis) {
        return distance(fromMillis, toMillis, true);
    }

    private float distance(long fromMillis, long toMillis, boolean withSteps) {
        float sum = 0;
        for (Move move : moves) {
            sum += withSteps || !move.isStep() ? move.size() * move.within(fromMillis, toMillis) : 0;
        }
        return sum;
    }

    /** The variance of that {@link #distance}. */
    float variance(long fromMillis, long toMillis) {
        float sum = 0;
        for (int i = 0; i < moves.length; i++) {
            float within = moves[i].within(fromMillis, toMillis);
            sum += within == 0 ? 0 : within * covarianceOf(i, fromMillis, toMillis);
        }
        return Math.max(0, sum);
    }

    private float covarianceOf(int move, long fromMillis, long toMillis) {
        float sum = 0;
        for (int i = 0; i < moves.length; i++) {
            sum += covariance[move * moves.length + i] * moves[i].within(fromMillis, toMillis);
        }
        return sum;
    }

    /** The moment of the step that is nearest to a time, or {@link Track#NEVER} if none is within reach, or a slope is. */
    long stepNear(long millis, long reachMillis) {
        long nearest = Track.NEVER;
        long least = reachMillis;
        for (Move move : moves) {
            if (!move.isStep() && move.within(millis - reachMillis, millis + reachMillis) > 0) {
                return Track.NEVER;
            }
            if (move.isStep() && Math.abs(move.startMillis() - millis) < least) {
                least = Math.abs(move.startMillis() - millis);
                nearest = move.startMillis();
            }
        }
        return nearest;
    }

    /**
     * A Kalman step on the sizes, for a reading that depends on the distance between two moments.
     *
     * @param slope of a reading's log likelihood in the {@link #distance}, allowing for its {@link #variance}
     * @param curvature the negative of that slope's own
     */
    void correct(long fromMillis, long toMillis, float slope, float curvature) {
        // No one reading settles all doubt, which also keeps the covariance positive.
        update(
                fromMillis,
                toMillis,
                slope,
                Math.min(curvature, 0.9f / (variance(fromMillis, toMillis) + Float.MIN_NORMAL)));
    }

    private void update(long fromMillis, long toMillis, float slope, float curvature) {
        int size = moves.length;
        float[] reach = new float[size];
        for (int i = 0; i < size; i++) {
            reach[i] = covarianceOf(i, fromMillis, toMillis);
        }
        moves = moves.clone();
        covariance = covariance.clone();
        for (int i = 0; i < size; i++) {
            for (int j = 0; j < size; j++) {
                covariance[i * size + j] -= reach[i] * (reach[j] * curvature);
            }
            moves[i] = moves[i].believed(moves[i].size() + reach[i] * slope, covariance[i * size + i]);
        }
    }

    void forgetOld(long nowMillis) {
        // Moves go together, since one that undoes another would be wrong alone. A clock may also have been set back.
        boolean old = !isCalm() && last().lastMillis() < nowMillis - MEMORY_MILLIS;
        if (old || turnMillis() > nowMillis + Profile.STEP_MILLIS) {
            moves = NONE;
            covariance = new float[0];
            confirmations = 0;
            corroboration = Corroboration.NONE;
        }
    }

    int bytes() {
        return 2 * Float.BYTES + Uptake.BYTES + 1 + moves.length * Move.BYTES + covariance.length * Float.BYTES;
    }

    void write(ByteBuffer out) {
        uptake.write(out.putFloat(weight).putFloat(confirmations));
        out.put((byte) moves.length);
        for (Move move : moves) {
            move.write(out);
        }
        Floats.write(out, covariance);
    }

    static ChangepointHypothesis read(ByteBuffer in) {
        ChangepointHypothesis hypothesis = new ChangepointHypothesis(in.getFloat());
        hypothesis.confirmations = in.getFloat();
        hypothesis.uptake.read(in);
        hypothesis.moves = new Move[in.get()];
        Arrays.setAll(hypothesis.moves, _ -> Move.read(in));
        hypothesis.covariance = new float[hypothesis.moves.length * hypothesis.moves.length];
        Floats.read(in, hypothesis.covariance);
        return hypothesis;
    }
}
