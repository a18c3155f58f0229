package org.harbinger.index.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.harbinger.api.Area;
import org.harbinger.api.Gateway;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Sensor;
import org.harbinger.index.ArmedDocks;
import org.harbinger.index.Founding;
import org.harbinger.index.IndexNode;
import org.harbinger.index.NodeConfig;
import org.harbinger.index.TestCluster;
import org.harbinger.index.directory.BackedUp;
import org.harbinger.index.directory.Registry.Registered;
import org.harbinger.index.metadata.ApiKey;
import org.harbinger.runtime.Host;
import org.harbinger.runtime.Loop;
import org.harbinger.runtime.Role;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The operator tries a backup out on a spare server with the same credentials, while the real cluster serves. */
class SecondClusterTest {
    private final TestCluster cluster = new TestCluster(1, 3);
    private final ArmedDocks radio = new ArmedDocks(cluster.sim);
    private final ArmedDocks.Dock dock = radio.dock("d");
    private final Sensor plain = Sensor.of("d", TestCluster.KIND, "north", 51.5, -0.12);
    private final Query atLeastFive = Query.of(
                    TestCluster.KIND, new Area.Circle(51.5, -0.12, 1), Range.atLeast(5), Mode.RELIABLE)
            .withWaitMillis(0);
    private final Host spareHost = cluster.sim.addMachine("t0", Role.SERVER, 2).boot();
    private final IndexNode spare = IndexNode.start(spareHost, new NodeConfig("t0", "t0:1", "", "", Map.of()));

    @Test
    void shouldKeepToThirtyContactsAnHour() {
        serve(plain);
        restoreOnTheSpare(false);
        askFor(300);

        int before = dock.contactMillis.size();
        for (int round = 0; round < 150; round++) {
            cluster.demand(plain);
            verifyOnTheSpare();
            cluster.runSeconds(20);
        }

        assertThat(dock.contactMillis.size() - before)
                .as("contacts in under an hour")
                .isLessThanOrEqualTo(30);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldCountBudgetsAsSpentWhenTheOperatorResumesTheGatewayByHand(boolean addedBeforehand) {
        serve(plain);
        restoreOnTheSpare(addedBeforehand);
        askFor(1_200);
        cluster.demand(plain);
        cluster.running().forEach(server -> cluster.machine(server).crash());
        cluster.restartGateway("north");

        cluster.await(spare.admin().putGateways(List.of(new Gateway("north", "north:1", 1_000, false))));

        int before = dock.contactMillis.size();
        for (int second = 0; second < 1_000; second += 10) {
            verifyOnTheSpare();
            cluster.runSeconds(10);
            if (second == 200) {
                assertThat(dock.contactMillis).hasSize(before);
            }
        }
        assertThat(dock.contactMillis).hasSizeGreaterThan(before);
    }

    enum Way {
        IN_PLACE,
        TO_ANOTHER_CELL,
        BY_REMOVAL
    }

    @ParameterizedTest
    @CsvSource({"IN_PLACE, false", "TO_ANOTHER_CELL, false", "BY_REMOVAL, false", "IN_PLACE, true", "BY_REMOVAL, true"})
    void shouldCountABudgetAsSpentWhenTheSensorIsGivenToAnotherGateway(Way way, boolean aheadOfTime) {
        serve(plain);
        restoreOnTheSpare(false);
        if (aheadOfTime) {
            giveToSouth(way, true);
        }
        askFor(1_200);
        cluster.demand(plain);
        cluster.running().forEach(server -> cluster.machine(server).crash());
        cluster.gateway("south").crash();
        cluster.startGateway("south");
        int before = dock.contactMillis.size();

        if (aheadOfTime) {
            cluster.await(spare.admin().putGateways(List.of(new Gateway("south", "south:1", 1_000, false))));
        } else {
            giveToSouth(way, false);
        }
        for (int second = 0; second < 1_000 && dock.contactMillis.size() == before; second += 10) {
            verifyOnTheSpare();
            cluster.runSeconds(10);
            if (second <= 240) {
                assertThat(dock.contactMillis).hasSize(before);
            }
        }

        assertThat(dock.contactMillis).hasSizeGreaterThan(before);
    }

    @Test
    void shouldCountItAsSpentHoweverLongAgoTheSensorWasRemoved() {
        serve(plain);
        restoreOnTheSpare(false);
        cluster.await(spare.registry().delete("d"));
        cluster.running().forEach(server -> cluster.machine(server).crash());
        cluster.restartGateway("north");
        cluster.await(spare.admin().putGateways(List.of(new Gateway("north", "north:1", 1_000, false))));
        cluster.runSeconds(4_000);
        int before = dock.contactMillis.size();

        cluster.await(spare.registry().put(plain));

        assertThat(cluster.await(spare.registry().get("d")).readsLeft()).isZero();
        for (int second = 0; second <= 240; second += 10) {
            verifyOnTheSpare();
            cluster.runSeconds(10);
        }
        assertThat(dock.contactMillis).hasSize(before);
        cluster.runSeconds(300);
        verifyOnTheSpare();
        assertThat(dock.contactMillis).hasSizeGreaterThan(before);
    }

    private void giveToSouth(Way way, boolean paused) {
        cluster.await(spare.admin().putGateways(List.of(new Gateway("south", "south:1", 1_000, paused))));
        if (way == Way.BY_REMOVAL) {
            cluster.await(spare.registry().delete("d"));
        }
        double lat = way == Way.TO_ANOTHER_CELL ? 51.500005 : 51.5;
        cluster.await(spare.registry().put(Sensor.of("d", TestCluster.KIND, "south", lat, -0.12)));
    }

    private void serve(Sensor sensor) {
        cluster.radios = _ -> radio;
        cluster.gateway("north").crash();
        cluster.startGateway("north");
        cluster.await(cluster.registry().put(sensor));
        cluster.settle();
        askFor(60);
        cluster.demand(sensor);
        askFor(1_000);
    }

    /** The steps of {@code harbinger restore}. */
    private void restoreOnTheSpare(boolean gatewayAddedBeforehand) {
        Registered saved = cluster.listAll().getFirst();
        cluster.await(spare.createCluster(Founding.withDefaults("hash")));
        if (gatewayAddedBeforehand) {
            cluster.await(spare.admin().putGateways(List.of(new Gateway("north", "north:1", 1_000, true))));
            cluster.await(spare.admin().markRestore(true));
        } else {
            cluster.await(spare.admin().markRestore(true));
            cluster.await(spare.admin().putGateways(List.of(new Gateway("north", "north:1", 1_000, false))));
        }
        cluster.await(spare.admin().beginRestore(saved.reading().seq()));
        cluster.await(spare.admin()
                .restoreSensors(List.of(new BackedUp(saved.sensor(), saved.reading(), 0, false, saved.model()))));
        cluster.await(spare.admin().markRestore(false));
    }

    private void verifyOnTheSpare() {
        Loop loop = spareHost.queryLoops().getFirst();
        cluster.await(CompletableFuture.supplyAsync(
                        () -> spare.search(TestCluster.verifying(plain), ApiKey.ANONYMOUS, loop), loop)
                .thenCompose(Function.identity()));
    }

    private void askFor(int seconds) {
        for (int second = 0; second < seconds; second += 10) {
            cluster.search("s0", atLeastFive);
            cluster.runSeconds(10);
        }
    }
}
