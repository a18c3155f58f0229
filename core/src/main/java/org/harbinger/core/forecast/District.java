package org.harbinger.core.forecast;

import static org.harbinger.core.forecast.Profile.DOWN;
import static org.harbinger.core.forecast.Profile.UP;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.util.function.IntFunction;
import org.harbinger.core.forecast.Onset.Warning;
import org.jspecify.annotations.Nullable;

/**
 * A shard's sensors in one square of a fixed grid, about 1.5 km across, and the weather that they share.
 *
 * <p>Calm, a district watches for a front in either direction. Once one is confirmed it watches only for the way
 * back. When that has settled, or after an hour, the storm is past: the district is calm again, but remembers it for
 * the sensors that have not been read since. {@link #storm} and {@link #past} may be read by any thread.
 */
final class District {
    static final int BYTES = Evidence.BYTES + 2 * Storm.BYTES + Long.BYTES + 2 * Integer.BYTES;
    /** A front that is less likely than this is ignored. */
    static final float SUSPECT_CHANCE = 1e-3f;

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

    /** A storm that ended at some moment. */
    record Past(Storm storm, long endMillis) {}

    final int key;
    /** Live slots, in no order. */
    final IntArrayList members = new IntArrayList();

    final Evidence evidence = new Evidence();
    volatile @Nullable Storm storm;
    volatile @Nullable Past past;

    /** The sensors that have shown whether the storm reached them, and those that it did. */
    private int witnesses;

    private int covered;

    District(int key) {
        this.key = key;
    }

    static int keyOf(double lat, double lon) {
        int row = (int) ((lat + 90) / DEGREES);
        int column = (int) ((lon + 180) / DEGREES);
        return row * COLUMNS + column % COLUMNS;
    }

    int neighbourKey(int north, int east) {
        return (key / COLUMNS + north) * COLUMNS + Math.floorMod(key + east, COLUMNS);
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
        Past before = past;
        return before != null && lastMillis < before.endMillis && confirmed() == null ? before.storm : storm;
    }

    void noteCover(boolean reached) {
        witnesses++;
        covered += reached ? 1 : 0;
    }

    /** The share of its sensors that the storm reaches, which is low at the storm's rim. Any thread, roughly. */
    float cover() {
        return Math.min(1, (covered + 1.9f) / (witnesses + 2));
    }

    /** Weighs the evidence while no arrival is confirmed. */
    void watchForArrival(long nowMillis, float wideUnrestChance, IntFunction<Warning> warningByDirection) {
        float rival =
                evidence.rivalLogOdds(nowMillis, UNRESTS_PER_HOUR + wideUnrestChance * UNRESTS_PER_HOUR_IN_WIDE_UNREST);
        Front up = front(UP, nowMillis, ARRIVALS_PER_HOUR, warningByDirection.apply(UP), rival);
        Front down = front(DOWN, nowMillis, ARRIVALS_PER_HOUR, warningByDirection.apply(DOWN), rival);
        int direction = up.chance() >= down.chance() ? UP : DOWN;
        Front arrival = direction == UP ? up : down;
        if (arrival.confirmed()) {
            evidence.of(Profile.opposite(direction)).ruleOutThePast();
        }
        if (storm == null && arrival.chance() >= SUSPECT_CHANCE) {
            witnesses = 0;
            covered = 0;
        }
        storm = arrival.chance() < SUSPECT_CHANCE ? null : new Storm(direction, arrival, Front.NONE);
    }

    /** Weighs the evidence during a confirmed storm, whose fronts take {@code riseMillis} to have their full effect. */
    void follow(Storm current, long nowMillis, long riseMillis, Warning arrivals, Warning departures) {
        Front arrival = current.arrival();
        Front departure = current.departure();
        if (nowMillis - arrival.middleMillis() < SHARPEN_MILLIS && departure.chance() < 0.5f) {
            arrival = front(current.direction(), nowMillis, ARRIVALS_PER_HOUR, arrivals, 0);
        }
        if (!departure.confirmed() || nowMillis - departure.middleMillis() < SHARPEN_MILLIS) {
            departure = front(Profile.opposite(current.direction()), nowMillis, DEPARTURES_PER_HOUR, departures, 0);
        }
        Storm next = new Storm(current.direction(), arrival, arrival.confirmed() ? departure : Front.NONE);
        boolean settled = departure.chance() > 1 - SUSPECT_CHANCE
                && departure.confirmed()
                && nowMillis - departure.middleMillis() > Onset.WINDOW_MILLIS + riseMillis;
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
        evidence.clear();
    }

    private Front front(int direction, long nowMillis, float usualPerHour, Warning warning, float rivalLogOdds) {
        return evidence.of(direction)
                .posterior(nowMillis, usualPerHour, warning)
                .against(rivalLogOdds);
    }

    void write(ByteBuffer out) {
        evidence.write(out.putInt(witnesses).putInt(covered));
        Past before = past;
        Storm.write(out, storm);
        Storm.write(out, before == null ? null : before.storm);
        out.putLong(before == null ? 0 : before.endMillis);
    }

    void read(ByteBuffer in) {
        witnesses = in.getInt();
        covered = in.getInt();
        evidence.read(in);
        storm = Storm.read(in);
        Storm before = Storm.read(in);
        long endMillis = in.getLong();
        past = before == null ? null : new Past(before, endMillis);
    }
}
