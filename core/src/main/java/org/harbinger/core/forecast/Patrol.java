package org.harbinger.core.forecast;

import java.util.ArrayDeque;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import org.harbinger.core.table.SensorTable;

/**
 * Visits the districts that nobody reads, where a storm would otherwise go unnoticed and leave every forecast sure and
 * wrong. Sensors are drawn at random, and a district is visited if it has had no reading lately, so a busy
 * one pays nothing.
 *
 * <p>One reading cannot raise an alarm. So a district whose evidence leans toward a front is a lead, and is visited
 * again until the evidence falls back or the sentinels take over: a sequential test, which in calm ends in a read or
 * two. Only the leader uses it. Writer thread only.
 */
final class Patrol {
    /** This bounds the cost, but for leads: a sensor is drawn about five times a day. */
    private static final float DRAWS_PER_SENSOR_SECOND = 0.2f / 3600;

    /** A district counts as watched for the time between its draws, within these bounds. */
    private static final float SHORTEST_WATCH_SECONDS = 15;

    private static final float LONGEST_WATCH_SECONDS = 120;
    /** By now the reading of a visit has been learnt. */
    private static final long REPLY_MILLIS = 2000;

    /** What the first reading must show for a lead, and what the evidence must stay above. */
    private static final float LEAD_LOG_RATIO = 1.1f;

    private static final float DROPPED_LOG_RATIO = 0.3f;
    private static final int MOST_VISITS = 12;
    private static final int MOST_LEADS = 16;

    private record Lead(District district, long sinceMillis, int visits) {}

    private final SensorTable table;
    private final Districts districts;
    private final ArrayDeque<Lead> leads = new ArrayDeque<>();
    private float owed;

    Patrol(SensorTable table, Districts districts) {
        this.table = table;
        this.districts = districts;
    }

    /** Passes on the districts to read in now. {@code draw} gives a random number below its argument. */
    void turn(long nowMillis, float seconds, IntUnaryOperator draw, Consumer<District> visit) {
        while (!leads.isEmpty() && Math.abs(nowMillis - leads.element().sinceMillis) >= REPLY_MILLIS) {
            Lead lead = leads.remove();
            if (lead.visits < MOST_VISITS && isSuspect(lead, nowMillis)) {
                visit.accept(lead.district);
                leads.add(new Lead(lead.district, nowMillis, lead.visits + 1));
            }
        }
        for (owed += DRAWS_PER_SENSOR_SECOND * table.size() * seconds; owed >= 1; owed--) {
            int slot = draw.applyAsInt(table.slots());
            District district = table.isLive(slot) ? districts.of(slot) : null;
            if (district != null && !isWatched(district, nowMillis) && leads.size() < MOST_LEADS) {
                visit.accept(district);
                leads.add(new Lead(district, nowMillis, 1));
            }
        }
    }

    /** Whether a district has had a reading lately. */
    static boolean isWatched(District district, long nowMillis) {
        float gapSeconds = 1 / (DRAWS_PER_SENSOR_SECOND * district.members.size());
        float watchSeconds = Math.clamp(gapSeconds, SHORTEST_WATCH_SECONDS, LONGEST_WATCH_SECONDS);
        return (float) Math.abs(nowMillis - district.readMillis) < 1000 * watchSeconds;
    }

    private static boolean isSuspect(Lead lead, long nowMillis) {
        District district = lead.district;
        float least = lead.visits == 1 ? LEAD_LOG_RATIO : DROPPED_LOG_RATIO;
        return district.storm == null && isWatched(district, nowMillis) && district.ownLogRatio > least;
    }
}
