package org.harbinger.core.forecast;

import org.harbinger.api.Family;
import org.harbinger.core.forecast.ModelRows.Desk;

/**
 * The chance that a reading taken now would be on the other side of an edge a little later, in calm weather. The value
 * now is either the last one or in one of a few slices that widen away from the edge, and each is weighed by its chance.
 */
final class Crossing {
    /** They must reach far: a usual movement can be tiny beside the spikes that cross an edge and come straight back. */
    private static final int SLICES_EACH_SIDE = 10;

    private static final float NEGLIGIBLE = 1e-5f;

    private Crossing() {}

    /** The desk must be locked, and the sensor must have a reading. */
    static float chance(Desk desk, int slot, KindModel kindModel, double edge, long nowMillis, long horizonMillis) {
        desk.loadLast(slot);
        desk.loadCurve(slot, nowMillis, kindModel);
        Family family = desk.model.kind.family();
        double last = desk.track.value;
        long ageMillis = desk.track.ageMillis(nowMillis);
        float stayed = desk.curve.stays(ageMillis);
        double width = desk.curve.unit * Math.sqrt((double) horizonMillis / Profile.STEP_MILLIS) / 4;
        width = family == Family.CONTINUOUS ? width : Math.ceil(width);
        double[] bounds = new double[2 * SLICES_EACH_SIDE + 1];
        float[] movedAbove = new float[bounds.length];
        for (int i = 0; i < bounds.length; i++) {
            int out = Math.abs(i - SLICES_EACH_SIDE);
            bounds[i] = edge + Integer.signum(i - SLICES_EACH_SIDE) * width * ((1 << out) >> 1);
            movedAbove[i] = desk.curve.atLeast(last, bounds[i], ageMillis) - (last >= bounds[i] ? stayed : 0);
        }
        suppose(desk, slot, kindModel, last, nowMillis);
        float crossing = stayed * crosses(desk.curve, last, edge, horizonMillis);
        if (movedAbove[0] - movedAbove[bounds.length - 1] > 100 * NEGLIGIBLE) {
            suppose(desk, slot, kindModel, family == Family.TWO_STATE ? 1 - last : edge, nowMillis);
        }
        for (int i = 0; i + 1 < bounds.length; i++) {
            float mass = movedAbove[i] - movedAbove[i + 1];
            double middle = (bounds[i] + bounds[i + 1] - (family == Family.CONTINUOUS ? 0 : 1)) / 2;
            crossing += mass > NEGLIGIBLE ? mass * crosses(desk.curve, middle, edge, horizonMillis) : 0;
        }
        return crossing;
    }

    /** Leaves on the desk the curve that would follow a reading. */
    private static void suppose(Desk desk, int slot, KindModel kindModel, double value, long nowMillis) {
        desk.load(slot);
        desk.model.observe(value, nowMillis);
        desk.predictor.predict(kindModel, 0);
    }

    private static float crosses(Curve curve, double value, double edge, long ageMillis) {
        float above = curve.atLeast(value, edge, ageMillis);
        return value >= edge ? 1 - above : above;
    }
}
