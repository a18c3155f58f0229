package org.harbinger.core.forecast;

import java.util.Arrays;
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

    /** How far a sensor's rise time may be from the shard's, as a share of it. */
    private static final float RISE_SLACK = 0.04f;

    private static final float[] LUCK_DRAWS = draws(5);
    private static final float[] RISE_DRAWS = draws(7);
    private static final float[] ARRIVAL_DRAWS = draws(13);
    private static final float[] DEPARTURE_DRAWS = draws(19);

    private final Kind kind;
    private final SensorModel model;
    private final Track track;
    private final Curve curve;
    private final Batch shifted;
    private final float[] strengthsThen = new float[SCENARIOS];
    private final float[] strengthsNow = new float[SCENARIOS];

    Outlook(SensorModel model, Curve curve) {
        this.model = model;
        this.curve = curve;
        kind = model.kind;
        track = model.track;
        shifted = new Batch(kind, curve, SCENARIOS);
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
        float holds = shift.share(Pull.hold(displaced));
        strengths(storm, shift, departed, track.lastMillis, strengthsThen);
        strengths(storm, shift, departed, track.lastMillis + ageMillis, strengthsNow);
        float sum = 0;
        for (int scenario = 0; scenario < SCENARIOS; scenario++) {
            float then = strengthsThen[scenario];
            float now = strengthsNow[scenario];
            if (now == then) {
                boolean held = now > 0 && track.value == wall;
                sum += held ? calm + holds * (atWall - calm) : calm;
            } else if (kind.family() != Family.TWO_STATE) {
                float size = own != null && knowsOwnSize(shift, then)
                        ? own.sizeIn(scenario, then, LUCK_DRAWS[scenario])
                        : size(shift, scenario);
                askShifted(shift, Profile.sign(storm.direction()) * size * (now - then), edge);
            } else if (now > then) {
                sum += calm + shift.share(Pull.ARRIVAL) * (atWall - calm);
            } else {
                sum += track.value == wall ? calm + shift.share(Pull.giveBack(displaced)) * (1 - atWall - calm) : calm;
            }
        }
        return (sum + shifted.drain(ageMillis)) / SCENARIOS;
    }

    private static boolean knowsOwnSize(Shift shift, float strength) {
        return strength >= 0.5f || strength * (float) shift.riseMillis() >= 60_000;
    }

    /** Numbers from -1 to 1, by scenario. Each odd {@code stride} gives them all, in an order of its own. */
    private static float[] draws(int stride) {
        float[] draws = new float[SCENARIOS];
        for (int scenario = 0; scenario < SCENARIOS; scenario++) {
            draws[scenario] = (2f * ((scenario * stride + stride / 2) % SCENARIOS) + 1) / SCENARIOS - 1;
        }
        return draws;
    }

    /** Fills {@code out} with the storm's strength at a moment, by scenario. */
    private static void strengths(Storm storm, Shift shift, boolean departed, long timeMillis, float[] out) {
        Arrays.fill(out, 0);
        addRisen(1, storm.arrival(), ARRIVAL_DRAWS, shift, timeMillis, out);
        if (departed) {
            addRisen(-1, storm.departure(), DEPARTURE_DRAWS, shift, timeMillis, out);
        }
    }

    private static void addRisen(float sign, Front front, float[] draws, Shift shift, long timeMillis, float[] out) {
        float sinceMillis = (float) (timeMillis - front.middleMillis());
        float slackMillis = (float) front.slackMillis();
        float riseMillis = (float) shift.riseMillis();
        if (sinceMillis - slackMillis > riseMillis * (1 + RISE_SLACK)) {
            for (int scenario = 0; scenario < SCENARIOS; scenario++) {
                out[scenario] += sign;
            }
        } else if (sinceMillis + slackMillis > 0) {
            for (int scenario = 0; scenario < SCENARIOS; scenario++) {
                float ownRiseMillis = riseMillis * (1 + RISE_SLACK * RISE_DRAWS[scenario]);
                out[scenario] += sign * Shift.risen(sinceMillis - draws[scenario] * slackMillis, ownRiseMillis);
            }
        }
    }

    /** Until sizes have been seen, they run from one usual movement to fifty. */
    private float size(Shift shift, int scenario) {
        float[] sizes = shift.sizes();
        return sizes.length == 0
                ? curve.unit * Maths.exp(4f * scenario / SCENARIOS)
                : sizes[scenario] * shift.scaleFor(model);
    }

    private void askShifted(Shift shift, float change, double edge) {
        if (shift.multiplies()) {
            shifted.add(track.value, edge / Maths.exp(change));
        } else {
            shifted.add(track.value + (kind.family() == Family.COUNT ? Math.rint(change) : change), edge);
        }
    }
}
