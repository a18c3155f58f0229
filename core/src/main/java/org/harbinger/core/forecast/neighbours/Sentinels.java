package org.harbinger.core.forecast.neighbours;

import java.util.function.IntToDoubleFunction;
import org.harbinger.api.Family;
import org.harbinger.api.Kind;
import org.harbinger.core.forecast.model.Track;
import org.harbinger.core.table.SensorTable;

/** Prices the reads that would find a move or follow its front, for what they teach about other sensors. Writer thread only. */
public final class Sentinels {
    private final Kind kind;
    private final SensorTable table;
    private final Districts districts;
    private final Alerts alerts;
    private final IntToDoubleFunction lastValue;

    /** {@code lastValue} gives the newest value in a slot's model. */
    public Sentinels(Kind kind, SensorTable table, Neighbours neighbours, IntToDoubleFunction lastValue) {
        this.kind = kind;
        this.table = table;
        districts = neighbours.districts;
        alerts = neighbours.alerts;
        this.lastValue = lastValue;
    }

    /** On the leader, when a read leaves. */
    public void noteSent(int slot, long nowMillis) {
        districts.of(slot).lookout.noteSent(nowMillis);
    }

    /** What a reading of this sensor would teach about others, as the number of their reads that it is worth. */
    public float worth(int slot, long nowMillis) {
        if (!couldShowATurn(slot, nowMillis)) {
            return 0;
        }
        District district = districts.of(slot);
        boolean ofStates = kind.family() == Family.TWO_STATE;
        float unanswered = district.lookout.unanswered(nowMillis) * (ofStates ? StateShiftResponse.CLARITY : 1);
        float worth =
                district.outlook.worth(slot, table.evidenceMillis(slot), unanswered, nowMillis) * district.slots.size()
                        + alerts.worth(slot, nowMillis);
        // The end of a move is sure to come. Looking hard for a move of two states that may not come finds some by
        // chance.
        if (ofStates && !district.outlook.holdsAnOldMove(nowMillis)) {
            return worth;
        }
        worth += district.lookout.isDue(district.outlook, ofStates, nowMillis) ? Alerts.WORTH : 0;
        return worth > 1 && !hasRoomFor(slot, district.hypotheses.stepInQuestion(nowMillis)) ? worth / 10 : worth;
    }

    /** A free bay cannot show that bays are coming free again, and a nearly empty dock hardly shows that docks are emptying. */
    private boolean hasRoomFor(int slot, float step) {
        return step == 0
                || switch (kind.family()) {
                    case TWO_STATE -> (lastValue.applyAsDouble(slot) > 0) != (step > 0);
                    case COUNT -> lastValue.applyAsDouble(slot) + 0.7 * step >= kind.min();
                    case CONTINUOUS -> true;
                };
    }

    /** What to add to {@link #worth} so that a district which is too small to repay a patrol gets one all the same. */
    public float smallPatrolWorth(int slot, long nowMillis) {
        District district = districts.of(slot);
        return couldShowATurn(slot, nowMillis) && !table.has(slot, SensorTable.STUCK)
                ? district.outlook.smallPatrolWorth(slot, district.slots.size(), nowMillis)
                : 0;
    }

    /** That takes a reading from before the turn to compare with. */
    private boolean couldShowATurn(int slot, long nowMillis) {
        long lastMillis = table.evidenceMillis(slot);
        return lastMillis != Track.NEVER && Math.abs(nowMillis - lastMillis) >= ChangepointHypotheses.YOUNG_MILLIS / 2;
    }

    /** As {@link #worth}, for the first patrol after a restore or a recovery. Ask only until the sensor has been tried. */
    public float firstPatrolWorth(int slot, long nowMillis) {
        District district = districts.of(slot);
        return table.evidenceMillis(slot) != Track.NEVER && !table.has(slot, SensorTable.STUCK)
                ? district.outlook.firstPatrolWorth(slot, district.slots, nowMillis)
                : 0;
    }
}
