package org.harbinger.core.forecast;

import org.harbinger.api.ValueEstimate;
import org.harbinger.core.forecast.ModelRows.ModelScratch;
import org.harbinger.core.search.ForecastTime;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a {@link Sketch} of each sensor's {@link Chances}, so that any range is a look-up. A shard has one cache for the present and
 * one for the hour ahead. Neither takes memory until it is asked.
 *
 * <p>Any thread may ask. A sketch is made and forgotten only under its slot's lock, so none outlives the reading that it came from.
 * See journal/any-threshold.md.
 */
final class SketchCache {
    private static final long TIDY_MILLIS = Profile.HOUR_MILLIS;
    /** Tracing changes the other chances a little. So it is done when a sketch is renewed, before its row is quite full. */
    private static final int MOST_UNTRACED = AnyEdgeTable.POINTS - 4;

    private final ModelRows rows;
    private final Latest latest;
    private final Chances chances;
    private final Horizon horizon;
    private final RecentEdges askedSinceCompaction = new RecentEdges();
    private volatile SketchTable table;
    private volatile boolean tracedSinceCompaction;
    private long tidiedMillis;

    SketchCache(ModelRows rows, Latest latest, Chances chances, Horizon horizon) {
        this.rows = rows;
        this.latest = latest;
        this.chances = chances;
        this.horizon = horizon;
        table = new FewEdgesTable(0, horizon.times());
    }

    long heapBytes() {
        return (long) table.words.length * Long.BYTES;
    }

    /** As {@link Forecaster#probabilities}, for a range with an edge inside the kind's. */
    void probabilities(int[] slots, int from, int to, Edges edges, ForecastTime time, float[] out) {
        askedSinceCompaction.note(edges);
        long nowMillis = time.nowMillis();
        int leadSeconds = time.leadSeconds();
        for (int i = table.lookUp(slots, from, to, edges, nowMillis, leadSeconds, out);
                i < to;
                i = table.lookUp(slots, i + 1, to, edges, nowMillis, leadSeconds, out)) {
            out[i] = Float.NaN;
            if (latest.millis(slots[i]) != Track.NEVER) {
                ModelScratch scratch = rows.scratchOf(slots[i]);
                synchronized (scratch) {
                    if (scratch.loadLast(slots[i])) {
                        update(scratch, slots[i], edges, nowMillis)
                                .lookUp(slots, i, i + 1, edges, nowMillis, leadSeconds, out);
                    }
                }
            }
        }
    }

    /** As {@link Forecaster#values}, from a traced sketch. Not for two states. */
    @Nullable
    ValueEstimate values(int slot, ForecastTime time) {
        long nowMillis = time.nowMillis();
        ModelScratch scratch = rows.scratchOf(slot);
        synchronized (scratch) {
            if (!scratch.loadLast(slot)) {
                return null;
            }
            SketchTable current = withRoomFor(slot, null);
            scratch.sketch.clear(scratch.track.value, 1);
            Timing timing = new Timing(nowMillis, 0, 0);
            if (current.has(slot)) {
                current.read(slot, scratch.sketch);
                timing = current.timing(slot, nowMillis);
            }
            if (!scratch.sketch.traced || !timing.covers(nowMillis)) {
                Outlook outlook = chances.load(scratch, slot, nowMillis);
                timing = horizon.timing(scratch, slot, outlook, nowMillis);
                scratch.sketch.clear(scratch.track.value, scratch.curve.unit);
                trace(scratch, slot, outlook, timing);
                current.write(slot, scratch.sketch, horizon.shortened(timing, scratch.sketch, nowMillis));
                tracedSinceCompaction = true;
            }
            float steps = (time.atMillis() - timing.startMillis()) / (1000f * timing.stepSeconds());
            int before = SketchTable.timeBefore(steps, horizon.times() > 2);
            int[][] levels = scratch.sketch.levels;
            for (int point = 0; point < scratch.sketch.size; point++) {
                int pair = levels[before][point] | levels[before + 1][point] << LogOdds.BITS;
                levels[0][point] = LogOdds.level(SketchTable.chance(pair, before, steps));
            }
            return Quantiles.of(scratch.sketch);
        }
    }

    /** Makes a slot's sketch cover some edges and the present, and returns the table that holds it. */
    private SketchTable update(ModelScratch scratch, int slot, Edges edges, long nowMillis) {
        SketchTable current = withRoomFor(slot, edges);
        Sketch sketch = scratch.sketch;
        Outlook outlook = chances.load(scratch, slot, nowMillis);
        sketch.clear(scratch.track.value, scratch.curve.unit);
        Timing timing = new Timing(nowMillis, 0, 0);
        if (current.has(slot)) {
            current.read(slot, sketch);
            timing = horizon.prolonged(scratch, slot, outlook, current.timing(slot, nowMillis), nowMillis);
        }
        double[] asked = {edges.first(), edges.last()};
        if (!timing.covers(nowMillis)) {
            timing = renew(scratch, slot, outlook, timing, asked, nowMillis);
        } else if (sketch.traced || sketch.size + asked.length <= AnyEdgeTable.POINTS) {
            extend(scratch, slot, outlook, timing, asked);
        } else {
            trace(scratch, slot, outlook, timing);
        }
        if (!sketch.traced && sketch.size > MOST_UNTRACED) {
            timing = timing.endingWithin(1, nowMillis);
        }
        current.write(slot, sketch, horizon.shortened(timing, sketch, nowMillis));
        return current;
    }

    /** Adds edges to a sketch that still applies. */
    private void extend(ModelScratch scratch, int slot, Outlook outlook, Timing timing, double[] edges) {
        for (double edge : edges) {
            if (!scratch.sketch.covers(edge)) {
                int point = scratch.sketch.add(edge, horizon.times());
                for (int time = 0; time < horizon.times(); time++) {
                    scratch.sketch.measure(time, point, horizon.forecast(scratch, slot, outlook, timing, time));
                }
            }
        }
    }

    /** Makes a sketch that has run out again, with some more edges unless it covers them, and returns its new timing. */
    private Timing renew(ModelScratch scratch, int slot, Outlook outlook, Timing old, double[] edges, long nowMillis) {
        Sketch sketch = scratch.sketch;
        Timing timing = horizon.timing(scratch, slot, outlook, nowMillis);
        // How long it lay unused shows how often it is asked. Many points pay only if about half as many queries will
        // use them.
        long idleSeconds = 1 + (nowMillis - old.startMillis()) / 1000 - old.lifeSeconds();
        if (sketch.size > FewEdgesTable.MOST_EDGES && idleSeconds * sketch.size > 2L * timing.lifeSeconds()) {
            sketch.clear(scratch.track.value, scratch.curve.unit);
        }
        if (sketch.traced ? hasChangedShape(scratch, slot, old, nowMillis) : sketch.size > MOST_UNTRACED) {
            trace(scratch, slot, outlook, timing);
            return timing;
        }
        for (double edge : edges) {
            if (!sketch.covers(edge)) {
                sketch.add(edge, 0);
            }
        }
        for (int time = 0; time < horizon.times(); time++) {
            sketch.measure(time, horizon.forecast(scratch, slot, outlook, timing, time));
        }
        return timing;
    }

    private void trace(ModelScratch scratch, int slot, Outlook outlook, Timing timing) {
        Sketch sketch = scratch.sketch;
        int last = horizon.times() - 1;
        sketch.outline(chances.highest(scratch, slot));
        if (last > 1) {
            // The distribution widens several times over in an hour, so its early shape needs points of its own.
            sketch.refine(1, Sketch.TRACED_POINTS / 2, horizon.forecast(scratch, slot, outlook, timing, 1));
        }
        sketch.refine(last, Sketch.TRACED_POINTS, horizon.forecast(scratch, slot, outlook, timing, last));
        for (int time = 0; time < last; time++) {
            sketch.measure(time, horizon.forecast(scratch, slot, outlook, timing, time));
        }
        sketch.thin(AnyEdgeTable.POINTS, horizon.times());
    }

    /** In calm a distribution only widens, and slowly, so its points serve until the reading's age has about doubled. */
    private boolean hasChangedShape(ModelScratch scratch, int slot, Timing timing, long nowMillis) {
        return !chances.isCalm(scratch, slot)
                || scratch.sketch.positions[scratch.sketch.size - 1]
                        != scratch.sketch.positionOf(chances.highest(scratch, slot))
                || Long.highestOneBit(scratch.track.ageMillis(timing.startMillis()))
                        != Long.highestOneBit(scratch.track.ageMillis(nowMillis));
    }

    /** Whether a slot's sketch has come to cover an edge since it was forgotten. Hold the slot's lock. */
    boolean wasAsked(ModelScratch scratch, int slot, double edge) {
        SketchTable current = table;
        if (!current.has(slot)) {
            return false;
        }
        scratch.sketch.clear(scratch.track.value, 1);
        current.read(slot, scratch.sketch);
        return scratch.sketch.covers(edge);
    }

    /** The table, once it has room for a slot and some edges. Null stands for any edge. */
    private SketchTable withRoomFor(int slot, @Nullable Edges edges) {
        SketchTable current = table;
        return slot < current.slots && holds(current, edges) ? current : grown(slot, edges);
    }

    private static boolean holds(SketchTable table, @Nullable Edges edges) {
        return edges == null ? table instanceof AnyEdgeTable : table.holds(edges);
    }

    /** Growing empties the cache, since other threads may be writing its rows. */
    private synchronized SketchTable grown(int slot, @Nullable Edges edges) {
        SketchTable current = table;
        if (slot >= current.slots || !holds(current, edges)) {
            int slots =
                    slot < current.slots ? current.slots : Math.max(rows.slots(), current.slots + current.slots / 8);
            current = edges == null ? new AnyEdgeTable(slots, horizon.times()) : current.emptyFor(slots, edges);
            table = current;
        }
        return current;
    }

    /** Gives up a table that is wider than the last hour's queries needed. Writer thread only. */
    void tidy(long nowMillis) {
        if (nowMillis - tidiedMillis >= TIDY_MILLIS) {
            int needed = askedSinceCompaction.all().length;
            if (!tracedSinceCompaction && needed <= FewEdgesTable.MOST_EDGES && needed < table.edgeCapacity()) {
                clear();
            }
            askedSinceCompaction.clear();
            tracedSinceCompaction = false;
            tidiedMillis = nowMillis;
        }
    }

    /** Hold the slot's lock. */
    void forget(int slot) {
        table.forget(slot);
    }

    synchronized void clear() {
        table = new FewEdgesTable(0, horizon.times());
    }
}
