package org.harbinger.lab.score;

import java.util.List;
import org.harbinger.field.world.Jump;
import org.harbinger.field.world.Storm;
import org.harbinger.field.world.Timeline;
import org.harbinger.field.world.Truth;
import org.harbinger.field.world.World;
import org.jspecify.annotations.Nullable;

/** The field's true values, in Unix time. Each is kept for as long as it holds. Not thread-safe. */
public final class FieldTruth implements GroundTruth {
    private static final long JUST_BACK_MILLIS = 20 * 60_000;
    private static final long LONGEST_KEPT_MILLIS = 86_400_000;

    private final Truth truth;
    private final Timeline timeline;
    private final List<Storm> storms;
    /** For each sensor: the bits of a value, and from and until when it holds. */
    private final long[] known;

    public FieldTruth(World world, Timeline timeline) {
        this.truth = world.truth();
        this.known = new long[3 * world.city().sensors()];
        this.timeline = timeline;
        storms = truth.storms();
    }

    @Override
    public double value(int sensor, long timeMillis) {
        int at = 3 * sensor;
        if (timeMillis < known[at + 1] || timeMillis >= known[at + 2]) {
            long now = timeline.scenarioMillis(timeMillis);
            known[at] = Double.doubleToRawLongBits(truth.value(sensor, now));
            known[at + 1] = timeMillis;
            known[at + 2] = timeMillis
                    + (stormAgeMillis(sensor, timeMillis) >= 0
                            ? 1
                            : Math.min(truth.nextChangeMillis(sensor, now), now + LONGEST_KEPT_MILLIS) - now);
        }
        return Double.longBitsToDouble(known[at]);
    }

    @Override
    public boolean isJustBack(int sensor, long timeMillis) {
        return truth.returnedFromGap(sensor, timeline.scenarioMillis(timeMillis), JUST_BACK_MILLIS);
    }

    @Override
    public long stormAgeMillis(int sensor, long timeMillis) {
        Storm storm = stormOver(sensor, timeMillis);
        return storm == null ? -1 : timeline.scenarioMillis(timeMillis) - storm.arrivalMillis(sensor);
    }

    @Override
    public boolean isStormLeaving(int sensor, long timeMillis) {
        Storm storm = stormOver(sensor, timeMillis);
        return storm != null
                && stormAgeMillis(sensor, timeMillis) >= storm.event().lastsMillis();
    }

    private @Nullable Storm stormOver(int sensor, long timeMillis) {
        long now = timeline.scenarioMillis(timeMillis);
        for (int at = 0; at < storms.size(); at++) {
            Storm storm = storms.get(at);
            if (now < storm.endMillis(sensor) && storm.covers(sensor) && now >= storm.arrivalMillis(sensor)) {
                return storm;
            }
        }
        return null;
    }

    /** The way back is a jump too, so a sensor stays out for as long again. */
    @Override
    public boolean isJumping(int sensor, long timeMillis) {
        Jump jump = truth.jumpOf(sensor);
        long now = timeline.scenarioMillis(timeMillis);
        return jump != null && now >= jump.atMillis() && now - jump.endMillis() < jump.endMillis() - jump.atMillis();
    }

    @Override
    public List<Jump> jumps() {
        return truth.jumps().stream()
                .map(jump -> jump.delayed(timeline.originUnixMillis()))
                .toList();
    }
}
