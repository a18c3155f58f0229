package org.harbinger.core.forecast.neighbours;

import org.harbinger.api.Family;
import org.harbinger.core.forecast.model.LearningRules;
import org.harbinger.core.table.SensorTable;

/** What the moves around a sensor do to its forecast. It only reads what {@link Neighbours} has learnt, on any thread. */
public final class NearbyMoves {
    /** Far enough under the usual confidence that the cache's error makes no label sure. */
    private static final float MOST_UNPROVED = 0.85f;

    private final Family family;
    private final SensorTable table;
    private final Districts districts;
    private final Scale scale;

    NearbyMoves(Family family, SensorTable table, Districts districts, Scale scale) {
        this.family = family;
        this.table = table;
        this.districts = districts;
        this.scale = scale;
    }

    /** What a sensor's district believes now. */
    public Outlook outlook(int slot) {
        return districts.of(slot).outlook;
    }

    /** Whether a sensor's district has most likely made a move. Writer thread only. */
    public boolean hasMoved(int slot) {
        return !districts.of(slot).hypotheses.best().isCalm();
    }

    /** From 0 in calm to 1 in a district that has just moved together, or within a few districts of one. */
    public float exposure(int slot) {
        District district = districts.of(slot);
        return Math.max(district.outlook.disturbance(), Math.min(1, 2 * district.hedge.nearness()));
    }

    /** As {@link SensorTable#prefetch}, for what the sensors' districts believe. */
    public long prefetch(int[] slots, int count) {
        long sum = 0;
        for (int i = 0; i < count; i++) {
            District district = districts.of(slots[i]);
            sum += district.outlook.readMillis() + district.slots.size();
        }
        return sum;
    }

    /** Call once a sensor's whole model is loaded, before any forecast from an outlook that is not calm. */
    public void stand(int slot, ShiftResponse sensor) {
        sensor.standAt(
                districts.of(slot), table.lat(slot), table.lon(slot), table.capacity(slot), LearningRules.CURRENT);
    }

    /** From 0 to 1, the part of a sensor's forecast that must leave out the turns which are not confirmed near it. */
    public static float partHeldBack(ShiftResponse sensor, Outlook outlook, long atMillis) {
        if (outlook.isCalm()) {
            return 0;
        }
        sensor.lookAt(atMillis);
        return sensor.partHeldBack(outlook);
    }

    /**
     * Keeps a chance unsure if it rests on the district having taken the sensor further since a reading that had moved already, and
     * no sensors nearby have shown that. Call it after {@link #atLeast}.
     */
    public float heedingOwnReading(int slot, ShiftResponse sensor, Outlook outlook, double edge, float chance) {
        boolean up = edge > sensor.track.value;
        float against = up ? chance : 1 - chance;
        if (against <= MOST_UNPROVED
                || outlook.isCalm()
                || !(sensor instanceof LevelShiftResponse level)
                || !level.mayHaveStayed(
                        districts.of(slot).seen, outlook.hypotheses().getFirst(), up)) {
            return chance;
        }
        float alone = sensor.curve.atLeast(sensor.track.value, edge, sensor.ageMillis);
        float most = Math.min(against, Math.max(MOST_UNPROVED, up ? alone : 1 - alone));
        return up ? most : 1 - most;
    }

    /** Whether a sensor's last reading was part of the likeliest move. The outlook must not be calm. */
    public static boolean wasMoved(ShiftResponse sensor, Outlook outlook) {
        return sensor.wasMoved(outlook.hypotheses().getFirst());
    }

    /**
     * The chance that a sensor is at least at an edge, moved with its district, guarded and hedged.
     *
     * @param alone that chance by its own curve
     * @param confirmedOnly whether each hypothesis stops at its first turn that is not confirmed here
     */
    public float atLeast(
            int slot,
            ShiftResponse sensor,
            Outlook outlook,
            double edge,
            long atMillis,
            float alone,
            boolean confirmedOnly) {
        double last = sensor.track.value;
        float chance = alone;
        if (!outlook.isCalm()) {
            sensor.lookAt(atMillis);
            chance = sensor.atLeast(outlook, edge, chance, confirmedOnly);
        }
        chance = guarded(sensor, districts.of(slot), edge, atMillis, chance);
        Hedge hedge = districts.of(slot).hedge;
        if (hedge.nearness() == 0) {
            return chance;
        }
        boolean flips = family == Family.TWO_STATE;
        float needed = flips ? 0 : scale.between(last, last + sensor.curve.changeTo(last, edge));
        float unrest = family == Family.CONTINUOUS ? scale.unrest() : 1;
        return hedge.blend(chance, needed, sensor.track.ageMillis(atMillis), unrest);
    }

    /**
     * Where the hypotheses have lost a shift that readings plainly showed, up to half of the forecast follows that shift. So a
     * sensor is unchecked, and worth a read, if the two disagree about it.
     */
    private float guarded(ShiftResponse sensor, District district, double edge, long atMillis, float chance) {
        float shown = district.observed.since(sensor.track.lastMillis, scale);
        float lost = shown == 0 ? 0 : 0.5f - district.outlook.chanceOfGoing(shown, atMillis);
        if (lost <= 0) {
            return chance;
        }
        double shifted = sensor.track.value + scale.changeOf(sensor.track.value, shown);
        return chance + lost * (sensor.curve.atLeast(shifted, edge, sensor.track.ageMillis(atMillis)) - chance);
    }
}
