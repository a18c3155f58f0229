import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import org.harbinger.api.*;
import org.harbinger.core.forecast.Forecaster;
import org.harbinger.core.ledger.Ledger;
import org.harbinger.core.ledger.Reads;
import org.harbinger.core.plan.Planner;
import org.harbinger.core.search.*;
import org.harbinger.core.table.SensorTable;
import org.harbinger.lab.harness.*;

/** The product's planner and forecasts for one shard, with no log, gateway or checker around them. */
final class OneShard implements Policy, Reads {
    private static final int PLAN_MILLIS = 200;
    /** A server's reads wait for the leader's beat, and its gateway. */
    private static final int WAVE_MILLIS = 40;

    /** For each minute since the warm-up, the reads by purpose. */
    final int[][] reads;

    final Planner planner;

    private final Surroundings world;
    private final SensorTable table;
    private final Forecaster forecaster;
    private final ShardSearch search;
    private final Scope scope = new Scope();
    private final Wants wants = new Wants();
    private final long[] sentMillis;
    private final Map<Integer, List<Runnable>> waiting = new HashMap<>();

    OneShard(Surroundings world, byte[] kindModel, Function<Sensor, byte[]> models, int minutes) {
        this.world = world;
        reads = new int[minutes + 1][Purpose.values().length];
        table = new SensorTable(world.sensors().size());
        forecaster = new Forecaster(world.kind(), table);
        forecaster.uploadKindModel(kindModel);
        for (Sensor sensor : world.sensors()) {
            int slot = table.add(sensor, 1);
            forecaster.add(slot);
            byte[] model = models.apply(sensor);
            if (model.length > 0) {
                forecaster.uploadModel(slot, model);
            }
        }
        table.publish();
        sentMillis = new long[table.slots()];
        search = new ShardSearch(table, forecaster);
        search.evidence().setMaxAgeSeconds(world.kind().maxAgeSecondsAt(Kind.FASTEST_POLL_SECONDS));
        planner = new Planner(world.kind(), table, forecaster, search, new SplittableRandom(Long.getLong("luck", 1)));
        planner.lead(world.nowMillis());
        world.every(PLAN_MILLIS, () -> {
            if (!world.isDown()) {
                planner.plan(world.nowMillis(), this);
            }
        });
        world.every(5000, planner::softState);
    }

    @Override
    public void ask(Query query, PolicyAnswer reply) {
        look(query, reply, world.nowMillis() + query.waitMillis());
    }

    private void look(Query query, PolicyAnswer reply, long deadlineMillis) {
        long now = world.nowMillis();
        LeaderTimestamp timestamp = new LeaderTimestamp(now, 1, 0);
        search.scope(query, ForecastTime.of(query, now), timestamp, scope);
        wants.clear();
        if (deadlineMillis - now >= WAVE_MILLIS) {
            planner.choose(query, scope, now, deadlineMillis - now, wants);
        }
        int[] awaited = {0};
        Runnable again = () -> {
            if (--awaited[0] == 0) {
                world.after(WAVE_MILLIS, () -> look(query, reply, deadlineMillis));
            }
        };
        for (int i = 0; i < wants.size(); i++) {
            if (planner.request(wants.slot(i), wants.value(i), wants.purpose(i), now, this) == null) {
                awaited[0]++;
                waiting.computeIfAbsent(wants.slot(i), _ -> new ArrayList<>()).add(again);
            }
        }
        if (awaited[0] > 0) {
            world.after(deadlineMillis - now, () -> {
                if (awaited[0] > 0) {
                    awaited[0] = 0;
                    look(query, reply, deadlineMillis);
                }
            });
            return;
        }
        planner.noteQuery(query, "", scope, 1, now);
        if (reply.isScored()) {
            Rows rows = search.label(query, scope, timestamp);
            int size = query.mode() == Mode.TOP ? Math.min(query.limit(), rows.size()) : rows.size();
            for (int row = 0; row < size; row++) {
                reply.add(table.slotOf(rows.id(row)), rows.label(row), rows.probability(row));
            }
        }
        reply.send();
    }

    @Override
    public void onOutcome(int slot, double value) {
        long millis = sentMillis[slot];
        planner.onOutcome(slot, value, millis);
        table.setFlag(slot, SensorTable.CHARGED, false);
        table.setMisses(slot, Double.isNaN(value) ? table.misses(slot) + 1 : 0);
        if (!Double.isNaN(value)) {
            forecaster.learn(slot, value, millis, world.nowMillis());
            table.setReading(slot, value, table.seq(slot) + 1, millis, millis);
        }
        waiting.getOrDefault(slot, List.of()).forEach(Runnable::run);
        waiting.remove(slot);
    }

    @Override
    public Reason refusal(int slot) {
        return Ledger.allows(table.fullAtMillis(slot), world.nowMillis()) ? null : Reason.BUDGET;
    }

    @Override
    public boolean inFlight(int slot) {
        return table.has(slot, SensorTable.CHARGED);
    }

    @Override
    public double available(int slot) {
        return Ledger.available(table.fullAtMillis(slot), world.nowMillis(), table.readsPerHour(slot));
    }

    @Override
    public double gatewayLoad(int slot) {
        return 0;
    }

    @Override
    public String askingApp() {
        return "";
    }

    @Override
    public boolean read(int slot, Purpose purpose) {
        long now = world.nowMillis();
        table.setFlag(slot, SensorTable.CHARGED, true);
        table.setFullAtMillis(slot, Ledger.afterContact(table.fullAtMillis(slot), now, table.readsPerHour(slot)));
        sentMillis[slot] = now;
        long sinceMillis = world.timeline().scenarioMillis(now);
        if (sinceMillis >= 0) {
            reads[(int) (sinceMillis / 60_000)][purpose.ordinal()]++;
        }
        world.read(slot);
        return true;
    }
}
