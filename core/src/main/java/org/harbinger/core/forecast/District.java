package org.harbinger.core.forecast;

import static org.harbinger.core.forecast.Profile.DOWN;
import static org.harbinger.core.forecast.Profile.UP;

import it.unimi.dsi.fastutil.ints.IntList;
import java.nio.ByteBuffer;
import java.util.function.IntFunction;
import org.harbinger.core.forecast.Onset.Posterior;
import org.harbinger.core.forecast.Onset.Warning;
import org.harbinger.core.table.NarrowList;
import org.jspecify.annotations.Nullable;

/**
 * A shard's sensors in one square of a fixed grid, about 1.5 km across, and the weather that they share.
 *
 * <p>Calm, a district watches for a front in either direction. Once one is confirmed it watches only for the way
 * back. When that has settled, or after an hour, the storm is past: the district is calm again, but remembers it for
 * the sensors that have not been read since.
 *
 * <p>A district at a storm's rim, or with very few sensors, may never have the evidence to confirm it. It borrows a
 * neighbour's storm as its {@link #fringe}, and learns only where that reaches. {@link #storm}, {@link #fringe} and
 * {@link #past} may be read by any thread.
 */
final class District {
    static final int BYTES = Evidence.BYTES + Onset.BYTES + Cover.BYTES + 3 * Storm.BYTES + Long.BYTES + Float.BYTES;
    /** A front that is less likely than this is ignored. */
    static final float SUSPECT_CHANCE = 1e-3f;

    /** A storm is lent only at this age. Until then its front may simply be on its way. */
    private static final long LEND_MILLIS = 30_000;

    private static final double DEGREES = 0.015;
    private static final int COLUMNS = (int) Math.round(360 / DEGREES);
    private static final float ARRIVALS_PER_HOUR = 1e-4f;
    private static final float UNRESTS_PER_HOUR = 1e-3f;
    private static final float UNRESTS_PER_HOUR_IN_WIDE_UNREST = 100;
    private static final float DEPARTURES_PER_HOUR = 0.2f;
    /** Evidence goes on sharpening a front's time for this long. */
    private static final long SHARPEN_MILLIS = Onset.WINDOW_MILLIS / 2;

    /** A shift whose time stays vaguer than this was a drift, and must not keep the district from seeing a front. */
    private static final int MOST_SLACK_MILLIS = 50_000;

    private static final long LONGEST_STORM_MILLIS = Profile.HOUR_MILLIS;

    /** The share of a district that its own storm is expected to reach. */
    private static final float USUAL_COVER = 0.95f;

    /** A storm that ended at some moment. */
    record Past(Storm storm, long endMillis) {}

    final int key;
    /** Live slots, in no order. */
    final IntList members = new NarrowList();

    final Evidence evidence = new Evidence();
    final Cover cover = new Cover();
    volatile @Nullable Storm storm;
    volatile @Nullable Storm fringe;
    volatile @Nullable Past past;

    /** When a member was last read. This and the next two are not stored, since only the patrol goes by them. */
    long readMillis;
    /** In calm, the logarithm of how much likelier its readings are if a front has lately passed. */
    float ownLogRatio;
    /** The direction of that front. */
    int leaning;

    /** The share of the district that its fringe was expected to reach. */
    private volatile float fringeCover = USUAL_COVER;

    private @Nullable Onset start;

    District(int key) {
        this.key = key;
    }

    static int keyOf(double lat, double lon) {
        int row = (int) ((lat + 90) / DEGREES);
        int column = (int) ((lon + 180) / DEGREES);
        return row * COLUMNS + column % COLUMNS;
    }

    /** The cell of its district's {@link Cover} in which a point lies. */
    static int cellOf(double lat, double lon) {
        int row = (int) ((lat + 90) / DEGREES * Cover.SIDE);
        int column = (int) ((lon + 180) / DEGREES * Cover.SIDE);
        return row % Cover.SIDE * Cover.SIDE + column % Cover.SIDE;
    }

    int neighbourKey(int north, int east) {
        return (key / COLUMNS + north) * COLUMNS + Math.floorMod(key + east, COLUMNS);
    }

    /**
     * When a confirmed arrival began, if it is gradual: earlier than {@link #evidence} shows. Calm needs no room for
     * it.
     */
    Onset start() {
        if (start == null) {
            start = new Onset();
        }
        return start;
    }

    /** The storm if its arrival is confirmed. */
    @Nullable
    Storm confirmed() {
        Storm current = storm;
        return current != null && current.arrival().confirmed() ? current : null;
    }

    /** The storm that may lie between a reading and now. Any thread. */
    @Nullable
    Storm stormSince(long lastMillis) {
        Storm own = storm;
        Storm borrowed = fringe;
        if (borrowed != null && (own == null || own.arrival().chance() < 0.9f)) {
            return borrowed;
        }
        Past before = past;
        return before != null && lastMillis < before.endMillis && confirmed() == null ? before.storm : own;
    }

    /** The chance that one of the district's storms reaches a sensor in a cell. Any thread, roughly. */
    @SuppressWarnings("ReferenceEquality")
    float reach(int cell, Storm which) {
        return cover.chance(cell, which == storm ? USUAL_COVER : fringeCover);
    }

    /** Whether a neighbour's storm is fresh, or is the one already borrowed. An old local shift must hide nothing. */
    boolean mayBorrow(Storm lent, long nowMillis) {
        long ageMillis = nowMillis - lent.arrival().middleMillis();
        return ageMillis >= LEND_MILLIS && (ageMillis < Onset.WINDOW_MILLIS || isBorrowed(lent));
    }

    private boolean isBorrowed(Storm lent) {
        Storm borrowed = fringe;
        return borrowed != null
                && borrowed.direction() == lent.direction()
                && Math.abs(borrowed.arrival().middleMillis() - lent.arrival().middleMillis()) < Onset.WINDOW_MILLIS;
    }

    /** Takes on a storm that a share of the neighbours have. Returns whether it is new here. */
    boolean borrow(Storm lent, float surrounded) {
        boolean fresh = !isBorrowed(lent);
        if (fresh) {
            cover.clear();
        }
        fringeCover = USUAL_COVER * surrounded * surrounded;
        fringe = lent;
        return fresh;
    }

    /** No neighbour has a storm now. */
    void stopBorrowing(long nowMillis) {
        Storm borrowed = fringe;
        // A young storm that the neighbours have dropped was a false alarm.
        if (borrowed != null && nowMillis - borrowed.arrival().middleMillis() > Onset.WINDOW_MILLIS) {
            past = new Past(borrowed.departure().chance() > 0.5f ? borrowed : borrowed.lasting(), nowMillis);
        }
        fringe = null;
    }

    /** Weighs the evidence while no arrival is confirmed. */
    void watchForArrival(long nowMillis, float wideUnrestChance, IntFunction<Warning> warningByDirection) {
        float rival =
                evidence.rivalLogOdds(nowMillis, UNRESTS_PER_HOUR + wideUnrestChance * UNRESTS_PER_HOUR_IN_WIDE_UNREST);
        Posterior up = evidence.of(UP).posterior(nowMillis, ARRIVALS_PER_HOUR, warningByDirection.apply(UP));
        Posterior down = evidence.of(DOWN).posterior(nowMillis, ARRIVALS_PER_HOUR, warningByDirection.apply(DOWN));
        int direction = up.logOdds() >= down.logOdds() ? UP : DOWN;
        Front arrival = (direction == UP ? up : down).against(rival);
        ownLogRatio = (direction == UP ? up : down).ownLogRatio();
        leaning = direction;
        if (arrival.confirmed()) {
            evidence.of(Profile.opposite(direction)).ruleOutThePast();
            start().blur(evidence.of(direction));
        }
        Storm borrowed = fringe;
        if (borrowed == null
                ? storm == null && arrival.chance() >= SUSPECT_CHANCE
                : arrival.confirmed() && !isSame(borrowed, direction, arrival)) {
            cover.clear();
        }
        if (arrival.confirmed()) {
            fringe = null;
            fringeCover = USUAL_COVER;
        }
        storm = arrival.chance() < SUSPECT_CHANCE ? null : new Storm(direction, arrival, Front.NONE);
    }

    /** Whether the witnesses of a borrowed storm were read after the district's own arrival. */
    private static boolean isSame(Storm borrowed, int direction, Front arrival) {
        return borrowed.direction() == direction
                && arrival.middleMillis() <= borrowed.arrival().middleMillis() + LEND_MILLIS;
    }

    /** Weighs the evidence during a confirmed storm. */
    void follow(Storm current, long nowMillis, Shift shift, Warning arrivals, Warning departures) {
        Front arrival = current.arrival();
        Front departure = current.departure();
        if (nowMillis - arrival.middleMillis() < SHARPEN_MILLIS && departure.chance() < 0.5f) {
            arrival = front(evidence.of(current.direction()), nowMillis, ARRIVALS_PER_HOUR, arrivals);
            if (shift.isGradual()) {
                arrival = arrival.timedAs(front(start(), nowMillis, ARRIVALS_PER_HOUR, arrivals));
            } else {
                start().blur(evidence.of(current.direction()));
            }
        }
        Onset back = evidence.of(Profile.opposite(current.direction()));
        if (shift.isGradual() && nowMillis < Ramp.soonestFallMillis(arrival, shift.riseMillis())) {
            // The rise may have turned out longer than it seemed when some of this evidence was taken.
            back.ruleOutThePast();
            departure = Front.NONE;
        } else if (!departure.confirmed() || nowMillis - departure.middleMillis() < SHARPEN_MILLIS) {
            departure = front(back, nowMillis, DEPARTURES_PER_HOUR, departures);
        }
        Storm next = new Storm(current.direction(), arrival, arrival.confirmed() ? departure : Front.NONE);
        boolean settled = departure.chance() > 1 - SUSPECT_CHANCE
                && departure.confirmed()
                && nowMillis - departure.middleMillis() > Onset.WINDOW_MILLIS + shift.riseMillis();
        long ageMillis = Math.abs(nowMillis - arrival.middleMillis());
        boolean drift = ageMillis > SHARPEN_MILLIS && arrival.slackMillis() > MOST_SLACK_MILLIS;
        if (settled || drift || ageMillis > LONGEST_STORM_MILLIS) {
            end(settled ? next : next.lasting(), nowMillis);
        } else {
            storm = next;
        }
    }

    /** Makes the district calm again. */
    void end(Storm ended, long nowMillis) {
        past = new Past(ended, nowMillis);
        storm = null;
        start = null;
        evidence.clear();
    }

    private static Front front(Onset onset, long nowMillis, float usualPerHour, Warning warning) {
        return onset.posterior(nowMillis, usualPerHour, warning).against(0);
    }

    void write(ByteBuffer out) {
        cover.write(out);
        evidence.write(out);
        Past before = past;
        Storm.write(out, storm);
        Storm.write(out, before == null ? null : before.storm);
        out.putLong(before == null ? 0 : before.endMillis);
        (confirmed() == null ? new Onset() : start()).write(out.putFloat(fringeCover));
        Storm.write(out, fringe);
    }

    void read(ByteBuffer in, int version) {
        cover.read(in, version);
        evidence.read(in);
        storm = Storm.read(in);
        Storm before = Storm.read(in);
        long endMillis = in.getLong();
        past = before == null ? null : new Past(before, endMillis);
        Storm current = confirmed();
        if (version > 1) {
            fringeCover = in.getFloat();
            (current == null ? new Onset() : start()).read(in);
            fringe = Storm.read(in);
        } else if (current != null) {
            start().blur(evidence.of(current.direction()));
        }
    }
}
