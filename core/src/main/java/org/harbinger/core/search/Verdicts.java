package org.harbinger.core.search;

import static org.harbinger.core.search.SensorTile.has;

import java.util.function.IntPredicate;
import org.harbinger.api.Label;
import org.harbinger.api.Query;
import org.harbinger.api.Reading;
import org.harbinger.api.Reason;
import org.harbinger.api.Rows;
import org.harbinger.core.ledger.Ledger;
import org.jspecify.annotations.Nullable;

/**
 * Lays a query and the time over a scope's tiles and forecasts, to give each sensor its age and its label. Every mode's labels come
 * from here. A <em>verdict</em> is a label's ordinal, with the flags from {@link #FRESH} on above it.
 */
final class Verdicts {
    static final int LABEL_MASK = 0b11;
    /** Its reading can verify. */
    static final int FRESH = 0b100;
    /** Its forecast may predict or reject it. */
    static final int TRUSTED = 0b1000;
    /** Another replica may have shown a later reading of it. */
    private static final int DOUBTED = 0b10000;

    private final Forecasts forecasts;
    private final Query query;
    private final Scope scope;
    private final TakenTiles tiles;
    private final @Nullable LeaderTimestamp timestamp;
    private final boolean onlyReadings;
    private final long limitMillis;
    /** A reading that was asked for before this tick cannot verify. A query may allow less than the usual five seconds. */
    private final long freshFromTick;
    // Where this replica is not known to be current, no forecast passes either.
    private final float leastPredicted;
    private final float leastNotRejected;

    Verdicts(
            Forecasts forecasts,
            long limitMillis,
            Query query,
            Scope scope,
            TakenTiles tiles,
            @Nullable LeaderTimestamp timestamp) {
        this.forecasts = forecasts;
        this.query = query;
        this.scope = scope;
        this.tiles = tiles;
        this.timestamp = timestamp;
        this.onlyReadings = ShardSearch.takesOnlyReadings(query);
        this.limitMillis = limitMillis;
        this.freshFromTick =
                timestamp != null && scope.time.isNow() ? timestamp.earliestTickWithin(limitMillis) : Long.MAX_VALUE;
        this.leastPredicted = timestamp == null ? Float.POSITIVE_INFINITY : query.leastPredicted();
        this.leastNotRejected = timestamp == null ? Float.NEGATIVE_INFINITY : query.leastNotRejected();
    }

    /** Sets the verdict and the age of each entry of the scope. */
    void give() {
        if (tiles.newestVersion() > scope.begunAtWrite) {
            forecastChangedAgain();
        }
        for (int i = giveUsual(0); i < scope.size; i = giveUsual(i + 1)) {
            giveOne(i);
        }
        IntPredicate doubted = scope.doubted;
        for (int i = 0; doubted != null && i < scope.size; i++) {
            if (doubted.test(scope.slots[i])) {
                scope.verdicts[i] = (byte) (DOUBTED | Label.UNCHECKED.ordinal());
            }
        }
    }

    /** A reading may have arrived after its sensor's forecast was made. */
    private void forecastChangedAgain() {
        for (int i = 0; i < scope.size; i++) {
            if (tiles.at(scope.positions[i]).version > scope.begunAtWrite) {
                forecasts.make(query.range(), scope, i, i + 1);
            }
        }
    }

    /**
     * Does what {@link #giveOne} would for the entries whose evidence is sound, too old to verify and young enough to trust. It
     * returns the first other entry. Nearly all are such, and a call in this loop would make the compiled code load every field again
     * for each of them.
     */
    private int giveUsual(int from) {
        if (timestamp == null || onlyReadings || scope.timeInDoubt) {
            return from;
        }
        long nowMillis = scope.time.nowMillis();
        long skewedTick = timestamp.tickMillis() - EvidenceAge.SKEW_MILLIS;
        long coveredFromTick = timestamp.earliestTickWithin(Long.MAX_VALUE);
        int[] positions = scope.positions;
        float[] probabilities = scope.probabilities;
        int[] agesSeconds = scope.agesSeconds;
        byte[] verdicts = scope.verdicts;
        int size = scope.size;
        for (int i = from; i < size; i++) {
            SensorTile tile = tiles.at(positions[i]);
            int n = SensorTile.indexOf(positions[i]);
            long sentTick = tile.sentTickMillis(n);
            long byWallMillis = nowMillis - tile.readMillis(n);
            long byTickMillis = (skewedTick - sentTick) & (-sentTick >> 63); // Or 0, if it has no tick.
            long ageMillis = Math.max(byWallMillis, byTickMillis);
            if (has(tile.unusual, n) || byWallMillis < 0 || sentTick >= coveredFromTick || ageMillis > limitMillis) {
                return i;
            }
            agesSeconds[i] = (int) (ageMillis / 1000);
            verdicts[i] = (byte) (TRUSTED | labelOf(probabilities[i]));
        }
        return size;
    }

    private void giveOne(int i) {
        SensorTile tile = tiles.at(scope.positions[i]);
        int n = SensorTile.indexOf(scope.positions[i]);
        if (has(tile.removed, n) && wasRetired(i)) {
            // A listing still holds its place, but its sensor's later readings have gone elsewhere.
            scope.probabilities[i] = Float.NaN;
            scope.agesSeconds[i] = Rows.NO_AGE;
            scope.verdicts[i] = (byte) Label.UNCHECKED.ordinal();
            return;
        }
        long ageMillis = ageMillis(tile, n);
        if (isYoungOnlyByTick(tile, n, ageMillis)) {
            scope.probabilities[i] =
                    ServiceOdds.heldTo(query.range().contains(tile.rows.value(n)), ageMillis, scope.probabilities[i]);
        }
        scope.agesSeconds[i] = ageMillis == EvidenceAge.UNKNOWN_MILLIS
                ? Rows.NO_AGE
                : (int) Math.min(Integer.MAX_VALUE, ageMillis / 1000);
        scope.verdicts[i] = (byte) verdict(tile, n, ageMillis, scope.probabilities[i]);
    }

    private long ageMillis(SensorTile tile, int n) {
        // From long ago every date is in the future, and so gives no age.
        long nowMillis = scope.timeInDoubt ? -EvidenceAge.UNKNOWN_MILLIS : scope.time.nowMillis();
        return EvidenceAge.ageMillis(
                tile.readMillis(n), nowMillis, has(tile.newerThanReading, n) ? 0 : tile.sentTickMillis(n), timestamp);
    }

    /** Whether the leader's clock shows a reading of a moment ago, which the forecast missed because it went by the wall clock. */
    private boolean isYoungOnlyByTick(SensorTile tile, int n, long ageMillis) {
        return ageMillis <= ServiceOdds.MOMENT_MILLIS
                && Math.abs(scope.time.nowMillis() - tile.readMillis(n)) > ageMillis + EvidenceAge.SKEW_MILLIS
                && tile.readMillis(n) == tile.rows.takenAtMillis(n)
                && !has(tile.markedOut | tile.answeredOut, n)
                && scope.time.isNow();
    }

    /** A slot that is retired during the search still holds all that was known at a moment of it. */
    private boolean wasRetired(int i) {
        return forecasts.table().removedChange(scope.slots[i]) <= scope.begunAtChange;
    }

    private int verdict(SensorTile tile, int n, long ageMillis, float probability) {
        boolean fresh = isNewEnoughToVerify(tile, n) && !has(tile.stuck, n);
        if (fresh && query.range().contains(tile.rows.value(n))) {
            return FRESH | TRUSTED | Label.VERIFIED_MATCH.ordinal();
        }
        if (!fresh && !isTrusted(tile, n, ageMillis)) {
            return Label.UNCHECKED.ordinal();
        }
        return (fresh ? FRESH : 0) | TRUSTED | labelOf(probability);
    }

    /** This is {@link Query#labelFor} with no branch, since labels are as good as random. */
    private int labelOf(float probability) {
        return Label.UNCHECKED.ordinal()
                - (probability >= leastPredicted ? 1 : 0)
                + (probability < leastNotRejected ? 1 : 0);
    }

    private boolean isNewEnoughToVerify(SensorTile tile, int n) {
        return tile.sentTickMillis(n) >= freshFromTick;
    }

    /** Whether the forecast of a sensor with no fresh reading may label it. Only the operator's setting never ages. */
    private boolean isTrusted(SensorTile tile, int n, long ageMillis) {
        if (has(tile.markedOut, n)) {
            return true;
        }
        if (ageMillis > limitMillis || has(tile.frozen, n)) {
            return false;
        }
        if (has(tile.answeredOut, n)) {
            return !onlyReadings || ageMillis <= Reading.VERIFIED_NANOS / 1_000_000;
        }
        return !onlyReadings && !has(tile.stuck | tile.silent, n);
    }

    boolean isDoubted(int i) {
        return (scope.verdicts[i] & DOUBTED) != 0;
    }

    /** When a verified entry stops being so. */
    long verifiedUntilNanos(int i, LeaderTimestamp time) {
        long sentTick = tiles.at(scope.positions[i]).sentTickMillis(SensorTile.indexOf(scope.positions[i]));
        long shorterNanos = Math.max(0, Reading.VERIFIED_NANOS - limitMillis * 1_000_000);
        return time.untilNanos(sentTick) - shorterNanos;
    }

    /** Why an entry is unchecked, as far as any replica can tell. The coordinator overrides it where the leader refused a read. */
    Reason reason(int i, LeaderTimestamp time) {
        if (isDoubted(i)) {
            return Reason.NOT_WAITED;
        }
        SensorTile tile = tiles.at(scope.positions[i]);
        int n = SensorTile.indexOf(scope.positions[i]);
        if (has(tile.unanswered, n)) {
            return Reason.NO_REPLY;
        }
        Reason refusal = scope.refusals.get(scope.slots[i]);
        if (refusal != null) {
            return refusal;
        }
        if (Float.isNaN(scope.probabilities[i])) {
            return Reason.NO_MODEL;
        }
        if (has(tile.paused, n) || !Ledger.allows(tile.fullAtMillis(n), time.tickMillis())) {
            return Reason.BUDGET;
        }
        // To a query that takes only verified matches, any reading that cannot verify is too old.
        boolean wanted = query.confidence() == 1 ? !isNewEnoughToVerify(tile, n) : ageMillis(tile, n) > limitMillis;
        if (wanted && Ledger.isResting(tile.sentTickMillis(n), time.tickMillis())) {
            return Reason.BUDGET;
        }
        boolean unwaited = wanted || query.waitMillis() == 0 || has(tile.charged, n);
        return unwaited ? Reason.NOT_WAITED : Reason.NOT_WORTH_A_READ;
    }
}
