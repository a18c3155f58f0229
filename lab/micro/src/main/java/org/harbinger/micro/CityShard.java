package org.harbinger.micro;

import java.util.ArrayDeque;
import java.util.SplittableRandom;
import org.harbinger.api.Kind;
import org.harbinger.api.Purpose;
import org.harbinger.api.Reason;
import org.harbinger.api.Sensor;
import org.harbinger.core.forecast.Forecaster;
import org.harbinger.core.ledger.Reads;
import org.harbinger.core.plan.Planner;
import org.harbinger.core.search.ServiceOdds;
import org.harbinger.core.search.ShardSearch;
import org.harbinger.core.table.SensorTable;
import org.harbinger.field.world.City;
import org.jspecify.annotations.Nullable;

/** One shard of a {@link WholeCity}, wired as a server wires it. Its planner's reads are answered after a fixed delay, with no log. */
final class CityShard implements Reads {
    private static final long RADIO_MILLIS = 200;
    private static final long READ_GAP_MILLIS = 120_000;

    private record Probe(int slot, long sentMillis) {}

    final long fromCell;
    final ShardSearch search;
    final Planner planner;

    private final WholeCity whole;
    private final int[] sensors;
    private final SensorTable table;
    private final Forecaster forecaster;
    private final ArrayDeque<Probe> probes = new ArrayDeque<>();

    /** {@code sensors} are the city's numbers for them, in cell order. */
    CityShard(WholeCity whole, Kind kind, byte[] kindModel, int[] sensors, long fromCell) {
        this.whole = whole;
        this.sensors = sensors;
        this.fromCell = fromCell;
        table = new SensorTable(sensors.length);
        forecaster = new Forecaster(kind, table);
        forecaster.uploadKindModel(kindModel);
        City city = whole.world.city();
        for (int sensor : sensors) {
            String gateway = city.gatewayId(city.gateway(sensor));
            int slot =
                    table.add(Sensor.of(city.id(sensor), kind.name(), gateway, city.lat(sensor), city.lon(sensor)), 1);
            forecaster.add(slot);
            forecaster.uploadModel(slot, whole.modelOf(sensor));
            if (forecaster.lastReadMillis(slot) != Long.MIN_VALUE) {
                table.setReading(
                        slot, forecaster.lastValue(slot), 1 + sensor % 5_000, forecaster.lastReadMillis(slot), 0);
            }
        }
        table.publish();
        search = new ShardSearch(table, new ServiceOdds(table, forecaster, forecaster::lastValue));
        search.evidence().setMaxAgeSeconds(kind.maxAgeSecondsAt(121));
        planner = new Planner(kind, table, forecaster, search, new SplittableRandom(fromCell));
        planner.lead(whole.nowMillis());
    }

    /** Does what the shard's loop would: applies the answers that are due, and plans. Returns how many it applied. */
    int tend() {
        int applied = 0;
        for (; !probes.isEmpty() && probes.peek().sentMillis + RADIO_MILLIS <= whole.nowMillis(); applied++) {
            apply(probes.remove());
        }
        planner.plan(whole.nowMillis(), this);
        return applied;
    }

    private void apply(Probe probe) {
        int slot = probe.slot;
        double value = whole.valueOf(sensors[slot]);
        planner.onOutcome(slot, value, probe.sentMillis);
        table.setFlag(slot, SensorTable.CHARGED, false);
        table.setMisses(slot, Double.isNaN(value) ? table.misses(slot) + 1 : 0);
        if (!Double.isNaN(value)) {
            forecaster.learn(slot, value, probe.sentMillis);
            table.setReading(slot, value, table.seq(slot) + 1, probe.sentMillis, whole.tickAt(probe.sentMillis));
        }
    }

    @Override
    public @Nullable Reason refusal(int slot) {
        return available(slot) < 1 ? Reason.BUDGET : null;
    }

    @Override
    public boolean inFlight(int slot) {
        return table.has(slot, SensorTable.CHARGED);
    }

    @Override
    public double available(int slot) {
        return 3 - Math.max(0.0, table.fullAtMillis(slot) - whole.tickAt(whole.nowMillis())) / READ_GAP_MILLIS;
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
        long tick = whole.tickAt(whole.nowMillis());
        table.setFullAtMillis(slot, Math.max(tick, table.fullAtMillis(slot)) + READ_GAP_MILLIS);
        table.setFlag(slot, SensorTable.CHARGED, true);
        return probes.add(new Probe(slot, whole.nowMillis()));
    }
}
