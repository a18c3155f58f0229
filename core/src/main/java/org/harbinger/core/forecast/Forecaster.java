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

    /** A cached forecast is kept this long at most: as its district turns, once that has moved, and for the weather's sake. */
    private static final int CHANGING_SECONDS = 4;

    private static final int MOVED_SECONDS = 60;
    private static final int CALM_SECONDS = 240;

    private final Kind kind;
    private final SensorTable table;
    private final ModelRows rows;
    private final EdgeCache cache = new EdgeCache();
    private final Latest latest = new Latest();
    private final Tails tails = new Tails();
    private final Learner learner;
    private final Neighbours neighbours;
    private final double[] askedEdges = new double[EdgeCache.MOST_EDGES];
    private final float[] askedChances = new float[EdgeCache.MOST_EDGES];
    private int slots;

    public Forecaster(Kind kind, SensorTable table) {
        this.kind = kind;
        this.table = table;
        neighbours = new Neighbours(kind, table, this::forgetLines);
        rows = new ModelRows(kind, neighbours.scale);
        learner = new Learner(kind);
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
        neighbours.districts.add(slot);
        slots = Math.max(slots, slot + 1);
        Desk desk = rows.deskOf(slot);
        synchronized (desk) {
            desk.model.clear();
            store(desk, slot, desk.model);
        }
    }

    /** Ends a slot's part in what the shard learns. It keeps its forecast, for listings that began earlier. */
    public void remove(int slot) {
        neighbours.districts.remove(slot);
    }

    /** Takes in a committed reading, which the kind must accept. Silence needs no call: the forecast goes on ageing. */
    public void learn(int slot, double value, long timeMillis) {
        Desk desk = rows.deskOf(slot);
        synchronized (desk) {
            desk.load(slot);
            if (desk.track.isEmpty() || timeMillis - desk.track.lastMillis < 1000 || !table.isLive(slot)) {
                desk.model.learn(value, timeMillis, learner.model().rhythm());
            } else {
                learnWithNeighbours(desk, slot, value, timeMillis);
            }
            store(desk, slot, desk.model);
        }
        neighbours.forgetChanged();
    }

    private void learnWithNeighbours(Desk desk, int slot, double value, long timeMillis) {
        Track track = desk.track;
        long ageMillis = track.ageMillis(timeMillis);
        int asked = cache.edgesAsked(slot, askedEdges);
        Outlook outlook = asked == 0 ? Outlook.CALM : load(desk, slot, timeMillis);
        for (int i = 0; i < asked; i++) {
            askedChances[i] = uncorrected(desk, outlook, askedEdges[i], timeMillis);
        }
        desk.predictor.predict(learner.model(), Curve.strideAt(ageMillis));
        neighbours.tilt(slot, desk.curve, track.value, timeMillis);
        neighbours.learnScale(track.value, desk.curve.unit);
        desk.follower.standAt(neighbours.districts.drawn(slot), table.lat(slot), table.lon(slot));
        desk.follower.lookAt(timeMillis);
        Course course = neighbours.learnMoves(slot, desk.follower, value);
        boolean keepsAnchor = desk.follower.wasMoved(course);
        float anchorValue = track.anchorValue;
        float anchorSeconds = track.anchorSeconds;
        if (desk.follower.isMoved(course, value)) {
            desk.model.follow(value, timeMillis, neighbours.scale.isLogarithmic());
        } else if (keepsAnchor && course.share() > 0.5f) {
            desk.model.observe(value, timeMillis);
        } else {
            for (int i = 0; i < asked; i++) {
                tails.learn(askedChances[i], value >= askedEdges[i], timeMillis);
            }
            if (learner.learn(desk.predictor, value, ageMillis)) {
                neighbours.learnWeather(slot, desk.curve, track.value, learner.slopes, timeMillis);
            }
            desk.model.learn(value, timeMillis, learner.model().rhythm());
        }
        if (keepsAnchor) {
            track.anchorValue = anchorValue;
            track.anchorSeconds += anchorSeconds;
        }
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
        ByteBuffer out = Envelope.SHARED_STATE.begin(kind.family(), learner.bytes() + neighbours.bytes());
        learner.write(out);
        neighbours.write(out);
        return Envelope.seal(out);
    }

    public void importShared(byte[] shared) {
        ByteBuffer in = Envelope.SHARED_STATE.open(kind.family(), shared);
        learner.read(in, Envelope.versionOf(shared));
        if (Envelope.versionOf(shared) > 3) {
            neighbours.read(in);
        }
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
        Outlook outlook = load(desk, slot, nowMillis);
        long ageMillis = desk.track.ageMillis(nowMillis);
        float first = atLeast(desk, slot, outlook, edge, nowMillis);
        if (neighbours.districts.of(slot).outlook.isChanging(nowMillis)) {
            return EdgeCache.line(nowMillis, CHANGING_SECONDS, first, first);
        }
        long straightMillis = desk.curve.ageMillisAt(desk.curve.knotBefore(ageMillis) + 1) - ageMillis;
        int seconds = nowMillis < desk.track.lastMillis ? 1 : (int) Math.ceilDiv(straightMillis, 1000);
        seconds = Math.min(seconds, outlook.courses().isEmpty() ? CALM_SECONDS : MOVED_SECONDS);
        return EdgeCache.line(
                nowMillis, seconds, first, atLeast(desk, slot, outlook, edge, nowMillis + seconds * 1000L));
    }

    /** After {@link Desk#loadLast}, loads what a forecast needs, and returns the outlook that bears on it. */
    private Outlook load(Desk desk, int slot, long atMillis) {
        desk.loadCurve(slot, atMillis, learner.model());
        neighbours.tilt(slot, desk.curve, desk.track.value, atMillis);
        Outlook outlook = neighbours.districts.of(slot).outlook;
        if (!outlook.concerns(desk.track.lastMillis)) {
            return Outlook.CALM;
        }
        desk.load(slot);
        desk.follower.standAt(neighbours.districts.of(slot), table.lat(slot), table.lon(slot));
        return outlook;
    }

    private float atLeast(Desk desk, int slot, Outlook outlook, double edge, long atMillis) {
        int capacity = kind.family() == Family.COUNT ? table.capacity(slot) : 0;
        if (capacity > 0 && edge > capacity && desk.track.value <= capacity) {
            return 0;
        }
        return tails.correct(uncorrected(desk, outlook, edge, atMillis));
    }

    private float uncorrected(Desk desk, Outlook outlook, double edge, long atMillis) {
        float chance = desk.curve.atLeast(desk.track.value, edge, desk.track.ageMillis(atMillis));
        if (!outlook.courses().isEmpty() && edge > kind.min() && edge <= kind.max()) {
            desk.follower.lookAt(atMillis);
            chance = desk.follower.atLeast(outlook.courses(), edge, chance);
        }
        return chance;
    }

    /** The least value in the range. */
    private double lowEdge(Range range) {
        return kind.family() == Family.CONTINUOUS ? range.min() : Math.ceil(range.min());
    }

    /** The least value above the range. */
    private double highEdge(Range range) {
        return kind.family() == Family.CONTINUOUS ? Math.nextUp(range.max()) : Math.floor(range.max()) + 1;
    }

    /**
     * The chance that a sensor was in range soon after its last reading, by its own curve. What neighbours and later
     * readings have taught since is about greater ages, and would overstate the risk. NaN if it was never read.
     */
    public float probabilityAfterReading(int slot, Range range, long ageMillis) {
        Desk desk = rows.deskOf(slot);
        synchronized (desk) {
            if (!desk.loadLast(slot)) {
                return Float.NaN;
            }
            load(desk, slot, desk.track.lastMillis + ageMillis);
            float fromLow = desk.curve.atLeast(desk.track.value, lowEdge(range), ageMillis);
            return Math.max(0, fromLow - desk.curve.atLeast(desk.track.value, highEdge(range), ageMillis));
        }
    }

    /** The chance that a sensor is in range at a moment, past or future, given its readings so far. */
    public float probability(int slot, Range range, long atMillis) {
        Desk desk = rows.deskOf(slot);
        synchronized (desk) {
            if (!desk.loadLast(slot)) {
                return Float.NaN;
            }
            Outlook outlook = load(desk, slot, atMillis);
            float fromLow = atLeast(desk, slot, outlook, lowEdge(range), atMillis);
            return doubted(fromLow - atLeast(desk, slot, outlook, highEdge(range), atMillis));
        }
    }

    /** What a sensor is likely to read at a moment, or null if nothing is known of it. It takes under a millisecond. */
    public @Nullable Estimate estimate(int slot, long atMillis) {
        Desk desk = rows.deskOf(slot);
        synchronized (desk) {
            if (!desk.loadLast(slot)) {
                return null;
            }
            Outlook outlook = load(desk, slot, atMillis);
            return Estimate.of(kind, desk.track, edge -> atLeast(desk, slot, outlook, edge, atMillis));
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
        District district = neighbours.districts.of(slot);
        return district.outlook.worth(nowMillis, lastReadMillis(slot)) * district.slots.size();
    }

    /** From 0 in calm to 1 when most of a sensor's district has just moved together. */
    public float disturbance(int slot) {
        return neighbours.districts.of(slot).outlook.disturbance();
    }
}
