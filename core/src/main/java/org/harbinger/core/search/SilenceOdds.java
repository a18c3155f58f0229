package org.harbinger.core.search;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMaps;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;
import java.util.function.IntFunction;
import org.harbinger.api.Coverage;
import org.harbinger.api.Range;
import org.harbinger.api.SensorEstimate.Silence;
import org.harbinger.api.ValueEstimate;
import org.harbinger.core.table.SensorTable;
import org.harbinger.core.table.UplinkSchedules;
import org.jspecify.annotations.Nullable;

/**
 * Forecasts that take the silence of a sensor which pushes every change as evidence. Its value can differ from its last only if a message
 * was lost, so the chance of that is about the forecast's times its loss. Silence never verifies, and never makes a reading younger.
 *
 * <p>It counts only while all of these hold. Otherwise the sensor is like any other. See journal/devices-that-send-changes.md.
 *
 * <ul>
 *   <li>The {@link Coverage} of the program that sent its last push reaches from before that push to within 30 s of now.
 *   <li>That source has brought some sensor's message within the kind's {@code max_age_s}.
 *   <li>It has {@link SensorTable#LISTENED}, which a move, a restore, a recovery or a deaf source takes away.
 *   <li>Its heartbeat is not overdue. One that is may be made up for by a read, once.
 * </ul>
 *
 * <p>A source can be connected and yet deaf, and only a message shows that it is not. So silence is evidence only up to the source's
 * last message, and from there the forecast fades as it does after a reading.
 *
 * <p>{@link #heard}, {@link #follow} and {@link #deafGateways} belong to the table's writer, and the rest is for any thread.
 */
public final class SilenceOdds implements Odds {
    /** What {@link #renewalMillis} gives for a sensor whose silence does not count. */
    public static final long NEVER = Long.MIN_VALUE;

    private static final long SURVEY_MILLIS = 5_000;

    /** A heartbeat that was due this long before the end of its source's coverage should have come, unless its device is late. */
    private static final long TRANSIT_MILLIS = 15_000;

    /** These two were fitted to recorded bays. */
    private static final float MOST_GROWTH = 2;

    private static final float HALF_GROWN_MILLIS = 3_600_000;

    private static final float LEAST_DOUBT = 1e-4f;

    /** What it needs of the forecasts besides their chances. */
    public interface Models extends Odds {
        /** The newest value in a sensor's model. */
        double lastValue(int slot);

        /** The chance that it was in a range so long after its last reading. */
        float probabilityAfterReading(int slot, Range range, long ageMillis);
    }

    /** What each program that pushes has stated. */
    public interface Statements {
        @Nullable
        Coverage of(String gateway, int source);
    }

    /** {@code isQuiet} if its last message is too old to be evidence. */
    private record Source(Coverage coverage, SourceHealth health, boolean isQuiet) {
        /** Up to this time it has shown that it hears, and has handed over what it heard. */
        long heardMillis() {
            return Math.min(coverage.throughMillis(), health.lastPushMillis());
        }
    }

    private final SensorTable table;
    private final UplinkSchedules pushes;
    private final Models models;
    /** By {@link SourceHealth#keyOf}, without those that are down or behind. Neither map changes once it is here. */
    private volatile Long2ObjectMap<Source> sources = Long2ObjectMaps.emptyMap();

    private volatile Long2ObjectMap<SourceHealth> healths = Long2ObjectMaps.emptyMap();
    private long surveyedMillis;

    /** By the same key, the time of each source's last value since that survey. */
    private final Long2LongOpenHashMap heardSinceSurvey = new Long2LongOpenHashMap();

    public SilenceOdds(SensorTable table, UplinkSchedules pushes, Models models) {
        this.table = table;
        this.pushes = pushes;
        this.models = models;
    }

    /** How late a heartbeat may be. Devices' timers drift, and many add a random delay. */
    public static long graceMillis(long periodMillis) {
        return 5_000 + periodMillis / 10;
    }

    /** Whether a sensor would have announced a change by now. A reading of it is then no fair sample of how values move. */
    public static boolean announces(SensorTable table, UplinkSchedules pushes, int slot, long atMillis) {
        if (!table.has(slot, SensorTable.LISTENED)) {
            return false;
        }
        long periodMillis = 1000L * table.heartbeatSeconds(slot);
        return atMillis - pushes.lastMillis(slot) <= 2 * periodMillis + graceMillis(periodMillis);
    }

    public boolean announces(int slot, long atMillis) {
        return announces(table, pushes, slot, atMillis);
    }

    /** Call it when a sensor with a heartbeat has pushed a value. Surveys are too far apart to show whether its source is quiet. */
    public void heard(int slot) {
        heardSinceSurvey.mergeLong(SourceHealth.keyOf(table, pushes, slot), pushes.lastMillis(slot), Math::max);
    }

    /** Takes up what the sources have stated. Call it about once a second. Returns whether it has surveyed their sensors too. */
    public boolean follow(Statements stated, long maxAgeMillis, long nowMillis) {
        if (!table.mayHave(SensorTable.LISTENED)) {
            heardSinceSurvey.clear();
            return false;
        }
        boolean surveys = Math.abs(nowMillis - surveyedMillis) >= SURVEY_MILLIS
                || !healths.keySet().containsAll(heardSinceSurvey.keySet());
        if (surveys) {
            heardSinceSurvey.clear();
            healths = SourceHealth.survey(table, pushes, nowMillis);
            surveyedMillis = nowMillis;
        }
        List<String> gateways = table.gatewayIds();
        Long2ObjectMap<Source> next = new Long2ObjectOpenHashMap<>();
        for (Long2ObjectMap.Entry<SourceHealth> entry : healths.long2ObjectEntrySet()) {
            SourceHealth health = entry.getValue();
            Coverage coverage = stated.of(gateways.get(health.gateway()), health.source());
            if (coverage != null && isCurrent(coverage, nowMillis)) {
                long lastMillis = Math.max(health.lastPushMillis(), heardSinceSurvey.get(entry.getLongKey()));
                next.put(entry.getLongKey(), new Source(coverage, health, nowMillis - lastMillis > maxAgeMillis));
            }
        }
        sources = next;
        return surveys;
    }

    public static boolean isCurrent(Coverage coverage, long nowMillis) {
        long lagMillis = nowMillis - coverage.throughMillis();
        return -EvidenceAge.SKEW_MILLIS <= lagMillis && lagMillis <= Coverage.LONGEST_LAG_MILLIS + coverage.lagMillis();
    }

    /**
     * The gateways with a source that says it has missed nothing, though several heartbeats have fallen due since it last brought anything. What
     * feeds it must be down. Call it just after a survey.
     */
    public List<String> deafGateways() {
        Long2ObjectMap<Source> known = sources;
        Long2IntOpenHashMap missed = new Long2IntOpenHashMap();
        for (int slot = 0; slot < table.slots(); slot++) {
            Source source = table.has(slot, SensorTable.LISTENED) && table.isLive(slot) ? sourceOf(slot, known) : null;
            if (source != null) {
                long dueMillis = pushes.lastMillis(slot) + 1000L * table.heartbeatSeconds(slot);
                if (source.health.lastPushMillis() < dueMillis
                        && dueMillis <= source.coverage.throughMillis() - TRANSIT_MILLIS) {
                    missed.addTo(SourceHealth.keyOf(table, pushes, slot), 1);
                }
            }
        }
        return known.long2ObjectEntrySet().stream()
                .filter(source -> source.getValue().health.isDeafAfter(missed.get(source.getLongKey())))
                .map(source -> table.gatewayIds().get(source.getValue().health.gateway()))
                .distinct()
                .sorted()
                .toList();
    }

    private @Nullable Source sourceOf(int slot, Long2ObjectMap<Source> known) {
        return known.get(SourceHealth.keyOf(table, pushes, slot));
    }

    /** For a sensor with a heartbeat. */
    public Silence silence(int slot, long nowMillis) {
        return table.has(slot, SensorTable.LISTENED) && pushes.source(slot) != 0
                ? silence(slot, sourceOf(slot, sources), nowMillis)
                : Silence.AWAITS_PUSH;
    }

    private Silence silence(int slot, @Nullable Source source, long nowMillis) {
        if (source == null || source.isQuiet || !isCurrent(source.coverage, nowMillis)) {
            return Silence.SOURCE_UNHEARD;
        }
        if (!isCovered(slot, source)) {
            return Silence.AWAITS_PUSH;
        }
        return nowMillis <= heartbeatMillis(slot) + graceMillis(1000L * table.heartbeatSeconds(slot))
                ? Silence.COUNTS
                : Silence.HEARTBEAT_OVERDUE;
    }

    /** A sensor that is changing shards takes no pushes here, and one whose model ends in a history has no value of its own. */
    private boolean isCovered(int slot, Source source) {
        return table.has(slot, SensorTable.LISTENED)
                && !table.has(
                        slot,
                        SensorTable.FROZEN | SensorTable.REMOVED | SensorTable.OUTDATED | SensorTable.OUT_OF_SERVICE)
                && pushes.lastMillis(slot) >= source.coverage.sinceMillis()
                && (table.has(slot, SensorTable.PUSH_WAITING)
                        || (table.seq(slot) != 0 && models.lastReadMillis(slot) <= table.takenAtMillis(slot)));
    }

    /** When the heartbeat that it is held to is due. */
    private long heartbeatMillis(int slot) {
        long periodMillis = 1000L * table.heartbeatSeconds(slot);
        long dueMillis = pushes.lastMillis(slot) + periodMillis;
        return models.lastReadMillis(slot) >= dueMillis ? dueMillis + periodMillis : dueMillis;
    }

    @Override
    public boolean silenceCounts(int slot, long nowMillis) {
        return table.has(slot, SensorTable.LISTENED)
                && silence(slot, sourceOf(slot, sources), nowMillis) == Silence.COUNTS;
    }

    /** When to take its heartbeat for lost, which leaves time to read it before its silence stops counting. It may be past. */
    public long renewalMillis(int slot) {
        Source source = table.has(slot, SensorTable.LISTENED) ? sourceOf(slot, sources) : null;
        return source != null && !source.isQuiet && isCovered(slot, source)
                ? heartbeatMillis(slot) + graceMillis(1000L * table.heartbeatSeconds(slot)) / 2
                : NEVER;
    }

    /** The share of a sensor's messages that are taken to be lost. */
    public float loss(int slot) {
        Source source = sourceOf(slot, sources);
        return source != null
                ? lossOf(slot, source)
                : healths.getOrDefault(SourceHealth.keyOf(table, pushes, slot), new SourceHealth())
                        .loss(pushes.lostMessages(slot), 0);
    }

    private float lossOf(int slot, Source source) {
        return source.health.loss(pushes.lostMessages(slot), (float) source.coverage.loss());
    }

    @Override
    public void probabilities(int[] slots, int from, int to, Range range, ForecastTime time, float[] out) {
        models.probabilities(slots, from, to, range, time, out);
        weighSilence(slots, from, to, _ -> range, time, out);
    }

    @Override
    public void ownProbabilities(
            int[] slots, int from, int to, @Nullable Range[] ranges, ForecastTime time, float[] out) {
        models.ownProbabilities(slots, from, to, ranges, time, out);
        weighSilence(slots, from, to, i -> ranges[i - from], time, out);
    }

    private void weighSilence(
            int[] slots, int from, int to, IntFunction<@Nullable Range> ranges, ForecastTime time, float[] out) {
        if (table.mayHave(SensorTable.LISTENED)) {
            Long2ObjectMap<Source> known = sources;
            for (int i = from; i < to; i++) {
                int slot = slots[i];
                Source source = table.has(slot, SensorTable.LISTENED) ? sourceOf(slot, known) : null;
                Range range = ranges.apply(i);
                if (source != null && range != null && silence(slot, source, time.nowMillis()) == Silence.COUNTS) {
                    out[i] = givenSilence(slot, source, range, time, out[i]);
                }
            }
        }
    }

    /** NaN stays NaN. */
    private float givenSilence(int slot, Source source, Range range, ForecastTime time, float chance) {
        boolean matched = range.contains(lastValue(slot));
        float crossed = matched ? 1 - chance : chance;
        float ageMillis = (float) Math.max(1, time.nowMillis() - models.lastReadMillis(slot));
        long unheardMillis = Math.clamp(time.nowMillis() - source.heardMillis(), 0, (long) ageMillis);
        float lost = lostShare(slot, source, ageMillis);
        // A few seconds need no forecast of their own.
        float against = time.isNow() && unheardMillis <= Coverage.LONGEST_LAG_MILLIS
                ? discounted(crossed, lost + (1 - lost) * unheardMillis / ageMillis)
                : later(slot, range, time, matched, crossed, lost, unheardMillis);
        against = Math.min(crossed, Math.max(against, LEAST_DOUBT));
        return matched ? 1 - against : against;
    }

    /**
     * Silence says nothing of the time since its source was last heard, or of what is to come. The forecast's growth until then understates that once it has levelled off, and the
     * same time after the last reading may have been a quieter hour, so the greater of the two counts.
     */
    private float later(
            int slot,
            Range range,
            ForecastTime time,
            boolean matched,
            float crossedThen,
            float lost,
            long unheardMillis) {
        float now = plain(slot, range, ForecastTime.now(time.nowMillis()));
        float soon = models.probabilityAfterReading(slot, range, unheardMillis + time.atMillis() - time.nowMillis());
        float crossedNow = matched ? 1 - now : now;
        float toCome =
                Math.max(matched ? 1 - soon : soon, (crossedThen - crossedNow) / Math.max(LEAST_DOUBT, 1 - crossedNow));
        float already = discounted(crossedNow, lost);
        return already + (1 - already) * toCome;
    }

    private float plain(int slot, Range range, ForecastTime time) {
        float[] chance = new float[1];
        models.probabilities(new int[] {slot}, 0, 1, range, time, chance);
        return chance[0];
    }

    /** Only a forecast that is all but sure of a change outweighs the silence. */
    private static float discounted(float chance, float unheard) {
        float seldom = unheard / 10;
        return Math.max(unheard * chance, seldom * chance / (1 - chance + seldom * chance));
    }

    /**
     * The share of the forecast's changes since a sensor's last reading whose messages would have been lost. In the forecast changes undo
     * each other, which they do not in silence, so the lost count for more as time passes.
     */
    private float lostShare(int slot, Source source, float ageMillis) {
        float growth = 1 + MOST_GROWTH * ageMillis / (ageMillis + HALF_GROWN_MILLIS);
        return Math.min(1, growth * lossOf(slot, source));
    }

    private double lastValue(int slot) {
        return table.has(slot, SensorTable.PUSH_WAITING) ? models.lastValue(slot) : table.value(slot);
    }

    @Override
    public @Nullable ValueEstimate values(int slot, ForecastTime time) {
        ValueEstimate forecast = models.values(slot, time);
        return forecast == null ? null : givenSilence(slot, time, forecast);
    }

    /** Draws a forecast of the value towards the last, as far as silence makes any change less likely. */
    public ValueEstimate givenSilence(int slot, ForecastTime time, ValueEstimate forecast) {
        Source source = table.has(slot, SensorTable.LISTENED) ? sourceOf(slot, sources) : null;
        if (source == null || silence(slot, source, time.nowMillis()) != Silence.COUNTS) {
            return forecast;
        }
        double last = lastValue(slot);
        Range same = new Range(last, last);
        float stays = plain(slot, same, time);
        float changed = 1 - givenSilence(slot, source, same, time, stays);
        if (!(stays < 1)) {
            return forecast;
        }
        double expected = last + (forecast.expected() - last) * changed / (1 - stays);
        return changed <= 1 - ValueEstimate.COVERAGE
                ? new ValueEstimate(expected, last, last)
                : new ValueEstimate(expected, Math.min(last, forecast.low()), Math.max(last, forecast.high()));
    }

    @Override
    public long lastReadMillis(int slot) {
        return models.lastReadMillis(slot);
    }

    @Override
    public boolean isStuck(int slot) {
        return models.isStuck(slot);
    }
}
