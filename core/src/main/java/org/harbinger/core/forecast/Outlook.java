package org.harbinger.core.forecast;

import org.harbinger.api.Family;
import org.harbinger.api.Kind;
import org.harbinger.core.forecast.Shift.Pull;
import org.jspecify.annotations.Nullable;

/**
 * Lays a storm over a sensor's calm forecast.
 *
 * <p>The result is a mixture of three cases: no storm, one that is still on, and one that has gone. Each storm case
 * averages a fixed set of scenarios that spread over what is unsure: when each front passed, how fast it acts, and how
 * far it moves this sensor. A sensor that was read during the storm has shown something of its own size, and gives that
 * back. The scenarios do not depend on the edge, so ranges still agree with each other.
 */
final class Outlook {
    private static final int SCENARIOS = Shift.QUANTILES;
    /** A front is left out of forecasts below this chance. */
    static final float LEAST_CHANCE = 0.005f;

    private final Kind kind;
    private final SensorModel model;
    private final Track track;
    private final Curve curve;

    Outlook(SensorModel model, Curve curve) {
        this.model = model;
        this.curve = curve;
        kind = model.kind;
        track = model.track;
    }

    /** Whether a storm can change the forecast from a reading. */
    static boolean matters(Storm storm, Shift shift, long lastMillis) {
        Front last = storm.departure();
        boolean gone = last.confirmed() && lastMillis > last.latestMillis() + 2 * shift.riseMillis();
        return storm.arrival().chance() >= LEAST_CHANCE && !gone;
    }

    /**
     * The chance of being at least {@code edge} at an age, in a district of which the storm covers a share. The whole
     * model and its curve must be loaded.
     */
    float atLeast(Storm storm, Shift shift, float cover, double edge, long ageMillis) {
        float calm = curve.atLeast(track.value, edge, ageMillis);
        if (edge <= kind.min() || edge > kind.max()) {
            return calm;
        }
        float goneChance = storm.departure().chance() < LEAST_CHANCE
                ? 0
                : storm.departure().chance();
        goneChance = goneChance > 1 - LEAST_CHANCE ? 1 : goneChance;
        float strength = Shift.strength(storm, track.lastMillis, (float) shift.riseMillis());
        Displacement own = kind.family() == Family.TWO_STATE || shift.sizes().length == 0
                ? null
                : new Displacement(storm.direction(), shift, model, curve.unit);
        float on = goneChance < 1 ? average(storm, shift, own, false, edge, ageMillis, calm) : 0;
        float gone = goneChance > 0 ? average(storm, shift, own, true, edge, ageMillis, calm) : 0;
        float reach = !knowsOwnSize(shift, strength) ? cover : own == null ? 1 : own.reach(strength, cover);
        return Math.clamp(calm + storm.arrival().chance() * reach * (on + goneChance * (gone - on) - calm), 0, 1);
    }

    private float average(
            Storm storm,
            Shift shift,
            @Nullable Displacement own,
            boolean departed,
            double edge,
            long ageMillis,
            float calm) {
        boolean displaced = model.isDisplaced(storm.direction(), curve.unit);
        double wall = model.wall(storm.direction());
        float atWall = wall >= edge ? 1 : 0;
        float sum = 0;
        for (int scenario = 0; scenario < SCENARIOS; scenario++) {
            float then = strength(storm, shift, departed, scenario, track.lastMillis);
            float now = strength(storm, shift, departed, scenario, track.lastMillis + ageMillis);
            if (now == then) {
                boolean held = now > 0 && track.value == wall;
                sum += held ? calm + shift.share(Pull.hold(displaced)) * (atWall - calm) : calm;
            } else if (kind.family() != Family.TWO_STATE) {
                float size = own != null && knowsOwnSize(shift, then)
                        ? own.sizeIn(scenario, then, draw(scenario, 5))
                        : size(shift, scenario);
                sum += shifted(shift, Profile.sign(storm.direction()) * size * (now - then), edge, ageMillis);
            } else if (now > then) {
                sum += calm + shift.share(Pull.ARRIVAL) * (atWall - calm);
            } else {
                sum += track.value == wall ? calm + shift.share(Pull.giveBack(displaced)) * (1 - atWall - calm) : calm;
            }
        }
        return sum / SCENARIOS;
    }

    private static boolean knowsOwnSize(Shift shift, float strength) {
        return strength >= 0.5f || strength * (float) shift.riseMillis() >= 60_000;
    }

    /** A number from -1 to 1. Over the scenarios each odd {@code stride} gives them all, in an order of its own. */
    private static float draw(int scenario, int stride) {
        return (2f * ((scenario * stride + stride / 2) % SCENARIOS) + 1) / SCENARIOS - 1;
    }

    private static float strength(Storm storm, Shift shift, boolean departed, int scenario, long timeMillis) {
        float riseMillis = (float) shift.riseMillis() * (1 + 0.04f * draw(scenario, 7));
        float gone = departed ? Shift.risen(since(storm.departure(), draw(scenario, 19), timeMillis), riseMillis) : 0;
        return Shift.risen(since(storm.arrival(), draw(scenario, 13), timeMillis), riseMillis) - gone;
    }

    private static float since(Front front, float draw, long timeMillis) {
        return (float) (timeMillis - front.middleMillis()) - draw * front.slackMillis();
    }

    /** Until sizes have been seen, they run from one usual movement to fifty. */
    private float size(Shift shift, int scenario) {
        float[] sizes = shift.sizes();
        return sizes.length == 0
                ? curve.unit * Maths.exp(4f * scenario / SCENARIOS)
                : sizes[scenario] * shift.scaleFor(model);
    }

    private float shifted(Shift shift, float change, double edge, long ageMillis) {
        if (shift.multiplies()) {
            return curve.atLeast(track.value, edge / Maths.exp(change), ageMillis);
        }
        double moved = track.value + (kind.family() == Family.COUNT ? Math.rint(change) : change);
        return curve.atLeast(moved, edge, ageMillis);
    }
}
