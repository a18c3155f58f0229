package org.harbinger.core.search;

import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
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
 *   <li>Its source's {@link Coverage} reaches from before its last push to within 30 s of now.
 *   <li>It has {@link SensorTable#LISTENED}, which a move, a restore, a recovery or a deaf source takes away.
 *   <li>Its heartbeat is not overdue. One that is may be made up for by a read, once.
 * </ul>
 *
 * <p>{@link #follow} and {@link #deafGateways} belong to the table's writer, and the rest is for any thread.
 */
public final class SilenceOdds implements ShardSearch.Odds {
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
    public interface Models extends ShardSearch.Odds {
        /** The newest value in a sensor's model. */
        double lastValue(int slot);

        /** The chance that it was in a range so long after its last reading. */
        float probabilityAfterReading(int slot, Range range, long ageMillis);
    }

    private record Source(Coverage coverage, SourceHealth health) {}

    private final SensorTable table;
    private final UplinkSchedules pushes;
    private final Models models;
    /** By the table's number for each gateway. Null for one that is down or behind. */
    private volatile @Nullable Source[] sources = new Source[0];

    private volatile SourceHealth[] healths = new SourceHealth[0];
    private long surveyedMillis;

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

    /** Takes up what the gateways have stated. Call it about once a second. Returns whether it has surveyed their sensors too. */
    public boolean follow(Function<String, @Nullable Coverage> stated, long nowMillis) {
        if (!table.mayHave(SensorTable.LISTENED)) {
            return false;
        }
        List<String> gateways = table.gatewayIds();
        boolean surveys = healths.length != gateways.size() || Math.abs(nowMillis - surveyedMillis) >= SURVEY_MILLIS;
        if (surveys) {
            healths = SourceHealth.survey(table, pushes, nowMillis);
            surveyedMillis = nowMillis;
        }
        @Nullable Source[] next = new Source[gateways.size()];
        for (int gateway = 0; gateway < next.length; gateway++) {
            Coverage coverage = stated.apply(gateways.get(gateway));
            next[gateway] =
                    coverage != null && isCurrent(coverage, nowMillis) ? new Source(coverage, healths[gateway]) : null;
        }
        sources = next;
        return surveys;
    }

    public static boolean isCurrent(Coverage coverage, long nowMillis) {
        long lagMillis = nowMillis - coverage.throughMillis();
        return -EvidenceAge.SKEW_MILLIS <= lagMillis && lagMillis <= Coverage.LONGEST_LAG_MILLIS;
    }

    /**
     * The gateways that say they have missed nothing, though several heartbeats have fallen due since they last brought anything. What
     * feeds them must be down. Call it just after a survey.
     */
    public List<String> deafGateways() {
        @Nullable Source[] known = sources;
        int[] missed = new int[known.length];
        for (int slot = 0; slot < table.slots(); slot++) {
            Source source = table.has(slot, SensorTable.LISTENED) && table.isLive(slot) ? sourceOf(slot, known) : null;
            if (source != null) {
                long dueMillis = pushes.lastMillis(slot) + 1000L * table.heartbeatSeconds(slot);
                if (source.health.lastPushMillis() < dueMillis
                        && dueMillis <= source.coverage.throughMillis() - TRANSIT_MILLIS) {
                    missed[table.gateway(slot)]++;
                }
            }
        }
        return IntStream.range(0, missed.length)
                .filter(gateway -> healths[gateway].isDeafAfter(missed[gateway]))
                .mapToObj(table.gatewayIds()::get)
                .toList();
    }

    private @Nullable Source sourceOf(int slot, @Nullable Source[] known) {
        int gateway = table.gateway(slot);
        return gateway < known.length ? known[gateway] : null;
    }

    /** For a sensor with a heartbeat. */
    public Silence silence(int slot, long nowMillis) {
        // A shard that has never had a push has not looked its sources up.
        return table.mayHave(SensorTable.LISTENED)
                ? silence(slot, sourceOf(slot, sources), nowMillis)
                : Silence.AWAITS_PUSH;
    }

    private Silence silence(int slot, @Nullable Source source, long nowMillis) {
        if (source == null || !isCurrent(source.coverage, nowMillis)) {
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
        return source != null && isCovered(slot, source)
                ? heartbeatMillis(slot) + graceMillis(1000L * table.heartbeatSeconds(slot)) / 2
                : NEVER;
    }

    /** The share of a sensor's messages that are taken to be lost. */
    public float loss(int slot) {
        SourceHealth[] known = healths;
        int gateway = table.gateway(slot);
        return (gateway < known.length ? known[gateway] : new SourceHealth()).loss(pushes.lostMessages(slot));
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
            @Nullable Source[] known = sources;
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
        float unheard = unheardShare(slot, source, time.nowMillis());
        float against =
                time.isNow() ? discounted(crossed, unheard) : later(slot, range, time, matched, crossed, unheard);
        against = Math.min(crossed, Math.max(against, LEAST_DOUBT));
        return matched ? 1 - against : against;
    }

    /**
     * Silence says nothing of what is to come. The forecast's growth until then understates that once it has levelled off, and the
     * same time after the last reading may have been a quieter hour, so the greater of the two counts.
     */
    private float later(int slot, Range range, ForecastTime time, boolean matched, float crossedThen, float unheard) {
        float now = plain(slot, range, ForecastTime.now(time.nowMillis()));
        float soon = models.probabilityAfterReading(slot, range, time.atMillis() - time.nowMillis());
        float crossedNow = matched ? 1 - now : now;
        float toCome =
                Math.max(matched ? 1 - soon : soon, (crossedThen - crossedNow) / Math.max(LEAST_DOUBT, 1 - crossedNow));
        float already = discounted(crossedNow, unheard);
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
     * The share of the forecast's changes since a sensor's last reading that would not be known yet: the lost, and those after its source's
     * coverage. In the forecast changes undo each other, which they do not in silence, so the lost count for more as time passes.
     */
    private float unheardShare(int slot, Source source, long nowMillis) {
        float ageMillis = (float) Math.max(1, nowMillis - models.lastReadMillis(slot));
        float growth = 1 + MOST_GROWTH * ageMillis / (ageMillis + HALF_GROWN_MILLIS);
        float lost = Math.min(1, growth * source.health.loss(pushes.lostMessages(slot)));
        return lost + (1 - lost) * Math.clamp((float) (nowMillis - source.coverage.throughMillis()) / ageMillis, 0, 1);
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
