package org.harbinger.index.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.harbinger.api.ClusterGeneration;
import org.harbinger.api.Gateway;
import org.harbinger.api.GenerationFence;
import org.harbinger.api.Refusal;
import org.harbinger.api.Sensor;
import org.harbinger.index.Founding;
import org.harbinger.index.IndexNode;
import org.harbinger.index.NodeConfig;
import org.harbinger.index.TestCluster;
import org.harbinger.index.TestCluster.Transmission;
import org.harbinger.index.directory.BackedUp;
import org.harbinger.index.metadata.ApiKey;
import org.harbinger.knownbugs.KnownBug;
import org.harbinger.runtime.Host;
import org.harbinger.runtime.Loop;
import org.harbinger.runtime.Role;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A lost cluster starts again after its backup was restored. Both have the same credentials here, so no certificate keeps them apart. */
class ReturningClusterTest {
    private static final Sensor DOCK = Sensor.of("d", TestCluster.KIND, "north", 51.5, -0.12);
    private static final Gateway NORTH = new Gateway("north", "north:1", 1_000, false);
    private static final Gateway SOUTH = new Gateway("south", "south:1", 1_000, false);
    private static final long HOUR_NANOS = 3_600_000_000_000L;
    private static final String NOBODY_TELLS_IT = "neither cluster hears of the other: journal/replacing-a-cluster.md";

    private final TestCluster old = new TestCluster(3, 1);
    private final Host host = old.sim.addMachine("t0", Role.SERVER, 2).boot();
    private final IndexNode next = IndexNode.start(host, new NodeConfig("t0", "t0:1", "", "", Map.of()));
    private List<BackedUp> backup = List.of();
    private ClusterGeneration stated = new ClusterGeneration(0, 0);

    @BeforeEach
    void loseTheOldCluster() {
        old.await(old.registry().put(DOCK));
        old.runSeconds(300);
        old.demand(DOCK);
        assertThat(contacts()).isNotEmpty();
        backup = old.listAll().stream().map(BackedUp::of).toList();
        stated = old.node().topology().statedGeneration();
        old.machine("s0").crash();
        old.await(next.createCluster(Founding.withDefaults("new hash")));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldKeepTheBudgetWhicheverClusterReachesTheGatewayFirst(boolean oldIsFirst) {
        old.restartGateway("north");
        assertThat(takeOver(stated)).isEmpty();
        int before = contacts().size();
        if (!oldIsFirst) {
            old.runSeconds(300);
            demandOfNext();
            assertThat(contacts()).hasSizeGreaterThan(before);
        }

        old.start("s0");
        old.runSeconds(10);
        for (int second = 0; second < 3_600; second += 60) {
            old.demand(DOCK);
            demandOfNext();
            old.runSeconds(60);
        }

        assertThat(contactsInTheWorstHour()).isBetween(20L, 30L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldResumeOnlyTheGatewaysThatHaveLeftTheOldCluster(boolean addedByHand) {
        if (addedByHand) {
            old.await(next.admin().putGateways(List.of(NORTH)));
        }

        assertThat(takeOver(stated)).containsExactly("north");

        assertThat(next.topology().gateways())
                .filteredOn(Gateway::paused)
                .extracting(Gateway::id)
                .containsExactly("north");
        assertThat(old.await(next.admin().status()).problems())
                .anyMatch(problem -> problem.what().endsWith("paused, so no sensor is read there: north."));
        Refusal refusal = old.refusal(next.admin().putGateways(List.of(NORTH)));
        assertThat(refusal.code()).isEqualTo(Refusal.Code.CONFLICT);
        assertThat(refusal).hasMessageEndingWith("No answer came from: north");
        assertThat(old.refusal(next.admin().putGateways(List.of(new Gateway("north", SOUTH.address(), 1_000, false)))))
                .as("another gateway's answer")
                .hasMessageEndingWith("No answer came from: north");
    }

    @Test
    void shouldSpendNothingThatTheOldClusterSpentBeforeTheGatewayMoved() {
        takeOver(stated);
        old.start("s0");
        old.runSeconds(600);
        for (int second = 0; second < 1_800; second += 60) {
            old.demand(DOCK);
            old.runSeconds(60);
        }

        old.restartGateway("north");
        old.machine("s0").crash();
        old.await(next.admin().putGateways(List.of(NORTH)));
        int before = contacts().size();
        for (int second = 0; second < 1_800; second += 20) {
            demandOfNext();
            old.runSeconds(20);
            if (second <= 220) {
                assertThat(contacts()).hasSize(before);
            }
        }

        // The manual allows reads at 260 s and 910 s, and then one every 130 s.
        assertThat(contacts()).hasSizeGreaterThanOrEqualTo(before + 8);
        assertThat(contactsInTheWorstHour()).isLessThanOrEqualTo(30);
    }

    @Test
    @KnownBug(
            value = "every budget counts as spent: journal/bugs/readded-gateway-spends-all-budgets.md",
            failsWith = "no read came")
    void shouldGoOnReadingOtherSensorsWhenADeletedGatewayIsAddedAgain() {
        takeOver(stated);
        old.await(next.registry().put(Sensor.of(DOCK.id(), DOCK.kind(), "south", DOCK.lat(), DOCK.lon())));
        old.await(next.admin().deleteGateway("north"));
        old.runSeconds(1_000);
        assertThat(old.refusal(next.admin().putGateways(List.of(NORTH))))
                .hasMessageEndingWith("No answer came from: north");

        old.restartGateway("north");
        old.await(next.admin().putGateways(List.of(NORTH)));
        int before = contacts().size();
        demandFor(20, this::demandOfNext);

        assertThat(contacts()).as("no read came").hasSizeGreaterThan(before);
    }

    @Test
    void shouldNotReadThroughAGatewayThatGetsItsFirstAddressUntilThatHasLeftTheOldCluster() {
        old.await(next.admin().putGateways(List.of(Gateway.pushOnly("north"))));
        old.await(next.registry().put(DOCK));
        old.await(next.admin().putGateways(List.of(NORTH)));
        int before = contacts().size();

        demandFor(300, this::demandOfNext);
        assertThat(contacts()).hasSize(before);

        old.restartGateway("north");
        demandFor(300, this::demandOfNext);
        assertThat(contacts()).hasSizeGreaterThan(before);
    }

    /** The dock is parked and paused elsewhere, so that its gateway can be deleted. Its ledger refills there. */
    @Test
    void shouldKeepTheBudgetOfASensorThatReturnsToAGatewayThatWasDeleted() {
        takeOver(stated);
        old.await(next.registry()
                .put(new Sensor(DOCK.id(), DOCK.kind(), "south", DOCK.lat(), DOCK.lon(), "", 0, 30, true)));
        old.await(next.admin().deleteGateway("north"));
        old.start("s0");
        old.runSeconds(900);
        demandFor(3_400, () -> old.demand(DOCK));

        old.restartGateway("north");
        old.machine("s0").crash();
        old.await(next.admin().putGateways(List.of(NORTH)));
        old.await(next.registry().put(DOCK));
        int before = contacts().size();
        demandFor(600, this::demandOfNext);

        assertThat(contacts()).hasSizeGreaterThan(before);
        assertThat(contactsInTheWorstHour()).isLessThanOrEqualTo(30);
    }

    @Test
    void shouldCountASensorAsSpentIfItIsAddedAgainWithThatGateway() {
        takeOver(stated);
        old.await(next.registry().delete(DOCK.id()));
        old.await(next.admin().deleteGateway("north"));
        old.start("s0");
        old.runSeconds(600);
        demandFor(3_600, () -> old.demand(DOCK));

        old.restartGateway("north");
        old.machine("s0").crash();
        old.await(next.admin().putGateways(List.of(NORTH)));
        old.await(next.registry().put(DOCK));
        int before = contacts().size();
        demandFor(220, this::demandOfNext);

        assertThat(contacts()).hasSize(before);
    }

    enum Way {
        WRITTEN,
        REMOVED_FIRST,
        IMPORTED_BEFORE_THE_RESTORE
    }

    /** The old gateway is then resumed or deleted, just after the old cluster has emptied the sensor's bucket. */
    @ParameterizedTest
    @CsvSource({"WRITTEN, false", "WRITTEN, true", "REMOVED_FIRST, true", "IMPORTED_BEFORE_THE_RESTORE, false"})
    void shouldKeepTheBudgetOfASensorThatGoesToAnotherGateway(Way way, boolean deleted) {
        Sensor moved = Sensor.of(DOCK.id(), DOCK.kind(), "south", DOCK.lat(), DOCK.lon());
        if (way == Way.IMPORTED_BEFORE_THE_RESTORE) {
            old.await(next.admin().putGateways(List.of(SOUTH)));
            old.await(next.registry().put(moved));
        }
        takeOver(stated);
        if (way == Way.REMOVED_FIRST) {
            old.await(next.registry().delete(DOCK.id()));
        }
        old.await(next.registry().put(moved));
        assertThat(old.await(next.admin().status()).problems())
                .anyMatch(problem -> problem.what().endsWith("may still read them there: north."));
        old.start("s0");
        old.runSeconds(10);

        demandFor(3_600, () -> {
            old.demand(DOCK);
            demandOfNext();
        });
        old.machine("s0").crash();
        old.restartGateway("north");
        if (deleted) {
            old.await(next.admin().deleteGateway("north"));
        } else {
            old.await(next.admin().putGateways(List.of(NORTH)));
        }
        int before = contacts().size();
        demandFor(1_200, this::demandOfNext);

        assertThat(contacts()).hasSizeGreaterThan(before);
        assertThat(contactsInTheWorstHour()).isLessThanOrEqualTo(30);
    }

    @Test
    @KnownBug(value = NOBODY_TELLS_IT, failsWith = "the old cluster saved it")
    void shouldTakeNoWriteInTheOldCluster() {
        old.restartGateway("north");
        takeOver(stated);
        old.start("s0");
        old.runSeconds(10);

        boolean saved =
                old.await(old.registry().put(TestCluster.named(DOCK, "late")).handle((_, failure) -> failure == null));

        assertThat(saved).as("the old cluster saved it").isFalse();
    }

    @Test
    @KnownBug(value = NOBODY_TELLS_IT, failsWith = "3[1-3]L to be less than or equal to: 30L")
    void shouldKeepTheBudgetIfAGatewayPassesToAClusterThatRestoredNothing() {
        old.await(next.admin().putGateways(List.of(NORTH)));
        old.await(next.registry().put(DOCK));
        old.start("s0");
        old.runSeconds(900);
        demandFor(3_400, () -> old.demand(DOCK));

        old.machine("s0").crash();
        old.restartGateway("north");
        demandFor(200, this::demandOfNext);

        assertThat(contactsInTheWorstHour()).isLessThanOrEqualTo(30);
    }

    @Test
    void shouldReadASensorThatOnlyAnOlderBackupHasBehindASilentGateway() {
        List<BackedUp> older = backup;
        Sensor moved = Sensor.of(DOCK.id(), DOCK.kind(), "south", DOCK.lat(), DOCK.lon());
        backup = List.of(new BackedUp(moved, null, 0, false, ByteString.EMPTY));
        takeOver(stated);
        backup = older;
        takeOver(stated);
        int before = contacts().size();

        demandFor(600, this::demandOfNext);

        assertThat(contacts()).hasSizeGreaterThan(before);
    }

    /** A rescue's file has the pause, and the regular backup that completes it is from before. The gateway may have been here already. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldResumeNoGatewayThatWasPausedInAnyBackup(boolean heldAlready) {
        Gateway paused = new Gateway(SOUTH.id(), SOUTH.address(), SOUTH.readsPerSecond(), true);
        old.await(next.admin().markRestore(true));
        old.await(next.admin().restoreGateways(List.of(heldAlready ? SOUTH : paused), false));
        old.await(next.admin().beginTakeOver(0, 1, stated));
        old.await(next.admin().restoreGateways(List.of(paused), true));

        takeOver(stated);

        assertThat(next.topology().gateway("south")).isEqualTo(paused);
    }

    private void demandFor(int seconds, Runnable demand) {
        for (int second = 0; second < seconds; second += 20) {
            demand.run();
            old.runSeconds(20);
        }
    }

    /** The old cluster may have been recovered under a clock that was years ahead. */
    @ParameterizedTest
    @ValueSource(longs = {0, 2 * 4_000_000_000L + 1})
    void shouldStateALaterGenerationOfTheOldClusterToClientsAndItsOwnToGateways(long oldNumber) {
        ClusterGeneration last = new ClusterGeneration(stated.cluster(), oldNumber);
        ClusterGeneration own = next.topology().generation();
        GenerationFence client = new GenerationFence();
        assertThat(client.admits(last)).isTrue();

        takeOver(last);

        assertThat(client.admits(next.topology().statedGeneration())).isTrue();
        assertThat(client.admits(last)).isFalse();
        assertThat(next.topology().generation()).isEqualTo(own);
    }

    /** The steps of {@code harbinger restore --old-cluster-stopped}. Gives the gateways that it names as silent. */
    private List<String> takeOver(ClusterGeneration last) {
        old.await(next.admin().markRestore(true));
        List<Gateway> lacking = List.of(NORTH, SOUTH).stream()
                .filter(gateway -> next.topology().gateway(gateway.id()) == null)
                .toList();
        old.await(next.admin().restoreGateways(lacking, false));
        old.await(next.admin().beginTakeOver(0, 1, last));
        List<String> silent = old.await(next.admin().restoreGateways(List.of(NORTH, SOUTH), true));
        old.await(next.admin().restoreSensors(backup));
        assertThat(old.await(next.admin().endRestore(0))).isEmpty();
        return silent;
    }

    private void demandOfNext() {
        Loop loop = host.queryLoops().getFirst();
        old.await(CompletableFuture.supplyAsync(
                        () -> next.search(TestCluster.verifying(DOCK), ApiKey.ANONYMOUS, loop), loop)
                .thenCompose(Function.identity()));
    }

    private List<Transmission> contacts() {
        return old.transmissions.getOrDefault("d", List.of());
    }

    private long contactsInTheWorstHour() {
        return contacts().stream()
                .mapToLong(first -> contacts().stream()
                        .filter(one -> one.nanos() >= first.nanos() && one.nanos() < first.nanos() + HOUR_NANOS)
                        .count())
                .max()
                .orElse(0);
    }
}
