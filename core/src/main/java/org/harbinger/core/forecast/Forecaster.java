package org.harbinger.core.forecast;

import java.nio.ByteBuffer;
import java.util.function.IntFunction;
import org.harbinger.api.Family;
import org.harbinger.api.Kind;
import org.harbinger.api.Range;
import org.harbinger.core.forecast.ModelRows.Desk;
import org.harbinger.core.search.ShardSearch;
import org.harbinger.core.table.SensorTable;
import org.jspecify.annotations.Nullable;

/**
 * The forecasts of one shard replica.
 *
 * <p>Any thread may ask for a probability, which is NaN for a sensor that was never read. Everything else belongs to
 * the writer thread. What is exported depends only on the writer's calls, so replicas that apply one log agree on it.
 * Their probabilities may differ slightly, since each makes a curve with the network as it is when first asked.
 */
public final class Forecaster implements ShardSearch.Odds {
    /** No forecast is nearer than this to 0 or 1. It is the last digit that an answer shows. */
    public static final float LEAST_DOUBT = 1e-4f;

    /** What is known of a storm changes fast, so forecasts under one are kept only this long. */
    private static final int STORM_LINE_SECONDS = 3;

    private final Kind kind;
    private final SensorTable table;
    private final ModelRows rows;
    private final EdgeCache cache = new EdgeCache();
    private final Latest latest = new Latest();
    private final Learner learner;
    private final StormWatch watch;
    private final Sentinels sentinels;
    private int slots;

    public Forecaster(Kind kind, SensorTable table) {
        this.kind = kind;
        this.table = table;
        rows = new ModelRows(kind);
        learner = new Learner(kind);
        watch = new StormWatch(kind, table);
        sentinels = new Sentinels(table, rows, watch);
    }

    /** Throws a {@link org.harbinger.api.Refusal} unless the bytes are a model of a sensor of this kind. */
    public static void validateModel(Kind kind, byte[] model) {
        SensorModel.decode(kind, model);
    }

    /** Throws a {@link org.harbinger.api.Refusal} unless the bytes are a model of this kind. */
    public static void validateKindModel(Kind kind, byte[] kindModel) {
        KindModel.decode(kind, kindModel);
    }

    /** Starts a slot that the table has just added, with no evidence. */
    public void add(int slot) {
        rows.reserve(slot);
        cache.reserve(slot);
        watch.districts().add(slot, table.lat(slot), table.lon(slot));
        slots = Math.max(slots, slot + 1);
        Desk desk = rows.deskOf(slot);
        synchronized (desk) {
            desk.model.clear();
            store(desk, slot, desk.model);
        }
    }

    /** Ends a slot's part in what the shard learns. It keeps its forecast, for listings that began earlier. */
    public void remove(int slot) {
        watch.districts().remove(slot);
    }

    /** Takes in a committed reading, which the kind must accept. Silence needs no call: the forecast goes on ageing. */
    public void learn(int slot, double value, long timeMillis) {
        Desk desk = rows.deskOf(slot);
        synchronized (desk) {
            desk.load(slot);
            long ageMillis = timeMillis - desk.track.lastMillis;
            Storm storm = null;
            if (!desk.track.isEmpty() && ageMillis >= 1000) {
                desk.predictor.predict(learner.model(), Curve.strideAt(ageMillis));
                storm = watch.note(slot, new Testimony(desk.model, desk.curve, value, timeMillis));
                if (storm == null || watch.spared(storm, desk.model, timeMillis)) {
                    learner.learn(desk.predictor, value, ageMillis);
                }
            }
            if (storm != null) {
                desk.model.observe(value, timeMillis, storm, watch.shiftOf(storm));
            } else if (inStorm(slot)) {
                desk.model.observe(value, timeMillis);
            } else {
                desk.model.learn(value, timeMillis, learner.model().rhythm());
            }
            store(desk, slot, desk.model);
        }
        watch.districts().drainAlarms(this::forgetLines);
    }

    /** As {@link #learn}, for a reading whose coming depended on its value, and which must therefore teach nothing. */
    public void observe(int slot, double value, long timeMillis) {
        Desk desk = rows.deskOf(slot);
        synchronized (desk) {
            desk.load(slot);
            desk.model.observe(value, timeMillis);
            store(desk, slot, desk.model);
        }
    }

    private void forgetLines(int slot) {
        synchronized (rows.deskOf(slot)) {
            cache.forget(slot);
        }
    }

    /**
     * On the leader, a few times a second: fills {@code out} with sensors to read now for a storm's sake, and returns
     * how many. In calm they only patrol districts that nobody reads; a storm takes at most 20 a second.
     */
    public int sentinels(long nowMillis, int[] out) {
        return sentinels.choose(nowMillis, out);
    }

    private void store(Desk desk, int slot, SensorModel model) {
        desk.store(slot, model);
        latest.set(slot, model.track.lastMillis, model.isStuck());
        cache.forget(slot);
    }

    /** All that is known about a sensor. */
    public byte[] exportModel(int slot) {
        return rows.export(slot);
    }

    /** Copies every model at once. The result gives {@link #exportModel} as of now, on any thread. */
    public IntFunction<byte[]> captureModels() {
        return rows.capture();
    }

    /** Replaces all that is known about a sensor. */
    public void importModel(int slot, byte[] model) {
        Desk desk = rows.deskOf(slot);
        synchronized (desk) {
            desk.model.read(model);
            store(desk, slot, desk.model);
        }
    }

    /**
     * Takes a model's habits, and its last readings too unless the sensor has been read since. A sensor's first few
     * readings show next to nothing of its swing, so they are added to the model's rather than put in their place.
     */
    public void uploadModel(int slot, byte[] model) {
        SensorModel uploaded = SensorModel.decode(kind, model);
        Desk desk = rows.deskOf(slot);
        synchronized (desk) {
            if (desk.loadLast(slot) && desk.track.lastMillis >= uploaded.track.lastMillis) {
                desk.load(slot);
                if (desk.track.isYoung() && desk.track.firstMillis() > uploaded.track.lastMillis) {
                    desk.track.replayInto(uploaded.track, uploaded.profile);
                } else {
                    desk.loadTrack(slot, uploaded.track);
                }
            }
            store(desk, slot, uploaded);
        }
    }

    /** Replaces the kind's network with one from the {@link Fitter}. */
    public void uploadKindModel(byte[] kindModel) {
        learner.adopt(KindModel.decode(kind, kindModel));
        forgetCurves();
    }

    /** All state that belongs to no one sensor. */
    public byte[] exportShared() {
        ByteBuffer out = Envelope.SHARED_STATE.begin(kind.family(), learner.bytes() + watch.bytes());
        learner.write(out);
        watch.write(out);
        return Envelope.seal(out);
    }

    public void importShared(byte[] shared) {
        ByteBuffer in = Envelope.SHARED_STATE.open(kind.family(), shared);
        learner.read(in, Envelope.versionOf(shared));
        watch.read(in, Envelope.versionOf(shared));
        forgetCurves();
    }

    private void forgetCurves() {
        for (int slot = 0; slot < slots; slot++) {
            Desk desk = rows.deskOf(slot);
            synchronized (desk) {
                desk.forgetCurve(slot);
            }
        }
        cache.clear();
    }

    /** Sets {@code out[i]} to the chance that {@code slots[i]} is in range, for i from {@code from} up to {@code to}. */
    @Override
    public void probabilities(int[] slots, int from, int to, Range range, long nowMillis, float[] out) {
        double lowEdge = lowEdge(range);
        double highEdge = highEdge(range);
        boolean needsHigh = highEdge <= kind.max();
        boolean needsLow = lowEdge > kind.min() || !needsHigh;
        long[] low = needsLow ? cache.entries(lowEdge, nowMillis) : null;
        long[] high = needsHigh ? cache.entries(highEdge, nowMillis) : null;
        int second = EdgeCache.secondOf(nowMillis);
        for (int i = from; i < to; i++) {
            float chance = needsLow ? atLeast(low, slots[i], lowEdge, second, nowMillis) : 1;
            out[i] = doubted(needsHigh ? chance - atLeast(high, slots[i], highEdge, second, nowMillis) : chance);
        }
    }

    /** NaN stays NaN. */
    static float doubted(float chance) {
        return chance < LEAST_DOUBT ? LEAST_DOUBT : chance > 1 - LEAST_DOUBT ? 1 - LEAST_DOUBT : chance;
    }

    private float atLeast(long @Nullable [] entries, int slot, double edge, int second, long nowMillis) {
        if (entries == null) {
            return probability(slot, Range.atLeast(edge), nowMillis);
        }
        float chance = EdgeCache.chance(EdgeCache.get(entries, slot), second);
        return chance == EdgeCache.MISS ? refresh(entries, slot, edge, nowMillis) : chance;
    }

    private float refresh(long[] entries, int slot, double edge, long nowMillis) {
        Desk desk = rows.deskOf(slot);
        synchronized (desk) {
            long line = desk.loadLast(slot)
                    ? lineAt(desk, slot, edge, nowMillis)
                    : EdgeCache.line(nowMillis, EdgeCache.LONGEST_SECONDS, Float.NaN, Float.NaN);
            EdgeCache.put(entries, slot, line);
            return EdgeCache.chance(line, EdgeCache.secondOf(nowMillis));
        }
    }

    /** The straight part of a forecast from now on. */
    private long lineAt(Desk desk, int slot, double edge, long nowMillis) {
        desk.loadCurve(slot, nowMillis, learner.model());
        long ageMillis = desk.track.ageMillis(nowMillis);
        if (stormOver(desk, slot) != null) {
            float chance = atLeast(desk, slot, edge, ageMillis + STORM_LINE_SECONDS * 500);
            return EdgeCache.line(nowMillis, STORM_LINE_SECONDS, chance, chance);
        }
        long straightMillis = desk.curve.ageMillisAt(desk.curve.knotBefore(ageMillis) + 1) - ageMillis;
        int seconds = nowMillis < desk.track.lastMillis ? 1 : (int) Math.ceilDiv(straightMillis, 1000);
        return EdgeCache.line(
                nowMillis,
                seconds,
                atLeast(desk, slot, edge, ageMillis),
                atLeast(desk, slot, edge, ageMillis + seconds * 1000L));
    }

    private float atLeast(Desk desk, int slot, double edge, long ageMillis) {
        int capacity = kind.family() == Family.COUNT ? table.capacity(slot) : 0;
        boolean overCapacity = capacity > 0 && edge > capacity && desk.track.value <= capacity;
        if (overCapacity) {
            return 0;
        }
        Storm storm = stormOver(desk, slot);
        if (storm == null) {
            return desk.curve.atLeast(desk.track.value, edge, ageMillis);
        }
        desk.load(slot);
        return desk.outlook.atLeast(storm, watch.shiftOf(storm), watch.cover(slot, storm), edge, ageMillis);
    }

    private @Nullable Storm stormOver(Desk desk, int slot) {
        long lastMillis = desk.track.lastMillis;
        Storm storm = watch.districts().of(slot).stormSince(lastMillis);
        return storm != null && Outlook.matters(storm, watch.shiftOf(storm), lastMillis) ? storm : null;
    }

    private float inRange(Desk desk, int slot, Range range, long ageMillis) {
        float fromLow = atLeast(desk, slot, lowEdge(range), ageMillis);
        return doubted(fromLow - atLeast(desk, slot, highEdge(range), ageMillis));
    }

    /** The least value in the range. */
    private double lowEdge(Range range) {
        return kind.family() == Family.CONTINUOUS ? range.min() : Math.ceil(range.min());
    }

    /** The least value above the range. */
    private double highEdge(Range range) {
        return kind.family() == Family.CONTINUOUS ? Math.nextUp(range.max()) : Math.floor(range.max()) + 1;
    }

    /** The chance that a sensor is in range at a moment, past or future, given its readings so far. */
    public float probability(int slot, Range range, long atMillis) {
        Desk desk = rows.deskOf(slot);
        synchronized (desk) {
            if (!desk.loadLast(slot)) {
                return Float.NaN;
            }
            desk.loadCurve(slot, atMillis, learner.model());
            return inRange(desk, slot, range, desk.track.ageMillis(atMillis));
        }
    }

    /** What a sensor is likely to read at a moment, or null if nothing is known of it. It takes under a millisecond. */
    public @Nullable Estimate estimate(int slot, long atMillis) {
        Desk desk = rows.deskOf(slot);
        synchronized (desk) {
            if (!desk.loadLast(slot)) {
                return null;
            }
            desk.loadCurve(slot, atMillis, learner.model());
            return Estimate.of(kind, desk.track, edge -> atLeast(desk, slot, edge, desk.track.ageMillis(atMillis)));
        }
    }

    /** When the newest reading was taken, history included, or {@link Long#MIN_VALUE}. One array read, on any thread. */
    @Override
    public long lastReadMillis(int slot) {
        return latest.millis(slot);
    }

    /**
     * Whether the sensor has kept to one value far longer than its habits allow. Its forecast then says what it will
     * read, and nothing of the world. One array read, on any thread.
     */
    @Override
    public boolean isStuck(int slot) {
        return latest.isStuck(slot);
    }

    /** From the first to the last of the readings in a row that had the sensor's present value, less its outages. */
    public long heldMillis(int slot) {
        Desk desk = rows.deskOf(slot);
        synchronized (desk) {
            desk.load(slot);
            return (long) (1000.0 * desk.track.heldSeconds);
        }
    }

    /** What a reading of this sensor would teach about others, as the number of their reads that it is worth. */
    public float sharedWorth(int slot, long nowMillis) {
        return 0;
    }

    /** From 0 to 1: how far what neighbours share has moved or widened the forecasts around a sensor. */
    public float disturbance(int slot) {
        return inStorm(slot) ? 1 : surprise(slot);
    }

    /** Whether a confirmed storm is over the sensor's district, or left it within the last few minutes. */
    public boolean inStorm(int slot) {
        return watch.covers(slot);
    }

    /** From 0 in calm to 1 when the sensor's district has raised an alarm and its shift is not yet known. */
    public float surprise(int slot) {
        Storm storm = watch.districts().of(slot).storm;
        return storm == null || (storm.arrival().confirmed() && !watch.needsSamples(storm))
                ? 0
                : storm.arrival().chance();
    }
}
