package org.harbinger.lab.savings;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.harbinger.api.Label;
import org.harbinger.api.Purpose;
import org.harbinger.api.Query;
import org.harbinger.api.Reason;
import org.harbinger.api.Sensor;
import org.harbinger.core.forecast.Forecaster;
import org.harbinger.core.ledger.Ledger;
import org.harbinger.core.ledger.Reads;
import org.harbinger.core.plan.Planner;
import org.harbinger.core.search.Scope;
import org.harbinger.core.search.ServiceOdds;
import org.harbinger.core.search.ShardSearch;
import org.harbinger.core.search.Wants;
import org.harbinger.core.table.SensorTable;
import org.jspecify.annotations.Nullable;

/**
 * The product's own table, forecasts, planner and budgets for one shard, with no cluster around them. Its sensors answer from their
 * recordings at once, and a sensor's slot is its place in the fleet.
 */
final class LoneShard implements Reads {
    /** What an import of the history would upload. */
    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    record Models(byte[] ofKind, List<byte[]> ofSensors) {}

    private final List<Recording> recordings;
    private final SensorTable table;
    private final Forecaster forecaster;
    private final ShardSearch search;
    private final Planner planner;
    private final RandomGenerator radio;
    private final Scope scope = new Scope();
    private final IntArrayList probed = new IntArrayList();
    private long nowMillis;
    private long contacts;

    LoneShard(Fleet fleet, Models models, long qualityPollSeconds, RandomGenerator.SplittableGenerator random) {
        recordings = fleet.sensors();
        nowMillis = fleet.splitMillis();
        radio = random.split();
        table = new SensorTable(recordings.size());
        forecaster = new Forecaster(fleet.kind(), table);
        recordings.forEach(recording -> forecaster.add(table.add(recording.sensor(), 1)));
        table.publish();
        forecaster.uploadKindModel(models.ofKind);
        for (int slot = 0; slot < recordings.size(); slot++) {
            forecaster.uploadModel(slot, models.ofSensors.get(slot));
        }
        search = new ShardSearch(table, new ServiceOdds(table, forecaster, forecaster::lastValue));
        search.evidence().setMaxAgeSeconds(fleet.kind().maxAgeSecondsAt((double) qualityPollSeconds));
        planner = new Planner(fleet.kind(), table, forecaster, search, random.split());
        planner.setQualityPollSeconds((double) qualityPollSeconds);
        // The searches stand for those of many apps.
        planner.setAppReadsPerHour(Sensor.MAX_READS_PER_HOUR);
        planner.lead(nowMillis);
    }

    /** Moves the clock, and makes the reads that no search awaits. */
    void planAt(long millis) {
        nowMillis = millis;
        planner.plan(nowMillis, this);
        answerProbes();
    }

    /** The sensors of the answer with their probabilities, after any reads that it has waited for. The next call overwrites it. */
    Scope answer(Query query) {
        search.scope(query, nowMillis, scope);
        Wants wants = new Wants();
        planner.choose(query, scope, nowMillis, query.waitMillis(), wants);
        for (int i = 0; i < wants.size(); i++) {
            var _ = planner.request(wants.slot(i), wants.value(i), wants.purpose(i), nowMillis, this);
        }
        if (!probed.isEmpty()) {
            answerProbes();
            search.scope(query, nowMillis, scope);
        }
        planner.noteQuery(query, "", scope, 1, nowMillis);
        return scope;
    }

    /** Whether a sensor with this probability is neither a sure match nor rejected. */
    boolean isUnchecked(Query query, int slot, float probability) {
        return Float.isNaN(probability)
                || query.labelFor(probability) == Label.UNCHECKED
                || search.evidence().ageMillis(slot, nowMillis)
                        > search.evidence().maxAgeMillis();
    }

    long contacts() {
        return contacts;
    }

    private void answerProbes() {
        for (int i = 0; i < probed.size(); i++) {
            int slot = probed.getInt(i);
            double value = radio.nextDouble() < Poller.LOSS
                    ? Double.NaN
                    : recordings.get(slot).value(nowMillis);
            planner.onOutcome(slot, value, nowMillis);
            table.setFlag(slot, SensorTable.CHARGED, false);
            table.setMisses(slot, Double.isNaN(value) ? table.misses(slot) + 1 : 0);
            if (!Double.isNaN(value)) {
                forecaster.learn(slot, value, nowMillis);
                table.setReading(slot, value, table.seq(slot) + 1, nowMillis, nowMillis);
            }
        }
        probed.clear();
    }

    @Override
    public @Nullable Reason refusal(int slot) {
        return Ledger.allows(table.fullAtMillis(slot), nowMillis) ? null : Reason.BUDGET;
    }

    @Override
    public boolean inFlight(int slot) {
        return table.has(slot, SensorTable.CHARGED);
    }

    @Override
    public double available(int slot) {
        return Ledger.available(table.fullAtMillis(slot), nowMillis, Sensor.MAX_READS_PER_HOUR);
    }

    @Override
    public double gatewayLoad(int slot) {
        return 0;
    }

    @Override
    public boolean read(int slot, Purpose purpose) {
        if (inFlight(slot) || refusal(slot) != null) {
            return false;
        }
        table.setFlag(slot, SensorTable.CHARGED, true);
        table.setFullAtMillis(
                slot, Ledger.afterContact(table.fullAtMillis(slot), nowMillis, Sensor.MAX_READS_PER_HOUR));
        contacts++;
        return probed.add(slot);
    }
}
