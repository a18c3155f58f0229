package org.harbinger.core.forecast;

import java.util.Arrays;
import org.harbinger.api.Family;
import org.harbinger.api.Kind;
import org.harbinger.api.Range;
import org.harbinger.api.ValueEstimate;
import org.harbinger.core.forecast.ModelRows.ModelScratch;
import org.harbinger.core.search.ForecastTime;
import org.jspecify.annotations.Nullable;

/** The chances that a shard states in its answers, from one {@link SketchCache} for now and one for later. Any thread may ask. */
final class CachedChances {
    private final Kind kind;
    private final Latest latest;
    private final Chances chances;
    private final SketchCache present;
    private final SketchCache ahead;
    private final RecentEdges asked = new RecentEdges();

    CachedChances(Kind kind, ModelRows rows, Latest latest, Chances chances, Onset onset) {
        this.kind = kind;
        this.latest = latest;
        this.chances = chances;
        present = new SketchCache(rows, latest, chances, new Horizon.Present(chances, onset));
        ahead = new SketchCache(rows, latest, chances, new Horizon.Ahead(chances));
    }

    /** As {@link Forecaster#probabilities}. */
    void probabilities(int[] slots, int from, int to, Range range, ForecastTime time, float[] out) {
        Edges edges = Edges.of(kind, range);
        if (edges.low() >= edges.high() || !(edges.hasLow() || edges.hasHigh())) {
            float sure = Chances.doubted(edges.low() <= kind.min() && edges.high() > kind.max() ? 1 : 0);
            for (int i = from; i < to; i++) {
                out[i] = latest.millis(slots[i]) == Track.NEVER ? Float.NaN : sure;
            }
            return;
        }
        asked.note(edges);
        cacheFor(time).probabilities(slots, from, to, edges, time, out);
    }

    /** As {@link Forecaster#values}. */
    @Nullable
    ValueEstimate values(int slot, ForecastTime time) {
        if (kind.family() != Family.TWO_STATE) {
            return cacheFor(time).values(slot, time);
        }
        float[] chance = new float[1];
        probabilities(new int[] {slot}, 0, 1, Range.atLeast(1), time, chance);
        return Float.isNaN(chance[0]) ? null : Quantiles.ofTwoStates(chance[0]);
    }

    private SketchCache cacheFor(ForecastTime time) {
        return time.leadSeconds() == 0 ? present : ahead;
    }

    /** Before a reading is learnt, tests what this replica would say of its sensor, at the edges that were asked about. */
    void test(ModelScratch scratch, int slot, double value, long timeMillis) {
        chances.testTrial(slot, value, timeMillis);
        double[] edges = asked.all().clone();
        int count = 0;
        for (double edge : edges) {
            if (present.wasAsked(scratch, slot, edge) || ahead.wasAsked(scratch, slot, edge)) {
                edges[count++] = edge;
            }
        }
        if (count > 0) {
            chances.test(scratch, slot, Arrays.copyOf(edges, count), value, timeMillis);
        }
    }

    /** The writer's upkeep between readings. Hold no lock. */
    void tidy(long nowMillis) {
        chances.tryLaterTimes(nowMillis, asked.all());
        present.tidy(nowMillis);
        ahead.tidy(nowMillis);
    }

    /** Hold the slot's lock. */
    void forget(int slot) {
        present.forget(slot);
        ahead.forget(slot);
    }

    long heapBytes() {
        return present.heapBytes() + ahead.heapBytes();
    }

    void clear() {
        present.clear();
        ahead.clear();
    }
}
