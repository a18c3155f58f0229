package org.harbinger.lab.harness;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.harbinger.api.Kind;
import org.harbinger.api.Purpose;
import org.harbinger.api.Query;
import org.harbinger.api.Reason;
import org.harbinger.api.Rows;
import org.harbinger.core.forecast.Forecaster;
import org.harbinger.core.ledger.GatewayMeter;
import org.harbinger.core.ledger.Ledger;
import org.harbinger.core.ledger.Reads;
import org.harbinger.core.plan.Planner;
import org.harbinger.core.search.Scope;
import org.harbinger.core.search.ShardSearch;
import org.harbinger.core.search.Vouch;
import org.harbinger.core.search.Wants;
import org.harbinger.core.table.SensorTable;
import org.harbinger.lab.load.CityModels;
import org.jspecify.annotations.Nullable;

/**
 * The product's table, forecaster, search, planner, ledger and gateway meter, wired as one shard with no followers and
 * an instant log. A sensor's slot is its index. Kinds run apart, so each has whole gateways to itself.
 */
public final class ProductPolicy implements Policy, Reads {
    private static final long PLAN_MILLIS = 200;
    private static final long WAVE_MILLIS = 350;

    private record Probe(long sentMillis, List<Wave> waiters) {}

    private final World world;
    private final SensorTable table;
    private final Forecaster forecaster;
    private final ShardSearch search;
    private final Planner planner;
    private final List<GatewayMeter> meters = new ArrayList<>();
    private final Int2ObjectMap<Probe> probes = new Int2ObjectOpenHashMap<>();
    private final Scope scope = new Scope();
    private final Wants wants = new Wants();
    private long lastSeq;

    /** Makes policies that start with the models that an operator would upload. */
    public static Policy.Factory factory(Harness harness, CityModels models) {
        return world -> new ProductPolicy(world, harness, models);
    }

    private ProductPolicy(World world, Harness harness, CityModels models) {
        this.world = world;
        table = new SensorTable(world.sensors().size());
        forecaster = new Forecaster(world.kind(), table);
        forecaster.uploadKindModel(
                models.kindModel(harness.scenario().kinds().indexOf(world.kind().name())));
        world.sensors().forEach(sensor -> {
            int slot = table.add(sensor, 1);
            forecaster.add(slot);
            forecaster.uploadModel(
                    slot,
                    models.fit(harness.field().city().sensorOf(sensor.id())).bytes());
        });
        table.publish();
        double capacity = harness.scenario().radio().gatewayReadsPerSecond();
        world.gateways().forEach(_ -> meters.add(new GatewayMeter(capacity, world.nowMillis())));
        search = new ShardSearch(table, forecaster);
        search.evidence().setMaxAgeSeconds(world.kind().maxAgeSecondsAt(Kind.FASTEST_POLL_SECONDS));
        planner = new Planner(world.kind(), table, forecaster, search, world.random());
        planner.lead(world.nowMillis());
        world.every(PLAN_MILLIS, () -> planner.plan(world.nowMillis(), this));
    }

    @Override
    public void ask(Query query, Reply reply) {
        new Wave(query, reply, world.nowMillis() + query.waitMillis()).start();
    }

    @Override
    public void onOutcome(int slot, double value) {
        long nowMillis = world.nowMillis();
        Probe probe = Objects.requireNonNull(probes.remove(slot));
        table.setFullAtMillis(slot, Ledger.afterContact(table.fullAtMillis(slot), nowMillis, table.readsPerHour(slot)));
        planner.onOutcome(slot, value, probe.sentMillis);
        if (Double.isNaN(value)) {
            table.setMisses(slot, table.misses(slot) + 1);
        } else {
            table.setMisses(slot, 0);
            table.setReading(slot, value, ++lastSeq, probe.sentMillis, probe.sentMillis);
            forecaster.learn(slot, value, probe.sentMillis);
        }
        probe.waiters.forEach(Wave::heard);
    }

    @Override
    public @Nullable Reason refusal(int slot) {
        if (!Ledger.allows(table.fullAtMillis(slot), world.nowMillis())) {
            return Reason.BUDGET;
        }
        return meter(slot).hasRoom(world.nowMillis()) ? null : Reason.GATEWAY_BUSY;
    }

    @Override
    public boolean inFlight(int slot) {
        return probes.containsKey(slot);
    }

    @Override
    public double available(int slot) {
        return Ledger.available(table.fullAtMillis(slot), world.nowMillis(), table.readsPerHour(slot));
    }

    @Override
    public double gatewayLoad(int slot) {
        return meter(slot).load(world.nowMillis());
    }

    @Override
    public boolean read(int slot, Purpose purpose) {
        if (inFlight(slot) || refusal(slot) != null) {
            return false;
        }
        meter(slot).take(world.nowMillis());
        probes.put(slot, new Probe(world.nowMillis(), new ArrayList<>()));
        world.read(slot, purpose);
        return true;
    }

    private GatewayMeter meter(int slot) {
        return meters.get(table.gateway(slot));
    }

    /** One round of a query: search, then answer or wait for some reads and start the next round. */
    private final class Wave {
        private final Query query;
        private final Reply reply;
        private final long deadlineMillis;
        private int awaited;
        private boolean over;

        Wave(Query query, Reply reply, long deadlineMillis) {
            this.query = query;
            this.reply = reply;
            this.deadlineMillis = deadlineMillis;
        }

        void start() {
            long nowMillis = world.nowMillis();
            search.scope(query, nowMillis, scope);
            wants.clear();
            planner.choose(query, scope, nowMillis, deadlineMillis - nowMillis, wants);
            boolean busy = false;
            for (int i = 0; i < wants.size(); i++) {
                Reason refusal =
                        planner.request(wants.slot(i), wants.value(i), wants.purpose(i), nowMillis, ProductPolicy.this);
                if (refusal == null) {
                    Objects.requireNonNull(probes.get(wants.slot(i))).waiters.add(this);
                    awaited++;
                }
                busy |= refusal == Reason.GATEWAY_BUSY;
            }
            if (awaited > 0 || busy) {
                world.after(Math.min(busy ? 100 : WAVE_MILLIS, deadlineMillis - nowMillis), this::end);
            } else {
                answer(nowMillis);
            }
        }

        void heard() {
            if (--awaited == 0) {
                end();
            }
        }

        private void end() {
            if (!over) {
                over = true;
                new Wave(query, reply, deadlineMillis).start();
            }
        }

        private void answer(long nowMillis) {
            planner.noteQuery(query, askingApp(), scope, 1, nowMillis);
            if (reply.isScored()) {
                Rows rows = search.label(query, scope, new Vouch(nowMillis, 1, 0));
                for (int row = 0; row < rows.size(); row++) {
                    reply.add(table.slotOf(rows.id(row)), rows.label(row), rows.probability(row));
                }
            }
            reply.send();
        }
    }
}
