package org.harbinger.core.forecast;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.harbinger.api.Family;
import org.harbinger.core.forecast.ModelRows.Desk;
import org.harbinger.core.table.SensorTable;

/**
 * Picks the few reads that a storm needs for its own sake: to find one (see {@link Patrol}), to settle a suspected
 * front, to measure the shift, and to notice the end. Only the leader uses it, and it keeps nothing that a new leader
 * would miss. Writer thread only.
 */
final class Sentinels {
    private static final float MOST_PER_SECOND = 20;
    /** For a district whose front is in doubt, or whose shift is not yet measured. */
    private static final float URGENT_PER_SECOND = 2;
    /** For a district in a steady storm, for each of its sensors, and for all such districts together. */
    private static final float WATCH_PER_SENSOR_SECOND = 1f / 2000;

    private static final float MOST_WATCH_PER_SECOND = 3;
    /** While a level rises it is watched this many times as closely, to see where it stops. */
    private static final float RISING_WATCH = 5;
    /** The watch slows to half once a storm is this old. */
    private static final float PATIENCE_MILLIS = 1_200_000;

    private static final long REST_MILLIS = 30_000;
    private static final int CANDIDATES = 16;

    private final SensorTable table;
    private final ModelRows rows;
    private final StormWatch watch;
    private final Patrol patrol;
    private long lastMillis;
    private long draws;
    private float owed;

    Sentinels(SensorTable table, ModelRows rows, StormWatch watch) {
        this.table = table;
        this.rows = rows;
        this.watch = watch;
        patrol = new Patrol(table, watch.districts());
    }

    int choose(long nowMillis, int[] out) {
        float seconds = Math.clamp(nowMillis - lastMillis, 0, 1000) / 1000f;
        lastMillis = nowMillis;
        IntArrayList chosen = new IntArrayList();
        Consumer<District> visit = district -> {
            int slot = witness(district, nowMillis);
            if (slot != SensorTable.NO_SLOT && chosen.size() < out.length) {
                chosen.add(slot);
            }
        };
        followStorms(nowMillis, seconds, visit);
        patrol.turn(nowMillis, seconds, this::draw, visit);
        chosen.getElements(0, out, 0, chosen.size());
        return chosen.size();
    }

    private void followStorms(long nowMillis, float seconds, Consumer<District> visit) {
        List<District> stormy = watch.districts().stormy();
        if (stormy.isEmpty()) {
            owed = 0.99f; // The first sentinel goes at once.
            return;
        }
        int sensors =
                stormy.stream().mapToInt(district -> district.members.size()).sum();
        float mostPerSensor = MOST_WATCH_PER_SECOND / Math.max(1, sensors);
        float[] ratesSoFar = new float[stormy.size()];
        float total = 0;
        for (int i = 0; i < ratesSoFar.length; i++) {
            total += perSecond(stormy.get(i), mostPerSensor, nowMillis);
            ratesSoFar[i] = total;
        }
        for (owed += Math.min(total, MOST_PER_SECOND) * seconds; owed >= 1; owed--) {
            float target = total * draw(1 << 20) / (1 << 20);
            int at = 0;
            while (at + 1 < ratesSoFar.length && ratesSoFar[at] <= target) {
                at++;
            }
            visit.accept(stormy.get(at));
        }
    }

    private float perSecond(District district, float mostPerSensor, long nowMillis) {
        Storm storm = district.storm;
        if (storm == null
                || district.members.isEmpty()
                || Math.abs(nowMillis - watch.districts().sweptMillis()) > Onset.WINDOW_MILLIS) {
            return 0;
        }
        if (!storm.arrival().confirmed()) {
            return URGENT_PER_SECOND * doubt(storm.arrival().chance());
        }
        if (storm.departure().confirmed()) {
            float left = 1 - storm.departure().chance();
            return left < District.SUSPECT_CHANCE ? 0 : URGENT_PER_SECOND * doubt(left);
        }
        float ageMillis = (float) (nowMillis - storm.arrival().middleMillis());
        boolean measuring = watch.needsSamples(storm) && ageMillis < Onset.WINDOW_MILLIS / 2f;
        boolean rising = ageMillis < (float) watch.shiftOf(storm).riseMillis();
        float perSensor = Math.min(WATCH_PER_SENSOR_SECOND * (rising ? RISING_WATCH : 1), mostPerSensor);
        float steady = perSensor * district.members.size() / (1 + ageMillis / PATIENCE_MILLIS);
        float suspicion =
                storm.departure().chance() < 0.05f ? 0 : doubt(storm.departure().chance());
        return steady + URGENT_PER_SECOND * (measuring ? 1 : suspicion);
    }

    private static float doubt(float chance) {
        return Math.min(1, 3 * Maths.sqrt(chance));
    }

    /** The most telling of a few members drawn at random, or none. */
    private int witness(District district, long nowMillis) {
        Storm storm = district.storm;
        int best = SensorTable.NO_SLOT;
        float bestWorth = 0;
        for (int tries = 0; !district.members.isEmpty() && tries < CANDIDATES; tries++) {
            int slot = district.members.getInt(draw(district.members.size()));
            if (table.misses(slot) == 0 && !table.has(slot, SensorTable.PAUSED | SensorTable.CHARGED)) {
                Desk desk = rows.deskOf(slot);
                synchronized (desk) {
                    desk.load(slot);
                    float worth = desk.track.isEmpty()
                            ? 0
                            : storm == null
                                    ? patrolWorth(desk.model, district, nowMillis)
                                    : worth(desk.model, storm, nowMillis);
                    best = worth > bestWorth ? slot : best;
                    bestWorth = Math.max(worth, bestWorth);
                }
            }
        }
        return best;
    }

    /**
     * The less a sensor should have moved since it was read, the more it can surprise. A lead needs new voters, with
     * room to move its way.
     */
    private static float patrolWorth(SensorModel model, District district, long nowMillis) {
        long ageMillis = model.track.ageMillis(nowMillis);
        boolean stuck = Patrol.isWatched(district, nowMillis) && model.track.value == model.wall(district.leaning);
        if (ageMillis < Onset.WINDOW_MILLIS || stuck) {
            return 0;
        }
        float rate = 0;
        for (int direction = Profile.UP; direction <= Profile.DOWN; direction++) {
            rate += model.profile.canMove(direction, model.track.value)
                    ? model.profile.rateAt(direction, nowMillis)
                    : 0;
        }
        return 1 / (1e-20f + rate * model.profile.exposure(ageMillis, nowMillis - ageMillis / 2));
    }

    /** A witness was last read before the front, has room to move with it, and was read lately enough to surprise. */
    private float worth(SensorModel model, Storm storm, long nowMillis) {
        Track track = model.track;
        long ageMillis = track.ageMillis(nowMillis);
        if (ageMillis < REST_MILLIS) {
            return 0;
        }
        float recency = 1 / (1 + (float) ageMillis / Profile.HOUR_MILLIS);
        Front arrival = storm.arrival();
        boolean forArrival = !arrival.confirmed()
                || (watch.needsSamples(storm) && nowMillis - arrival.middleMillis() < Onset.WINDOW_MILLIS / 2);
        if (forArrival) {
            boolean telling =
                    track.lastMillis < arrival.earliestMillis() && track.value != model.wall(storm.direction());
            return telling ? recency : 0;
        }
        // With no witness of the end at hand, reading a sensor from before the storm may make one.
        if (track.lastMillis < arrival.latestMillis()) {
            return track.value == model.wall(storm.direction()) ? 0 : 0.1f * recency;
        }
        Front departure = storm.departure();
        float early = departure.chance() < 0.05f || track.lastMillis < departure.middleMillis() ? 1 : 0.3f;
        float older = Math.min(1, (float) ageMillis / Onset.WINDOW_MILLIS + 0.5f);
        return model.isDisplaced(storm.direction(), model.kind.family() == Family.COUNT ? 1 : 0)
                ? early * older * recency
                : 0;
    }

    private int draw(int bound) {
        return (int) ((HashCommon.murmurHash3(++draws + lastMillis) >>> 1) % bound);
    }
}
