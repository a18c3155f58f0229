package org.harbinger.core.table;

/**
 * When each sensor's readings are pushed: the time of its last, and its period if it keeps to one. One thread writes. Any may ask when
 * the next is due, and a stale answer only misjudges a read.
 *
 * <p>A push that comes on schedule would have come whatever its value, so it is a fair sample to learn from. One that comes because the
 * value changed is not. A sensor earns trust with each push that is one period after the last, and more if that repeats the value,
 * which a device that sends only changes never does. It loses trust with each other gap, a lost push's too, since a device that
 * looks for a change once a period makes those gaps all the time.
 *
 * <p>Replicas learn by this, so it is part of a shard's state and uses only whole numbers.
 */
public final class UplinkSchedules {
    /** What {@link #nextMillis} gives if no push is expected. */
    public static final long NONE = Long.MAX_VALUE;

    private static final int MOST_TRUST = 7;
    /** From here a push on schedule is a sample. Random gaps seldom get this far. */
    private static final int SAMPLING_TRUST = 3;

    private static final int FOR_A_REPEAT = 2;
    private static final int AGAINST_A_FLIP = 2;
    private static final int AGAINST_A_LOSS = 2;
    private static final int AGAINST_ANOTHER_GAP = 3;
    /** A sensor that misses more than this many pushes in a row is no longer expected. */
    private static final int MOST_LOST = 2;

    /** Many devices give their time in whole seconds, and LoRaWAN's add a random delay. */
    private static final long LEAST_JITTER_MILLIS = 500;

    private static final int PERIODS_A_JITTER = 16;
    /** Fits four bytes. */
    private static final long LONGEST_PERIOD_MILLIS = 40 * 86_400_000L;

    /**
     * One sensor's row.
     *
     * @param lastMillis the time that its latest push stated, or 0
     * @param asOfMillis the latest time as of which a push was said to be the newest, or 0
     * @param secondTaken whether a push that states only the whole second of {@code lastMillis} has been taken as well
     */
    public record Schedule(long lastMillis, long periodMillis, int trust, long asOfMillis, boolean secondTaken) {
        public static final Schedule NEVER_PUSHED = new Schedule(0, 0, 0, 0, false);
    }

    private final NarrowColumn lasts;
    private final NarrowColumn periods;
    private final NarrowColumn trusts;
    private final NarrowColumn asOfs;
    private final NarrowColumn secondsTaken;
    private final NarrowColumn losses;
    private final NarrowColumn sources;
    private final NarrowColumn untils;

    public UplinkSchedules(int expectedSlots) {
        this(
                new NarrowColumn(expectedSlots),
                new NarrowColumn(expectedSlots),
                new NarrowColumn(expectedSlots),
                new NarrowColumn(expectedSlots),
                new NarrowColumn(expectedSlots),
                new NarrowColumn(expectedSlots),
                new NarrowColumn(expectedSlots),
                new NarrowColumn(expectedSlots));
    }

    private UplinkSchedules(
            NarrowColumn lasts,
            NarrowColumn periods,
            NarrowColumn trusts,
            NarrowColumn asOfs,
            NarrowColumn secondsTaken,
            NarrowColumn losses,
            NarrowColumn sources,
            NarrowColumn untils) {
        this.sources = sources;
        this.untils = untils;
        this.losses = losses;
        this.lasts = lasts;
        this.periods = periods;
        this.trusts = trusts;
        this.asOfs = asOfs;
        this.secondsTaken = secondsTaken;
    }

    /** Whether a schedule can have these. */
    public static boolean isPossible(long periodMillis, int trust) {
        return 0 <= periodMillis && periodMillis <= 2 * LONGEST_PERIOD_MILLIS && 0 <= trust && trust <= MOST_TRUST;
    }

    /** Every slot must be set before it is read. */
    public void set(int slot, Schedule schedule) {
        lasts.set(slot, schedule.lastMillis);
        periods.set(slot, schedule.periodMillis);
        trusts.set(slot, schedule.trust);
        asOfs.set(slot, schedule.asOfMillis);
        setSecondTaken(slot, schedule.secondTaken);
    }

    public Schedule get(int slot) {
        return new Schedule(
                lasts.get(slot), periods.get(slot), (int) trusts.get(slot), asOfs.get(slot), isSecondTaken(slot));
    }

    /** It must be set apart from the schedule. */
    public LostMessages lostMessages(int slot) {
        return LostMessages.of((int) losses.get(slot));
    }

    public void setLostMessages(int slot, LostMessages lost) {
        losses.set(slot, Integer.toUnsignedLong(lost.packed()));
    }

    /** The number of the program that sent the last push of a sensor with a heartbeat, or 0. It must be set apart from the schedule. */
    public int source(int slot) {
        return (int) sources.get(slot);
    }

    public void setSource(int slot, int source) {
        sources.set(slot, Integer.toUnsignedLong(source));
    }

    /** The latest time at which a push of uncertain time may have been taken, or 0. It must be set apart from the schedule. */
    public long untilMillis(int slot) {
        return untils.get(slot);
    }

    public void setUntilMillis(int slot, long millis) {
        untils.set(slot, millis);
    }

    public long lastMillis(int slot) {
        return lasts.get(slot);
    }

    public void setLastMillis(int slot, long millis) {
        lasts.set(slot, millis);
    }

    public long asOfMillis(int slot) {
        return asOfs.get(slot);
    }

    public void setAsOfMillis(int slot, long millis) {
        asOfs.set(slot, millis);
    }

    public boolean isSecondTaken(int slot) {
        return secondsTaken.get(slot) != 0;
    }

    public void setSecondTaken(int slot, boolean taken) {
        secondsTaken.set(slot, taken ? 1 : 0);
    }

    /**
     * Notes a push that is later than the last, and says whether it is a fair sample. Its own value has no say in that, or the samples
     * would repeat more often than the pushes do.
     */
    public boolean noteLevel(int slot, long atMillis, boolean repeatsValue) {
        long trust = trusts.get(slot);
        int forGap = note(slot, atMillis, repeatsValue ? FOR_A_REPEAT : 0);
        return forGap != -AGAINST_ANOTHER_GAP && trust + forGap >= SAMPLING_TRUST;
    }

    /**
     * As {@link #noteLevel}, for a sensor with two states. A flip earns no trust however punctual it is, since a timer or a fault that flips
     * at a steady pace would otherwise teach that every reading differs from the last.
     */
    public boolean noteState(int slot, long atMillis, boolean repeatsValue) {
        long trust = trusts.get(slot);
        int forGap = note(slot, atMillis, repeatsValue ? FOR_A_REPEAT : -AGAINST_A_FLIP);
        return forGap != -AGAINST_ANOTHER_GAP && trust >= SAMPLING_TRUST;
    }

    /** As {@link #noteLevel}, by the rule of 0.3.0, under which a repeat could make itself a sample. */
    public boolean note(int slot, long atMillis, boolean repeatsValue) {
        int forGap = note(slot, atMillis, repeatsValue ? FOR_A_REPEAT : 0);
        return forGap != -AGAINST_ANOTHER_GAP && trusts.get(slot) >= SAMPLING_TRUST;
    }

    /** Returns the trust that the push has earned by its time alone. */
    private int note(int slot, long atMillis, int forValue) {
        Schedule known = get(slot);
        long gapMillis = known.lastMillis == 0 ? 0 : Math.min(atMillis - known.lastMillis, LONGEST_PERIOD_MILLIS);
        long periodMillis = known.periodMillis;
        long spanned = periodMillis == 0 ? 0 : (gapMillis + periodMillis / 2) / periodMillis;
        boolean onSchedule = spanned >= 1
                && spanned <= 1 + MOST_LOST
                && Math.abs(gapMillis - spanned * periodMillis) <= jitterMillis(periodMillis);
        int forGap = !onSchedule ? -AGAINST_ANOTHER_GAP : spanned == 1 ? 1 : -AGAINST_A_LOSS;
        int trust = Math.clamp(known.trust + forGap + (onSchedule ? forValue : 0), 0, MOST_TRUST);
        if (onSchedule) {
            periodMillis += (gapMillis / spanned - periodMillis) / 4;
        } else if (trust == 0) {
            periodMillis = gapMillis;
        }
        set(slot, new Schedule(atMillis, periodMillis, trust, known.asOfMillis, known.secondTaken));
        return forGap;
    }

    /** When the sensor's first push from {@code fromMillis} on is due, or {@link #NONE}. */
    public long nextMillis(int slot, long fromMillis) {
        long periodMillis = trusts.get(slot) == 0 ? 0 : periods.get(slot);
        if (periodMillis == 0) {
            return NONE;
        }
        long lastMillis = lasts.get(slot);
        long spanned = Math.max(1, Math.ceilDiv(fromMillis - lastMillis, periodMillis));
        return spanned <= 1 + MOST_LOST ? lastMillis + spanned * periodMillis : NONE;
    }

    /** The sensor's period while pushes are expected of it, and otherwise 0. */
    public long periodMillis(int slot, long nowMillis) {
        return nextMillis(slot, nowMillis) == NONE ? 0 : periods.get(slot);
    }

    private static long jitterMillis(long periodMillis) {
        return LEAST_JITTER_MILLIS + periodMillis / PERIODS_A_JITTER;
    }

    /** A copy that later writes to this do not change. */
    public UplinkSchedules copy() {
        return new UplinkSchedules(
                lasts.copy(),
                periods.copy(),
                trusts.copy(),
                asOfs.copy(),
                secondsTaken.copy(),
                losses.copy(),
                sources.copy(),
                untils.copy());
    }
}
