package org.harbinger.core.search;

import java.util.function.IntPredicate;
import org.harbinger.api.Label;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Reading;
import org.harbinger.api.Reason;
import org.harbinger.api.Rows;
import org.harbinger.core.ledger.Ledger;
import org.harbinger.core.table.RowReader;
import org.harbinger.core.table.SensorTable;
import org.harbinger.core.table.TileVersions;
import org.jspecify.annotations.Nullable;

/**
 * Lays a query and the time over each {@link Batch} of a scope, to give each sensor its age and its label. Every mode's labels come
 * from here. A <em>verdict</em> is a label's ordinal, with the flags from {@link #FRESH} on above it.
 */
final class Verdicts {
    private static final int LABEL_MASK = 0b11;
    /** Its reading can verify. */
    private static final int FRESH = 0b100;
    /** Its forecast may predict or reject it. */
    private static final int TRUSTED = 0b1000;
    /** Another replica may have shown a later reading of it. */
    private static final int DOUBTED = 0b10000;

    private static final Label[] LABELS = Label.values();

    /** With one of these flags, an age and a forecast may not be enough to give the label. */
    private static final int UNUSUAL = SensorTable.REMOVED | SensorTable.FROZEN | SensorTable.OUT_OF_SERVICE;

    final Batch batch = Batch.take();

    private final RowReader sensors = batch.sensors;
    private final Forecasts forecasts;
    private final Query query;
    private final Scope scope;
    private final @Nullable LeaderTimestamp timestamp;
    private final boolean onlyReadings;
    private final long limitMillis;
    /** A reading that was asked for before this tick cannot verify. A query may allow less than the usual five seconds. */
    private final long freshFromTick;
    // Where this replica is not known to be current, no forecast passes either.
    private final float leastPredicted;
    private final float leastNotRejected;

    Verdicts(Forecasts forecasts, long limitMillis, Query query, Scope scope, @Nullable LeaderTimestamp timestamp) {
        this.forecasts = forecasts;
        this.query = query;
        this.scope = scope;
        this.timestamp = timestamp;
        this.onlyReadings = ShardSearch.takesOnlyReadings(query);
        this.limitMillis = limitMillis;
        this.freshFromTick =
                timestamp != null && scope.time.isNow() ? timestamp.earliestTickWithin(limitMillis) : Long.MAX_VALUE;
        this.leastPredicted = timestamp == null ? Float.POSITIVE_INFINITY : query.leastPredicted();
        this.leastNotRejected = timestamp == null ? Float.NEGATIVE_INFINITY : query.leastNotRejected();
    }

    /** Moves the batch on, and sets the verdict and the age of each of its sensors. False if the scope has no more. */
    boolean giveNextBatch() {
        if (!batch.advance(scope, forecasts.table(), forecasts.odds())) {
            return false;
        }
        forecastWrittenAgain();
        for (int n = giveUsual(0); n < batch.size; n = giveUsual(n + 1)) {
            giveOne(n);
        }
        IntPredicate doubted = scope.doubted;
        for (int n = 0; doubted != null && n < batch.size; n++) {
            if (doubted.test(slot(n))) {
                batch.verdicts[n] = (byte) (DOUBTED | Label.UNCHECKED.ordinal());
            }
        }
        return true;
    }

    /**
     * The batch may have a reading that arrived after its sensor's forecast was made. A new forecast may in turn rest on a reading
     * that the batch lacks, so both are repeated until no write falls between them.
     */
    private void forecastWrittenAgain() {
        TileVersions versions = forecasts.table().tileVersions();
        long forecastAtWrite = scope.begunAtWrite;
        while (versions.anyWrittenSince(forecastAtWrite)) {
            long writes = versions.writes();
            if (!forecastWrittenSince(forecastAtWrite, versions)) {
                return;
            }
            forecastAtWrite = writes;
            batch.copy(scope, forecasts.table(), forecasts.odds());
        }
    }

    /** False if no sensor of the batch needed that. */
    private boolean forecastWrittenSince(long writes, TileVersions versions) {
        boolean any = false;
        for (int i = batch.first; i < batch.first + batch.size; i++) {
            if (versions.mayBeWrittenSince(writes, scope.slots[i])) {
                forecasts.make(query.range(), scope, i, i + 1);
                any = true;
            }
        }
        return any;
    }

    /**
     * Does what {@link #giveOne} would for the sensors whose evidence is sound, too old to verify and young enough to trust. It
     * returns the first other sensor. Nearly all are such, and a call in this loop would make the compiled code load every field again
     * for each of them.
     */
    private int giveUsual(int from) {
        if (timestamp == null || onlyReadings || scope.timeInDoubt) {
            return from;
        }
        long nowMillis = scope.time.nowMillis();
        long skewedTick = timestamp.tickMillis() - EvidenceAge.SKEW_MILLIS;
        long coveredFromTick = timestamp.earliestTickWithin(Long.MAX_VALUE);
        float[] probabilities = scope.probabilities;
        long[] readMillis = batch.readMillis;
        boolean[] stuck = batch.stuck;
        int[] agesSeconds = batch.agesSeconds;
        byte[] verdicts = batch.verdicts;
        int first = batch.first;
        int size = batch.size;
        for (int n = from; n < size; n++) {
            long sentTick = sensors.sentTickMillis(n);
            long byWallMillis = nowMillis - readMillis[n];
            long byTickMillis = (skewedTick - sentTick) & (-sentTick >> 63); // Or 0, if it has no tick.
            if (sensors.has(n, UNUSUAL)
                    || isSilent(n)
                    || stuck[n]
                    || sentTick >= coveredFromTick
                    || byWallMillis < 0
                    || byWallMillis < byTickMillis
                    || byWallMillis > limitMillis) {
                return n;
            }
            agesSeconds[n] = (int) (byWallMillis / 1000);
            verdicts[n] = (byte) (TRUSTED | labelOf(probabilities[first + n]));
        }
        return size;
    }

    private void giveOne(int n) {
        int i = batch.first + n;
        if (sensors.has(n, SensorTable.REMOVED) && wasRetired(n)) {
            // A listing still holds its place, but its sensor's later readings have gone elsewhere.
            scope.probabilities[i] = Float.NaN;
            batch.agesSeconds[n] = Rows.NO_AGE;
            batch.verdicts[n] = (byte) Label.UNCHECKED.ordinal();
            return;
        }
        long ageMillis = ageMillis(n);
        if (isYoungOnlyByTick(n, ageMillis)) {
            scope.probabilities[i] =
                    ServiceOdds.heldTo(query.range().contains(sensors.value(n)), ageMillis, scope.probabilities[i]);
        }
        batch.agesSeconds[n] = ageMillis == EvidenceAge.UNKNOWN_MILLIS
                ? Rows.NO_AGE
                : (int) Math.min(Integer.MAX_VALUE, ageMillis / 1000);
        batch.verdicts[n] = (byte) verdict(n, ageMillis);
    }

    private long ageMillis(int n) {
        // From long ago every date is in the future, and so gives no age.
        long nowMillis = scope.timeInDoubt ? -EvidenceAge.UNKNOWN_MILLIS : scope.time.nowMillis();
        // The reading's tick does not date newer evidence, but while the reading can verify it is a close bound.
        boolean tickApplies = batch.readMillis[n] <= sensors.takenAtMillis(n) || isNewEnoughToVerify(n);
        long sentTick = tickApplies ? sensors.sentTickMillis(n) : 0;
        return EvidenceAge.ageMillis(batch.readMillis[n], nowMillis, sentTick, timestamp);
    }

    /** Whether the leader's clock shows a reading of a moment ago, which the forecast missed because it went by the wall clock. */
    private boolean isYoungOnlyByTick(int n, long ageMillis) {
        return ageMillis <= ServiceOdds.MOMENT_MILLIS
                && Math.abs(scope.time.nowMillis() - sensors.takenAtMillis(n)) > ageMillis + EvidenceAge.SKEW_MILLIS
                && (batch.readMillis[n] == sensors.takenAtMillis(n) || isNewEnoughToVerify(n))
                && !sensors.has(n, SensorTable.OUT_OF_SERVICE)
                && scope.time.isNow();
    }

    /** A slot that is retired during the search still holds all that was known at a moment of it. */
    private boolean wasRetired(int n) {
        return forecasts.table().removedChange(slot(n)) <= scope.begunAtChange;
    }

    private int verdict(int n, long ageMillis) {
        boolean fresh = isNewEnoughToVerify(n) && !batch.stuck[n];
        if (fresh && query.range().contains(sensors.value(n))) {
            return FRESH | TRUSTED | Label.VERIFIED_MATCH.ordinal();
        }
        if (!fresh && !mayTrustForecast(n, ageMillis)) {
            return Label.UNCHECKED.ordinal();
        }
        return (fresh ? FRESH : 0) | TRUSTED | labelOf(probability(n));
    }

    /** This is {@link Query#labelFor} with no branch, since labels are as good as random. */
    private int labelOf(float probability) {
        return Label.UNCHECKED.ordinal()
                - (probability >= leastPredicted ? 1 : 0)
                + (probability < leastNotRejected ? 1 : 0);
    }

    private boolean isNewEnoughToVerify(int n) {
        return sensors.sentTickMillis(n) >= freshFromTick;
    }

    private boolean isSilent(int n) {
        return sensors.misses(n) >= EvidenceAge.SILENT_MISSES;
    }

    /** Whether the forecast of a sensor with no fresh reading may label it. Only the operator's "out of service" never ages. */
    private boolean mayTrustForecast(int n, long ageMillis) {
        if (sensors.has(n, SensorTable.MARKED_OUT)) {
            return true;
        }
        if (ageMillis > limitMillis || sensors.has(n, SensorTable.FROZEN)) {
            return false;
        }
        if (sensors.has(n, SensorTable.ANSWERED_OUT)) {
            return !onlyReadings || ageMillis <= Reading.VERIFIED_NANOS / 1_000_000;
        }
        return !onlyReadings && !batch.stuck[n] && !isSilent(n);
    }

    private int slot(int n) {
        return scope.slots[batch.first + n];
    }

    float probability(int n) {
        return scope.probabilities[batch.first + n];
    }

    Label label(int n) {
        return LABELS[batch.verdicts[n] & LABEL_MASK];
    }

    boolean isTrusted(int n) {
        return (batch.verdicts[n] & TRUSTED) != 0;
    }

    boolean isDoubted(int n) {
        return (batch.verdicts[n] & DOUBTED) != 0;
    }

    /** Whether {@code top} takes a sensor as a match: by a fresh reading if it has one, and otherwise by its forecast. */
    boolean isMatch(int n) {
        return (batch.verdicts[n] & FRESH) != 0
                ? label(n) == Label.VERIFIED_MATCH
                : ShardSearch.isLikely(query, probability(n));
    }

    /** When a verified sensor stops being so. */
    long verifiedUntilNanos(int n, LeaderTimestamp time) {
        long shorterNanos = Math.max(0, Reading.VERIFIED_NANOS - limitMillis * 1_000_000);
        return time.untilNanos(sensors.sentTickMillis(n)) - shorterNanos;
    }

    /** Why a sensor is unchecked, as far as any replica can tell. The coordinator overrides it where the leader refused a read. */
    Reason reason(int n, LeaderTimestamp time) {
        if (isDoubted(n)) {
            // A search for every value waits for no sensor, so it has spent its whole wait on the saving.
            boolean waited = query.waitMillis() > 0 && query.range().equals(Range.UNBOUNDED);
            return waited ? Reason.SHARD_UNAVAILABLE : Reason.NOT_WAITED;
        }
        if (sensors.misses(n) > 0 || sensors.has(n, SensorTable.CUT_OFF)) {
            return Reason.NO_REPLY;
        }
        Reason refusal = scope.refusals.get(slot(n));
        if (refusal != null) {
            return refusal;
        }
        if (Float.isNaN(probability(n))) {
            return Reason.NO_MODEL;
        }
        if (sensors.has(n, SensorTable.PAUSED) || !Ledger.allows(sensors.fullAtMillis(n), time.tickMillis())) {
            return Reason.BUDGET;
        }
        // To a query that takes only verified matches, any reading that cannot verify is too old.
        boolean wanted = query.confidence() == 1 ? !isNewEnoughToVerify(n) : ageMillis(n) > limitMillis;
        if (wanted && Ledger.isResting(sensors.sentTickMillis(n), time.tickMillis())) {
            return Reason.BUDGET;
        }
        boolean unwaited = wanted || query.waitMillis() == 0 || sensors.has(n, SensorTable.CHARGED);
        return unwaited ? Reason.NOT_WAITED : Reason.NOT_WORTH_A_READ;
    }
}
