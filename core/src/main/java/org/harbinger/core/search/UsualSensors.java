package org.harbinger.core.search;

import org.harbinger.api.Label;
import org.harbinger.api.Query;
import org.harbinger.core.table.Lines;
import org.harbinger.core.table.SensorTable;
import org.jspecify.annotations.Nullable;

/**
 * Tells what {@link Verdicts} would say of a <em>usual</em> sensor: one whose evidence is sound, too old to verify and young enough to trust.
 * Nearly all are such, and then a line and a probability decide. It has no branch, since labels are as good as random.
 */
final class UsualSensors {
    /** The {@link #labelOrdinal} of a sensor that only {@link Verdicts} can judge. It is that of a verified match, which is never usual. */
    static final int UNUSUAL = 0;

    /** With one of these flags, an age and a forecast may not be enough to give the label. */
    private static final int UNUSUAL_FLAGS = SensorTable.REMOVED
            | SensorTable.FROZEN
            | SensorTable.OUT_OF_SERVICE
            | SensorTable.STUCK
            | EvidenceAge.REDATED;

    private static final int CERTAIN_BITS = Float.floatToRawIntBits(1);

    private final long nowMillis;
    private final long skewedTick;
    private final long coveredFromTick;
    /** Negative if no sensor is usual. */
    private final long limitMillis;
    // Probabilities are in the order of their bits.
    private final long leastPredictedBits;
    private final long leastNotRejectedBits;

    UsualSensors(long limitMillis, Query query, Scope scope, @Nullable LeaderTimestamp timestamp) {
        boolean none = timestamp == null || QueryRules.takesOnlyReadings(query) || scope.timeInDoubt;
        this.limitMillis = none ? -1 : limitMillis;
        nowMillis = scope.time.nowMillis();
        skewedTick = timestamp == null ? 0 : timestamp.tickMillis() - EvidenceAge.SKEW_MILLIS;
        coveredFromTick = timestamp == null ? 0 : timestamp.earliestTickWithin(Long.MAX_VALUE);
        leastPredictedBits = Float.floatToRawIntBits(query.leastPredicted());
        leastNotRejectedBits = Float.floatToRawIntBits(query.leastNotRejected());
    }

    /** The ordinal of {@link Query#labelFor}, or {@link #UNUSUAL}. */
    int labelOrdinal(long[] lines, int slot, float probability) {
        int state = Lines.state(lines, slot);
        long sentTick = Lines.sentTickMillis(lines, slot);
        long ageMillis = ageMillis(lines, slot);
        long byTickMillis = (skewedTick - sentTick) & (-sentTick >> 63); // Or 0, if it has no tick.
        long bits = Integer.toUnsignedLong(Float.floatToRawIntBits(probability));
        // Each term is negative where the sensor is unusual.
        long unusual = -Integer.toUnsignedLong(state & UNUSUAL_FLAGS)
                | (EvidenceAge.SILENT_MISSES - 1 - Lines.misses(state))
                | (coveredFromTick - 1 - sentTick)
                | ageMillis
                | (ageMillis - byTickMillis)
                | (limitMillis - ageMillis)
                | (CERTAIN_BITS - bits);
        long label = Label.PREDICTED_MATCH.ordinal()
                + ((bits - leastPredictedBits) >>> 63)
                + ((bits - leastNotRejectedBits) >>> 63);
        return (int) (label & ~(unusual >> 63));
    }

    /** It means nothing for an unusual sensor. */
    int ageSeconds(long[] lines, int slot) {
        return (int) (ageMillis(lines, slot) / 1000);
    }

    /** For a sensor with no evidence, it overflows to a number that is negative or far above any limit. */
    private long ageMillis(long[] lines, int slot) {
        return nowMillis - Lines.evidenceMillis(lines, slot);
    }
}
