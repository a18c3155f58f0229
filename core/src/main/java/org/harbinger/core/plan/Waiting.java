package org.harbinger.core.plan;

import org.harbinger.api.Mode;
import org.harbinger.api.Purpose;
import org.harbinger.api.Query;
import org.harbinger.core.search.Scope;
import org.harbinger.core.search.Wants;
import org.harbinger.core.table.SensorTable;

/** Picks the sensors that a query should wait for. Any thread. */
final class Waiting {
    /**
     * A query waits only for a read that earns this part of its price from the query itself. The sensors of a large
     * listing never do, and are read ahead instead: at about the same moments, with nobody kept waiting.
     */
    private static final float OWN_PART = 0.05f;
    /** With more time than this there will be another wave of reads, and sensors that may not matter wait for it. */
    private static final long LAST_WAVE_MILLIS = 550;

    private static final float LIKELY_TO_MATTER = 0.7f;
    private static final float MAY_MATTER = 0.15f;

    private final SensorTable table;
    private final Valuation valuation;
    private final Places places;
    private final Prices prices;

    Waiting(SensorTable table, Valuation valuation, Places places, Prices prices) {
        this.table = table;
        this.valuation = valuation;
        this.places = places;
        this.prices = prices;
    }

    /** Whether such a query would wait for a sensor that it was quite unsure of. */
    static boolean isWorthwhile(Query query, Scope scope, Standing standing, Prices prices) {
        return Stakes.whole(query, scope) * prices.boost(standing) * 0.2f >= OWN_PART * prices.price();
    }

    void choose(Query query, Scope scope, long nowMillis, long leftMillis, Wants out) {
        Standing standing = places.standing(query.area(), nowMillis);
        if (!isWorthwhile(query, scope, standing, prices)) {
            return;
        }
        float weight = prices.boost(standing);
        float price = prices.price();
        float mattersAt = leftMillis > LAST_WAVE_MILLIS ? LIKELY_TO_MATTER * Stakes.whole(query, scope) : 0;
        Stakes stakes = new Stakes(query, scope, table);
        for (int i = 0; i < scope.size(); i++) {
            float stake = stakes.next();
            if (stake < mattersAt && out.size() > 0) {
                return;
            }
            float p = valuation.realChance(scope.slots()[i], scope.probabilities()[i], nowMillis);
            float atStake = weight * stake * Stakes.risk(p) * prices.cost(p > 0.5f, query.mode() == Mode.TOP ? 1 : 0);
            if (atStake >= OWN_PART * price) {
                float value = valuation.whileWaiting(scope.slots()[i], atStake, nowMillis);
                if (value >= price) {
                    out.add(scope.slots()[i], value, Purpose.QUERY);
                }
            }
        }
    }

    /** For a query that takes only verified matches: every sensor that may well be in its answer. */
    void verify(Query query, Scope scope, long nowMillis, Wants out) {
        float whole = Stakes.whole(query, scope);
        Stakes stakes = new Stakes(query, scope, table);
        for (int i = 0; i < scope.size() && out.size() < Wants.MOST; i++) {
            float matters = stakes.next() / whole;
            float p = Stakes.known(scope.probabilities()[i]);
            boolean inAnswer = query.mode() == Mode.TOP ? matters * p >= MAY_MATTER : p >= query.rejectBelow();
            // Staking a whole query on it leaves out only a sensor that is resting or silent.
            float value = inAnswer ? valuation.whileWaiting(scope.slots()[i], 1, nowMillis) : 0;
            if (value >= MAY_MATTER) {
                out.add(scope.slots()[i], value, Purpose.VERIFY);
            }
        }
    }
}
