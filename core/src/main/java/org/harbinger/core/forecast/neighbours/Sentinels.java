package org.harbinger.core.forecast.neighbours;

import java.util.function.IntToDoubleFunction;
import org.harbinger.api.Family;
import org.harbinger.api.Kind;
import org.harbinger.core.forecast.model.Track;
import org.harbinger.core.forecast.neighbours.Corroboration.Place;
import org.harbinger.core.table.SensorTable;

/** Prices the reads that would find a move or follow its front, for what they teach about other sensors. Writer thread only. */
public final class Sentinels {
    /** Until its first reading, a whole shard is one district. Asking only some of its sensors can only add patrols. */
    private static final int MOST_ASKED = 1024;

    /** A shard that has just been loaded first leaves its places to the reads that searches cause, which may watch them for nothing. */
    private static final long SETTLING_MILLIS = 20_000;

    private final Kind kind;
    private final SensorTable table;
    private final Districts districts;
    private final Alerts alerts;
    private final IntToDoubleFunction lastValue;
    private long firstAskedMillis = Long.MAX_VALUE;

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
        float share =
                district.outlook.worth(isDuePatrol(slot, nowMillis), table.evidenceMillis(slot), unanswered, nowMillis);
        float worth = share * district.slots.size() + alerts.worth(slot, nowMillis);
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
        float worth = Outlook.smallPatrolWorth(districts.of(slot).slots.size());
        return worth > 0
                        && couldShowATurn(slot, nowMillis)
                        && !table.has(slot, SensorTable.STUCK)
                        && isDuePatrol(slot, nowMillis)
                ? worth
                : 0;
    }

    private boolean isDuePatrol(int slot, long nowMillis) {
        firstAskedMillis = Math.min(firstAskedMillis, nowMillis);
        return Outlook.isOnPatrol(slot, nowMillis)
                && (districts.of(slot).outlook.isNeglected(nowMillis)
                        || (nowMillis - firstAskedMillis > SETTLING_MILLIS && !isWatched(slot, nowMillis)));
    }

    /**
     * Whether a sensor near this one has lately given evidence. A push counts only for others that push: its sensor chose the moment, and
     * a few that push can stand apart from the many that must be read.
     */
    private boolean isWatched(int slot, long nowMillis) {
        District district = districts.of(slot);
        float clarity = kind.family() == Family.TWO_STATE ? StateShiftResponse.CLARITY : 1;
        long mostMillis = (long) (1000 * Outlook.mostUnreadSeconds(clarity));
        float lat = (float) table.lat(slot);
        Place place = new Place(lat, (float) table.lon(slot), (float) StrictMath.cos(Math.toRadians(lat)));
        boolean pushes = wasPushed(slot);
        int step = Math.ceilDiv(district.slots.size(), MOST_ASKED);
        for (int i = 0; i < district.slots.size(); i += step) {
            int other = district.slots.getInt(i);
            long lastMillis = table.evidenceMillis(other);
            if (lastMillis != Track.NEVER
                    && Math.abs(nowMillis - lastMillis) <= mostMillis
                    && (pushes || !wasPushed(other))
                    && !table.has(other, SensorTable.STUCK)
                    && place.isWithin(district.nearbyMeters, (float) table.lat(other), (float) table.lon(other))) {
                return true;
            }
        }
        return false;
    }

    /** Whether a sensor's last reading came by no probe that is known of. */
    private boolean wasPushed(int slot) {
        return table.seq(slot) != 0
                && (table.sentTickMillis(slot) == 0 || table.evidenceMillis(slot) > table.takenAtMillis(slot));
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
