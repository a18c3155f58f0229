package org.harbinger.lab.check;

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
    public static final SentUplinks NONE = new SentUplinks(null, new Timeline(0));

    /** No answer has cause to show one that so many others followed. */
    private static final int MOST_SEARCHED = 1_000;

    private final @Nullable Uplinks uplinks;
    private final Timeline timeline;

    private SentUplinks(@Nullable Uplinks uplinks, Timeline timeline) {
        this.uplinks = uplinks;
        this.timeline = timeline;
    }

    public static SentUplinks of(World world, Timeline timeline) {
        return world.scenario().city().uplinks().share() == 0 ? NONE : new SentUplinks(new Uplinks(world), timeline);
    }

    boolean sends(int sensor) {
        return uplinks != null && uplinks.sends(sensor);
    }

    /** The last that got through, of those that a sensor had taken by a Unix time. Unless {@code value} is NaN, it must have that. */
    @Nullable
    LoggedContact last(int sensor, long byMillis, double value) {
        if (uplinks == null || !uplinks.sends(sensor)) {
            return null;
        }
        long takenMillis = uplinks.lastTakenMillis(sensor, timeline.scenarioMillis(byMillis));
        for (int back = 0; back < MOST_SEARCHED && takenMillis >= -Scenario.WARM_UP_MILLIS; back++) {
            Uplink uplink = uplinks.takenAt(sensor, takenMillis);
            if (uplink != null
                    && uplink.value() != ContactOutcome.GARBLED_VALUE
                    && (Double.isNaN(value) || (float) uplink.value() == (float) value)) {
                return new LoggedContact(timeline.unixMillis(takenMillis), -1, sensor, 0, uplink.value(), true);
            }
            takenMillis -= uplinks.everyMillis();
        }
        return null;
    }
}
