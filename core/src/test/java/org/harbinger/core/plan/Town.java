package org.harbinger.core.plan;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.harbinger.api.Area;
import org.harbinger.api.Kind;
import org.harbinger.api.Mode;
import org.harbinger.api.Purpose;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Reason;
import org.harbinger.api.Sensor;
import org.harbinger.core.forecast.Forecaster;
import org.harbinger.core.ledger.Ledger;
import org.harbinger.core.ledger.Reads;
import org.harbinger.core.search.ForecastTime;
import org.harbinger.core.search.Scope;
import org.harbinger.core.search.ShardSearch;
import org.harbinger.core.search.Wants;
import org.harbinger.core.table.SensorTable;
import org.jspecify.annotations.Nullable;

/**
 * A line of parking bays 11 m apart, each changing about twice an hour, behind one shard with a leader and a follower.
 * The clock moves a second at a time, and a read is answered within its second.
 */
final class Town implements Reads {
    record Contact(long atMillis, int slot, Purpose purpose) {}

    /** The attributes of every tenth bay. */
    static final Map<String, String> CHARGER = Map.of("charger", "yes");

    private static final Kind KIND = Kind.PARKING_BAY;
    private static final double DEGREES_APART = 1e-4;

    final SensorTable table;
    final List<Contact> contacts = new ArrayList<>();
    Planner leader;
    Planner follower;
    IntPredicate silent = _ -> false;
    int changeSeconds;
    double gatewayLoad;
    String app = "";
    long nowMillis = 1_799_020_800_000L;

    private final SplittableRandom random = new SplittableRandom(1);
    private final Forecaster forecaster;
    private final ShardSearch search;
    private final boolean[] free;
    private final Scope scope = new Scope();
    private int answered;
    private long steppedBackMillis;

    Town(int bays) {
        this(bays, 1800, KIND.maxAgeSecondsAt(121));
    }

    /** Every bay is taken, as it has been all day, and stays so. */
    static Town still(int bays, int maxAgeSeconds) {
        return new Town(bays, Integer.MAX_VALUE, maxAgeSeconds);
    }

    private Town(int bays, int changeSeconds, int maxAgeSeconds) {
        this.changeSeconds = changeSeconds;
        boolean still = changeSeconds == Integer.MAX_VALUE;
        table = new SensorTable(bays);
        forecaster = new Forecaster(KIND, table);
        free = new boolean[bays];
        for (int bay = 0; bay < bays; bay++) {
            forecaster.add(table.add(
                    Sensor.of("bay" + bay, KIND.name(), "g", bay * DEGREES_APART, 0)
                            .withAttributes(bay % 10 == 0 ? CHARGER : Map.of()),
                    1));
            free[bay] = random.nextBoolean() && !still;
        }
        table.publish();
        for (int bay = 0; bay < bays; bay++) {
            for (int hours = still ? 12 : 0; hours >= 0; hours--) {
                learn(bay, nowMillis - hours * 3_600_000L);
            }
        }
        search = new ShardSearch(table, forecaster);
        search.evidence().setMaxAgeSeconds(maxAgeSeconds);
        leader = newPlanner();
        follower = newPlanner();
        leader.lead(nowMillis);
    }

    Planner newPlanner() {
        return new Planner(KIND, table, forecaster, search, random.split());
    }

    /** The free bays within 200 m of one. */
    static Query near(int bay, Mode mode) {
        Area area = new Area.Circle(bay * DEGREES_APART, 0, 200);
        Query query = Query.of(KIND.name(), area, Range.atLeast(1), mode);
        return mode == Mode.TOP ? query.withLimit(5) : query.withWaitMillis(0);
    }

    /** Asks the follower, and returns why each read that it wanted was refused. */
    List<Reason> ask(Query query) {
        search.scope(query, ForecastTime.of(query, nowMillis), null, scope);
        Wants wants = new Wants();
        follower.choose(query, scope, nowMillis, query.waitMillis(), wants);
        List<Reason> refusals = new ArrayList<>();
        for (int i = 0; i < wants.size(); i++) {
            Reason refusal = leader.request(wants.slot(i), wants.value(i), wants.purpose(i), nowMillis, this);
            if (refusal != null) {
                refusals.add(refusal);
            }
        }
        answerReads();
        search.scope(query, ForecastTime.of(query, nowMillis), null, scope);
        follower.noteQuery(query, app, scope, 1, nowMillis);
        return refusals;
    }

    /** The share of the bays in the last answer's scope whose likelier state is not their true one. */
    double wrongShare() {
        return (double) IntStream.range(0, scope.size())
                        .filter(i -> scope.probabilities()[i] > 0.5f != free[scope.slots()[i]])
                        .count()
                / scope.size();
    }

    /** Gives the forecaster a history: every bay is read each 121 s, unknown to the planners. */
    void poll(int seconds) {
        for (int second = 0; second < seconds; second++) {
            tick();
            for (int bay = second % 121; bay < free.length; bay += 121) {
                learn(bay, nowMillis);
            }
        }
    }

    private void tick() {
        nowMillis += 1000;
        for (int bay = 0; bay < free.length; bay++) {
            free[bay] ^= random.nextInt(changeSeconds) == 0;
        }
    }

    long ageSeconds(int bay) {
        return (nowMillis - table.takenAtMillis(bay)) / 1000;
    }

    void stepClockBack(int seconds) {
        nowMillis -= seconds * 1000L;
        steppedBackMillis += seconds * 1000L;
    }

    /** The ledgers' clock, which never steps. */
    private long tickMillis() {
        return nowMillis + steppedBackMillis;
    }

    /** Changes one bay in every {@code step}, all at once. As many fill as are freed, so neighbours tell nothing. */
    void flipEvery(int step) {
        for (int bay = 0; bay < free.length; bay += step) {
            free[bay] ^= true;
        }
    }

    /** Frees or fills one bay in every {@code step}, all at once. */
    void setEvery(int step, boolean isFree) {
        for (int bay = 0; bay < free.length; bay += step) {
            free[bay] = isFree;
        }
    }

    void freeOnly(IntPredicate isFree) {
        for (int bay = 0; bay < free.length; bay++) {
            free[bay] = isFree.test(bay);
        }
    }

    float exposure(int bay) {
        return forecaster.exposure(bay);
    }

    float chanceFree(int bay) {
        return search.probability(bay, Range.atLeast(1), nowMillis);
    }

    /** Frees the even bays among the first so many. */
    void freeEveryOther(int bays) {
        for (int bay = 0; bay < bays; bay += 2) {
            free[bay] = true;
        }
    }

    /** Returns the contacts made meanwhile. */
    List<Contact> pass(int seconds, Query... eachSecond) {
        int before = contacts.size();
        for (int second = 0; second < seconds; second++) {
            tick();
            for (Query query : eachSecond) {
                ask(query);
            }
            leader.mergeDemand(follower.drainDemand());
            leader.plan(nowMillis, this);
            follower.takeSoftState(leader.softState(), nowMillis);
            answerReads();
        }
        return List.copyOf(contacts.subList(before, contacts.size()));
    }

    private void answerReads() {
        for (; answered < contacts.size(); answered++) {
            int slot = contacts.get(answered).slot;

            double value = silent.test(slot) ? Double.NaN : free[slot] ? 1 : 0;
            leader.onOutcome(slot, value, nowMillis);
            follower.onOutcome(slot, value, nowMillis);
            table.setFlag(slot, SensorTable.CHARGED, false);
            table.setFullAtMillis(slot, Ledger.afterContact(table.fullAtMillis(slot), tickMillis(), 30));
            table.setMisses(slot, Double.isNaN(value) ? table.misses(slot) + 1 : 0);
            if (!Double.isNaN(value)) {
                learn(slot, nowMillis);
            }
        }
    }

    private void learn(int slot, long atMillis) {
        forecaster.learn(slot, free[slot] ? 1 : 0, atMillis);
        table.setReading(slot, free[slot] ? 1 : 0, table.seq(slot) + 1, atMillis, atMillis + steppedBackMillis);
    }

    @Override
    public @Nullable Reason refusal(int slot) {
        return Ledger.allows(table.fullAtMillis(slot), tickMillis()) ? null : Reason.BUDGET;
    }

    @Override
    public boolean inFlight(int slot) {
        return table.has(slot, SensorTable.CHARGED);
    }

    @Override
    public double available(int slot) {
        return Ledger.available(table.fullAtMillis(slot), tickMillis(), 30);
    }

    @Override
    public double gatewayLoad(int slot) {
        return gatewayLoad;
    }

    @Override
    public String askingApp() {
        return app;
    }

    @Override
    public boolean read(int slot, Purpose purpose) {
        table.setFlag(slot, SensorTable.CHARGED, true);
        return contacts.add(new Contact(nowMillis, slot, purpose));
    }
}
