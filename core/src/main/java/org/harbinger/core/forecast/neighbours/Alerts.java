package org.harbinger.core.forecast.neighbours;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;
import org.harbinger.api.Area;
import org.harbinger.api.Family;
import org.harbinger.core.forecast.model.Maths;
import org.harbinger.core.forecast.model.Track;
import org.harbinger.core.table.SensorTable;

/**
 * What shards of any kind tell each other of their moves: where one has just been confirmed. A front that has moved the docks
 * may be about to move the gauges, or it may not, so an alert only makes a few sensors worth reading. It moves no forecast,
 * is not stored, and may be lost. Any thread may ask for a {@link #worth}; the rest is the writer's.
 */
public final class Alerts {
    /** In one second's news. A front that confirms more districts than this covers them with the first ones' circles. */
    public static final int MOST_UNTOLD = 16;

    /** An alert reaches this many radii of the district that moved. */
    private static final float REACH_RADII = 12;

    /** The share of a district's sensors that a fresh alert puts on watch. It falls to a quarter in the next time. */
    private static final float WATCHED_SHARE = 0.08f;

    private static final long FADE_MILLIS = 60_000;
    /** Any reading would show the move as well, so they are read only once their district has had none for this long. It grows as the alert fades. */
    private static final long UNREAD_MILLIS = 10_000;
    /** For this long after an alert or a turn of its own, a district takes further alerts for the same front. */
    private static final long SAME_FRONT_MILLIS = 300_000;
    /** In neighbours' reads: enough for a read at the ordinary price, and not where reads are scarce. */
    static final float WORTH = 8;

    /** A few readings show whether levels have moved. Two states take dozens in each district, which a mere alert does not repay. */
    private final boolean heeded;

    private final SensorTable table;
    private final Districts districts;
    private final List<Area.Circle> untold = new ArrayList<>();

    Alerts(Family family, SensorTable table, Districts districts) {
        heeded = family != Family.TWO_STATE;
        this.table = table;
        this.districts = districts;
    }

    void noteConfirmed(District district) {
        if (untold.size() < MOST_UNTOLD) {
            untold.add(district.circle(REACH_RADII));
        }
    }

    /** The places that should hear of the moves which were confirmed since the last call. */
    public List<Area.Circle> takeUntold() {
        List<Area.Circle> taken = List.copyOf(untold);
        untold.clear();
        return taken;
    }

    /** Takes one of another shard's {@link #takeUntold}. */
    public void hear(Area.Circle reach, long nowMillis) {
        if (!heeded) {
            return;
        }
        float[] centre = Districts.pointAt(reach.lat(), reach.lon());
        for (District district : districts.all()) {
            boolean knows = isLately(district.alertedMillis, nowMillis)
                    || district.hypotheses.turnedSince(nowMillis - SAME_FRONT_MILLIS) > 0.5f;
            // Until a sensor has been read twice, the whole shard is one district that has no place.
            boolean near = district.drawnSensors == 0
                    || district.metersTo(centre) < reach.radiusMeters() + district.radiusMeters;
            if (near && !knows) {
                district.alertedMillis = nowMillis;
            }
        }
    }

    private static boolean isLately(long millis, long nowMillis) {
        return millis != Track.NEVER && Math.abs(nowMillis - millis) < SAME_FRONT_MILLIS;
    }

    /** As {@link Sentinels#worth}. */
    float worth(int slot, long nowMillis) {
        District district = districts.of(slot);
        long alertedMillis = district.alertedMillis;
        if (!isLately(alertedMillis, nowMillis) || district.outlook.turnedSince(alertedMillis - FADE_MILLIS) > 0.5f) {
            return 0;
        }
        float waited = (float) Math.abs(nowMillis - alertedMillis) / FADE_MILLIS;
        if (Math.abs(nowMillis - district.outlook.readMillis()) < UNREAD_MILLIS * (1 + waited)) {
            return 0;
        }
        long lot = HashCommon.murmurHash3(nowMillis / FADE_MILLIS + (table.cell(slot) ^ ((long) slot << 32))) >>> 40;
        return lot < WATCHED_SHARE / Maths.square(1 + waited) * (1 << 24) ? WORTH : 0;
    }
}
