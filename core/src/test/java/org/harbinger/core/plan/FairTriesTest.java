package org.harbinger.core.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.harbinger.api.Area;
import org.harbinger.api.Kind;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Sensor;
import org.harbinger.core.forecast.Forecaster;
import org.harbinger.core.search.ForecastTime;
import org.harbinger.core.search.Scope;
import org.harbinger.core.search.ShardSearch;
import org.harbinger.core.search.Wants;
import org.harbinger.core.table.SensorTable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What happens to other sensors must not keep a strict search from trying one. */
@Tag("fast")
class FairTriesTest {
    private static final Query STRICT = Query.of("parking-bay", Area.EVERYWHERE, Range.atLeast(1), Mode.RELIABLE)
            .withThresholds(1, 0);

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aSilentSensorsPauseEndsDespiteRebuildsIfItIsInherited(boolean inherited) {
        Town town = Town.still(1, 1800);
        town.table.setMisses(0, 5);
        for (int rebuild = 0; rebuild < 60; rebuild++) {
            Planner leader = town.newPlanner();
            if (inherited) {
                leader.inheritPauses(town.leader, town.nowMillis);
            }
            leader.lead(town.nowMillis);
            town.leader = leader;
            town.pass(10);
            town.ask(STRICT);
        }

        assertThat(town.table.misses(0) == 0).isEqualTo(inherited);
    }

    @Test
    void gatewaysShareAFullListOfWantedReads() {
        SensorTable table = new SensorTable(1000);
        Forecaster forecaster = new Forecaster(Kind.PARKING_BAY, table);
        for (int bay = 0; bay < 1000; bay++) {
            String gateway = bay % 50 == 0 ? "idle" : "slow";
            forecaster.add(table.add(Sensor.of("bay" + bay, "parking-bay", gateway, bay * 1e-4, 0), 1));
        }
        table.publish();
        ShardSearch search = new ShardSearch(table, forecaster);
        long nowMillis = 1_800_000_000_000L;
        Scope scope = new Scope();
        search.scope(STRICT, ForecastTime.now(nowMillis), null, scope);
        Wants wants = new Wants();

        new Planner(Kind.PARKING_BAY, table, forecaster, search, new SplittableRandom(1))
                .choose(STRICT, scope, nowMillis, 1000, wants);

        assertThat(IntStream.range(0, wants.size()).map(wants::slot))
                .hasSize(Wants.MOST)
                .doesNotHaveDuplicates()
                .filteredOn(slot -> table.gatewayId(slot).equals("idle"))
                .hasSize(20);
    }
}
