package org.harbinger.core.plan;

import java.util.ArrayDeque;
import org.harbinger.core.plan.wire.QualityHistory;
import org.harbinger.core.plan.wire.ShardQuality;
import org.harbinger.core.softstate.SoftState;

/**
 * One shard's estimated errors over its last day at work and its last few minutes, for the operator. Every replica keeps
 * one from what its leader tells it, so the day outlasts a failover. One thread writes; any may take a {@link #summary}.
 */
final class QualityLog {
    private static final double RECENT_SECONDS = 600;
    private static final int HOURS = 24;

    /** Whole hours, the oldest first. */
    private final ArrayDeque<Tally> hours = new ArrayDeque<>();

    private Tally hour = new Tally();
    private Tally recent = new Tally();
    private double hourSeconds;

    synchronized void add(Tally step, double seconds) {
        if (hourSeconds >= Aim.HOUR_SECONDS) {
            hours.add(hour);
            hour = new Tally();
            hourSeconds = 0;
        }
        if (hours.size() > HOURS) {
            hours.remove();
        }
        hourSeconds += seconds;
        hour.add(step, 1);
        recent.scale(StrictMath.exp(-seconds / RECENT_SECONDS));
        recent.add(step, 1);
    }

    synchronized ShardQuality summary(String kind, int sensors, double pollSeconds) {
        Tally day = new Tally();
        hours.forEach(each -> day.add(each, 1));
        day.add(hour, 1);
        if (hours.size() == HOURS) {
            day.add(hours.getFirst(), -hourSeconds / Aim.HOUR_SECONDS);
        }
        double seconds = Math.min(Aim.DAY_SECONDS, hours.size() * Aim.HOUR_SECONDS + hourSeconds);
        return ShardQuality.newBuilder()
                .setKind(kind)
                .setSensors(sensors)
                .setPollS(pollSeconds)
                .setDay(day.toMessage())
                .setDayS(seconds)
                .addAllHours(hours.reversed().stream()
                        .map(each -> each.toFigures().build())
                        .toList())
                .setRecent(recent.toMessage())
                .setRecentS(Math.min(RECENT_SECONDS, seconds))
                .build();
    }

    synchronized QualityHistory history() {
        return QualityHistory.newBuilder()
                .addAllHours(hours.stream().map(Tally::toMessage).toList())
                .setHour(hour.toMessage())
                .setHourS(hourSeconds)
                .setRecent(recent.toMessage())
                .build();
    }

    synchronized void adopt(QualityHistory history) {
        hours.clear();
        history.getHoursList().forEach(sums -> hours.add(Tally.of(sums)));
        hour = Tally.of(history.getHour());
        SoftState.requireFinite(history.getHourS());
        hourSeconds = history.getHourS();
        recent = Tally.of(history.getRecent());
    }
}
