package org.harbinger.lab.check;

import java.util.function.Predicate;
import org.harbinger.api.Coverage;
import org.harbinger.field.scenario.Scenario;
import org.harbinger.field.world.ContactOutcome;
import org.harbinger.field.world.Timeline;
import org.harbinger.field.world.Uplinks;
import org.harbinger.field.world.Uplinks.Uplink;
import org.harbinger.field.world.World;
import org.harbinger.lab.evidence.LoggedContact;
import org.jspecify.annotations.Nullable;

/** The readings that sensors sent by themselves. The shard numbers those, so a row can be tied to one only by its value. */
public final class SentUplinks {
    public static final SentUplinks NONE = new SentUplinks(null, new Timeline(0), 0);

    /** No answer has cause to show one that so many others followed. */
    private static final int MOST_SEARCHED = 1_000;

    private static final long SKEW_MILLIS = 5_000;

    private final @Nullable Uplinks uplinks;
    private final Timeline timeline;
    private final long heartbeatMillis;

    private SentUplinks(@Nullable Uplinks uplinks, Timeline timeline, long heartbeatMillis) {
        this.heartbeatMillis = heartbeatMillis;
        this.uplinks = uplinks;
        this.timeline = timeline;
    }

    public static SentUplinks of(World world, Timeline timeline) {
        return world.scenario().hasUplinks()
                ? new SentUplinks(
                        new Uplinks(world),
                        timeline,
                        world.scenario().city().devices().changes().heartbeatMillis())
                : NONE;
    }

    boolean sends(int sensor) {
        return uplinks != null && uplinks.sends(sensor);
    }

    /**
     * Whether a sensor's silence may have been evidence at some moment of a stretch of Unix time: it sends every change, its source has been
     * up since its last push, and its last word, which is of this age, is not overdue.
     */
    boolean mayVouch(int sensor, long fromMillis, long toMillis, long leastAgeMillis) {
        if (uplinks == null
                || !uplinks.sendsChanges(sensor)
                || leastAgeMillis > heartbeatMillis + heartbeatMillis / 10 + 5_000) {
            return false;
        }
        // The source's last statement counts for a while.
        long upMillis = timeline.scenarioMillis(fromMillis) - Coverage.LONGEST_LAG_MILLIS - SKEW_MILLIS;
        long returnedMillis = uplinks.sourceReturnedMillis(
                uplinks.isSourceDown(upMillis) ? timeline.scenarioMillis(toMillis) : upMillis);
        // A garbled push shows that the sensor is heard again, and a later read then gives its value.
        LoggedContact push = last(
                sensor,
                toMillis,
                uplink -> uplink.value() != ContactOutcome.GARBLED_VALUE
                        || timeline.unixMillis(uplink.takenMillis()) < fromMillis - leastAgeMillis);
        return push != null
                && (!uplinks.isSourceDown(upMillis) || returnedMillis > upMillis)
                && timeline.scenarioMillis(push.timeMillis()) >= returnedMillis;
    }

    /** The last that got through, of those that a sensor had taken by a Unix time. Unless {@code value} is NaN, it must have that. */
    @Nullable
    LoggedContact last(int sensor, long byMillis, double value) {
        return last(
                sensor,
                byMillis,
                uplink -> uplink.value() != ContactOutcome.GARBLED_VALUE
                        && (Double.isNaN(value) || (float) uplink.value() == (float) value));
    }

    private @Nullable LoggedContact last(int sensor, long byMillis, Predicate<Uplink> counts) {
        if (uplinks == null || !uplinks.sends(sensor)) {
            return null;
        }
        long takenMillis = uplinks.lastTakenMillis(sensor, timeline.scenarioMillis(byMillis));
        for (int back = 0; back < MOST_SEARCHED && takenMillis >= -Scenario.WARM_UP_MILLIS; back++) {
            Uplink uplink = uplinks.takenAt(sensor, takenMillis);
            if (uplink != null && counts.test(uplink)) {
                return new LoggedContact(timeline.unixMillis(takenMillis), -1, sensor, 0, uplink.value(), true);
            }
            takenMillis = uplinks.lastTakenMillis(sensor, takenMillis - 1);
        }
        return null;
    }
}
