package org.harbinger.core.forecast;

import it.unimi.dsi.fastutil.doubles.Double2FloatFunction;
import org.harbinger.api.Family;
import org.harbinger.core.forecast.ModelRows.Desk;
import org.harbinger.core.forecast.SketchTable.Timing;
import org.harbinger.core.search.ForecastTime;

/**
 * Keeps a {@link Sketch} of each sensor's {@link Chances}, so that any range is a look-up. A shard has one cache for the present and
 * one for the hour ahead. Neither takes memory until it is asked, and its rows are narrow until a sensor needs more points.
 *
 * <p>Any thread may ask. A sketch is made and forgotten only under its slot's lock, so none outlives the reading that it came from.
 * See journal/any-threshold.md.
 */
final class SketchCache {
    private final Family family;
    private final ModelRows rows;
    private final Latest latest;
    private final Chances chances;
    private final Horizon horizon;
    private volatile SketchTable table;

    SketchCache(Family family, ModelRows rows, Latest latest, Chances chances, Horizon horizon) {
        this.family = family;
        this.rows = rows;
        this.latest = latest;
        this.chances = chances;
        this.horizon = horizon;
        table = new SketchTable(family, 0, SketchTable.FEW_POINTS, horizon.times());
    }

    /** As {@link Forecaster#probabilities}, for a range with an edge inside the kind's. */
    void probabilities(int[] slots, int from, int to, Edges edges, ForecastTime time, float[] out) {
        long nowMillis = time.nowMillis();
        int leadSeconds = time.leadSeconds();
        for (int i = table.lookUp(slots, from, to, edges, nowMillis, leadSeconds, out);
                i < to;
                i = table.lookUp(slots, i + 1, to, edges, nowMillis, leadSeconds, out)) {
            out[i] = Float.NaN;
            if (latest.millis(slots[i]) != Track.NEVER) {
                Desk desk = rows.deskOf(slots[i]);
                synchronized (desk) {
                    if (desk.loadLast(slots[i])) {
                        update(desk, slots[i], edges, nowMillis).lookUp(slots, i, i + 1, edges, nowMillis, leadSeconds, out);
                    }
                }
            }
        }
    }

    /** Makes a slot's sketch cover some edges and the present, and returns the table that holds it. */
    private SketchTable update(Desk desk, int slot, Edges edges, long nowMillis) {
        SketchTable old = table;
        Sketch sketch = desk.sketch;
        Outlook outlook = chances.load(desk, slot, nowMillis);
        Timing timing;
        if (family == Family.TWO_STATE || !old.has(slot)) {
            sketch.clear(desk.track.value, desk.curve.unit);
            timing = new Timing(nowMillis, 0, 0);
        } else {
            old.read(slot, sketch);
            timing = old.timing(slot, nowMillis);
        }
        double[] asked = edges.inside();
        int wanted = sketch.size;
        for (double edge : asked) {
            wanted += sketch.covers(edge) ? 0 : 1;
        }
        if (timing.covers(nowMillis) && wanted <= SketchTable.MOST_POINTS) {
            extend(desk, slot, outlook, timing, asked);
        } else {
            // Tracing changes the other chances a little. So it is done when the sketch is renewed, before the row is quite full.
            boolean traces = sketch.traced ? hasChangedShape(desk, slot, timing, nowMillis) : wanted > SketchTable.MOST_POINTS - SketchTable.FEW_POINTS;
            timing = horizon.timing(desk, slot, outlook, nowMillis);
            if (traces) {
                trace(desk, slot, outlook, timing);
            } else {
                renew(desk, slot, outlook, timing, asked);
            }
        }
        SketchTable current = withRoomFor(slot, sketch.traced ? SketchTable.MOST_POINTS : sketch.size);
        current.write(slot, sketch, horizon.shortened(timing, sketch, nowMillis));
        return current;
    }

    /** Adds edges to a sketch that still applies. */
    private void extend(Desk desk, int slot, Outlook outlook, Timing timing, double[] edges) {
        for (double edge : edges) {
            if (!desk.sketch.covers(edge)) {
                int point = desk.sketch.add(edge, horizon.times());
                for (int time = 0; time < horizon.times(); time++) {
                    desk.sketch.measure(time, point, horizon.forecast(desk, slot, outlook, timing, time));
                }
            }
        }
    }

    /** Measures a sketch's points again, and some more edges unless it covers them. */
    private void renew(Desk desk, int slot, Outlook outlook, Timing timing, double[] edges) {
        for (double edge : edges) {
            if (!desk.sketch.covers(edge)) {
                desk.sketch.add(edge, 0);
            }
        }
        for (int time = 0; time < horizon.times(); time++) {
            desk.sketch.measure(time, horizon.forecast(desk, slot, outlook, timing, time));
        }
    }

    private void trace(Desk desk, int slot, Outlook outlook, Timing timing) {
        Sketch sketch = desk.sketch;
        int last = horizon.times() - 1;
        sketch.outline(chances.highest(desk, slot));
        if (last > 1) {
            // The distribution widens several times over in an hour, so its early shape needs points of its own.
            sketch.refine(1, Sketch.TRACED_POINTS / 2, horizon.forecast(desk, slot, outlook, timing, 1));
        }
        sketch.refine(last, Sketch.TRACED_POINTS, horizon.forecast(desk, slot, outlook, timing, last));
        for (int time = 0; time < last; time++) {
            sketch.measure(time, horizon.forecast(desk, slot, outlook, timing, time));
        }
        sketch.thin(SketchTable.MOST_POINTS, horizon.times());
    }

    /** In calm a distribution only widens, and slowly, so its points serve until the reading's age has about doubled. */
    private boolean hasChangedShape(Desk desk, int slot, Timing timing, long nowMillis) {
        return !chances.isCalm(desk, slot)
                || desk.sketch.positions[desk.sketch.size - 1] != desk.sketch.positionOf(chances.highest(desk, slot))
                || Long.highestOneBit(desk.track.ageMillis(timing.startMillis())) != Long.highestOneBit(desk.track.ageMillis(nowMillis));
    }

    /** Whether a slot's sketch has come to cover an edge since it was forgotten. Hold the slot's lock. */
    boolean wasAsked(Desk desk, int slot, double edge) {
        SketchTable current = table;
        if (family == Family.TWO_STATE || !current.has(slot)) {
            return current.has(slot);
        }
        current.read(slot, desk.sketch);
        return desk.sketch.covers(edge);
    }

    private SketchTable withRoomFor(int slot, int points) {
        SketchTable current = table;
        return slot < current.slots && points <= current.points ? current : grown(slot, points);
    }

    /** Growing empties the cache, since other threads may be writing its rows. */
    private synchronized SketchTable grown(int slot, int points) {
        SketchTable current = table;
        if (slot >= current.slots || points > current.points) {
            int slots = slot < current.slots ? current.slots : Math.max(rows.slots(), current.slots + current.slots / 8);
            int width = points > current.points ? SketchTable.MOST_POINTS : current.points;
            current = new SketchTable(family, slots, width, horizon.times());
            table = current;
        }
        return current;
    }

    /** Hold the slot's lock. */
    void forget(int slot) {
        table.forget(slot);
    }

    synchronized void clear() {
        table = new SketchTable(family, 0, SketchTable.FEW_POINTS, horizon.times());
    }
}
