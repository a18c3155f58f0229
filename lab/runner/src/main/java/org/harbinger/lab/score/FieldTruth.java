package org.harbinger.lab.score;

import java.util.List;
import org.harbinger.field.world.Jump;
import org.harbinger.field.world.Storm;
import org.harbinger.field.world.Timeline;
import org.harbinger.field.world.Truth;

/** The field's true values, in Unix time. */
public final class FieldTruth implements GroundTruth {
    private static final long JUST_BACK_MILLIS = 20 * 60_000;

    private final Truth truth;
    private final Timeline timeline;
    private final List<Storm> storms;

    public FieldTruth(Truth truth, Timeline timeline) {
        this.truth = truth;
        this.timeline = timeline;
        storms = truth.storms();
    }

    @Override
    public double value(int sensor, long timeMillis) {
        return truth.value(sensor, timeline.scenarioMillis(timeMillis));
    }

    @Override
    public boolean isJustBack(int sensor, long timeMillis) {
        return truth.returnedFromGap(sensor, timeline.scenarioMillis(timeMillis), JUST_BACK_MILLIS);
    }

    @Override
    public long stormAgeMillis(int sensor, long timeMillis) {
        long now = timeline.scenarioMillis(timeMillis);
        for (Storm storm : storms) {
            if (now < storm.endMillis() && storm.covers(sensor) && now >= storm.arrivalMillis(sensor)) {
                return now - storm.arrivalMillis(sensor);
            }
        }
        return -1;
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
