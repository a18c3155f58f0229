package org.harbinger.core.forecast;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.doubles.DoubleList;
import java.util.List;
import java.util.stream.Stream;
import org.harbinger.api.Family;
import org.harbinger.api.Kind;
import org.harbinger.api.Range;
import org.harbinger.api.ValueEstimate;
import org.harbinger.core.forecast.ModelRows.ModelScratch;
import org.harbinger.core.forecast.model.Onset;
import org.harbinger.core.forecast.model.Profile;
import org.harbinger.core.forecast.model.Track;
import org.harbinger.core.search.ForecastTime;
import org.harbinger.core.table.SensorTable;
import org.jspecify.annotations.Nullable;

/**
 * The chances that a shard states in its answers. Most are looked up in a {@link ChanceCache}, of which there is one for now and one for
 * each later {@link Horizon}. Those that no cached line can be shown to follow are worked out in full.
 *
 * <p>Any thread may ask. A line is made and forgotten only under its slot's lock, so none outlives the reading that it came from.
 * See journal/bounded-chances.md.
 */
final class CachedChances {
    private static final long TIDY_MILLIS = Profile.HOUR_MILLIS;

    /** Beyond this, only the present's columns may grow. */
    private static final int MOST_BYTES_A_SLOT = 400;

    private final Kind kind;
    private final ModelRows rows;
    private final SensorTable sensors;
    private final Chances chances;
    private final Onset onset;
    private final ChanceCache present = new ChanceCache(Horizon.PRESENT, this::isUnderLimit, this::hasRoom);
    private final RecentEdges asked = new RecentEdges();

    /** The present's, and each later one that has been asked. */
    private volatile List<ChanceCache> caches = List.of(present);

    private volatile int limitBytesASlot = Integer.MAX_VALUE;
    private long tidiedMillis;

    CachedChances(Kind kind, ModelRows rows, SensorTable sensors, Chances chances, Onset onset) {
        this.kind = kind;
        this.rows = rows;
        this.sensors = sensors;
        this.chances = chances;
        this.onset = onset;
    }

    /** As {@link Forecaster#probabilities}. */
    void probabilities(int[] slots, int from, int to, Range range, ForecastTime time, float[] out) {
        Edges edges = Edges.of(kind, range);
        if (needNoForecast(edges)) {
            for (int i = from; i < to; i++) {
                out[i] = withoutForecast(slots[i], edges);
            }
            return;
        }
        ChanceCache cache = cacheFor(Horizon.of(time));
        LineTable table = cache.tableFor(edges);
        table.lookUp(slots, from, to, edges, time, out);
        for (int i = nextUnknown(out, from, to); i < to; i = nextUnknown(out, i + 1, to)) {
            if (sensors.evidenceMillis(slots[i]) == Track.NEVER) {
                continue;
            }
            asked.note(edges);
            synchronized (rows.scratchOf(slots[i])) {
                FullForecast sensor = load(slots[i], cache.horizon, time);
                out[i] = sensor == null ? Float.NaN : table.resolve(sensor, edges, time);
            }
        }
    }

    /** As {@link Forecaster#ownProbabilities}. */
    void ownProbabilities(int[] slots, int from, int to, @Nullable Range[] ranges, ForecastTime time, float[] out) {
        ChanceCache cache = cacheFor(Horizon.of(time));
        OwnEdgeLines table = cache.ownEdges();
        for (int i = from; i < to; i++) {
            Range range = ranges[i - from];
            if (range == null) {
                out[i] = Float.NaN;
                continue;
            }
            Edges edges = Edges.of(kind, range);
            out[i] = needNoForecast(edges) ? withoutForecast(slots[i], edges) : table.lookUp(slots[i], edges, time);
            if (Float.isNaN(out[i]) && !needNoForecast(edges) && sensors.evidenceMillis(slots[i]) != Track.NEVER) {
                out[i] = resolveOwn(slots[i], range, cache, time);
            }
        }
    }

    private float resolveOwn(int slot, Range range, ChanceCache cache, ForecastTime time) {
        Edges edges = Edges.of(kind, range);
        asked.note(edges);
        synchronized (rows.scratchOf(slot)) {
            FullForecast sensor = load(slot, cache.horizon, time);
            return sensor == null ? Float.NaN : cache.ownEdges().resolve(sensor, edges, time);
        }
    }

    /** Whether every value of the kind lies between them, or none. */
    private static boolean needNoForecast(Edges edges) {
        return edges.low() >= edges.high() || !(edges.hasLow() || edges.hasHigh());
    }

    private float withoutForecast(int slot, Edges edges) {
        return sensors.evidenceMillis(slot) == Track.NEVER
                ? Float.NaN
                : Doubt.doubted(edges.low() <= kind.min() && edges.high() > kind.max() ? 1 : 0);
    }

    private static int nextUnknown(float[] chances, int from, int to) {
        int i = from;
        while (i < to && !Float.isNaN(chances[i])) {
            i++;
        }
        return i;
    }

    /** Null for a sensor that was never read. Hold the slot's lock. */
    private @Nullable FullForecast load(int slot, Horizon horizon, ForecastTime time) {
        ModelScratch scratch = rows.scratchOf(slot);
        return scratch.loadLast(slot)
                ? new FullForecast(chances, onset, horizon, scratch, slot, time.nowMillis())
                : null;
    }

    /** As {@link Forecaster#values}. */
    @Nullable
    ValueEstimate values(int slot, ForecastTime time) {
        if (kind.family() != Family.TWO_STATE) {
            ChanceCache cache = cacheFor(Horizon.narrowest(time));
            synchronized (rows.scratchOf(slot)) {
                FullForecast sensor = load(slot, cache.horizon, time);
                return sensor == null ? null : cache.values(sensor, time);
            }
        }
        float[] chance = new float[1];
        probabilities(new int[] {slot}, 0, 1, Range.atLeast(1), time, chance);
        return Float.isNaN(chance[0]) ? null : Quantiles.ofTwoStates(chance[0]);
    }

    private ChanceCache cacheFor(Horizon horizon) {
        return horizon.isPresent() ? present : laterCache(horizon);
    }

    private synchronized ChanceCache laterCache(Horizon horizon) {
        for (ChanceCache cache : caches) {
            if (cache.horizon.equals(horizon)) {
                return cache;
            }
        }
        ChanceCache added = new ChanceCache(horizon, this::hasRoom, this::hasRoom);
        caches = Stream.concat(caches.stream(), Stream.of(added)).toList();
        return added;
    }

    private boolean isUnderLimit() {
        return heapBytes() < (long) limitBytesASlot * rows.slots();
    }

    /** Nearly every query needs the present's columns, so rarer queries must leave room for those. */
    private boolean hasRoom() {
        return heapBytes()
                < (long) Math.min(MOST_BYTES_A_SLOT, limitBytesASlot - Forecaster.USUAL_CACHE_BYTES) * rows.slots();
    }

    /** As {@link Forecaster#limitCache}. A little excess is let be, or a limit that wavers would empty the caches again and again. */
    void limit(int bytesASlot) {
        limitBytesASlot = bytesASlot;
        long limitBytes = (long) bytesASlot * rows.slots();
        if (heapBytes() > limitBytes + limitBytes / 8 + (long) SlotPages.SLOTS * MOST_BYTES_A_SLOT) {
            clear();
        }
    }

    /** Before a reading is learnt, tests what this replica would say of its sensor, at the edges that were asked about. */
    void test(ModelScratch scratch, int slot, double value, long timeMillis) {
        chances.testTrial(slot, value, timeMillis);
        DoubleList edges = new DoubleArrayList(0);
        for (double edge : asked.all()) {
            if (wasAsked(slot, edge)) {
                edges.add(edge);
            }
        }
        for (ChanceCache cache : caches) {
            for (double edge : cache.ownEdges().edgesOf(slot)) {
                if (!edges.contains(edge)) {
                    edges.add(edge);
                }
            }
        }
        if (!edges.isEmpty()) {
            chances.test(scratch, slot, edges.toDoubleArray(), value, timeMillis);
        }
    }

    private boolean wasAsked(int slot, double edge) {
        for (ChanceCache cache : caches) {
            if (cache.wasAsked(slot, edge)) {
                return true;
            }
        }
        return false;
    }

    /** The writer's upkeep between readings. Hold no lock. */
    void tidy(long nowMillis) {
        chances.tryLaterTimes(nowMillis, asked.all());
        if (nowMillis - tidiedMillis >= TIDY_MILLIS) {
            tidiedMillis = nowMillis;
            caches.forEach(ChanceCache::tidy);
        }
    }

    long prefetch(int slot) {
        return present.prefetch(slot);
    }

    /** Hold the slot's lock. */
    void forget(int slot) {
        caches.forEach(cache -> cache.forget(slot));
    }

    long heapBytes() {
        return caches.stream().mapToLong(ChanceCache::heapBytes).sum();
    }

    void clear() {
        caches.forEach(ChanceCache::clear);
    }
}
