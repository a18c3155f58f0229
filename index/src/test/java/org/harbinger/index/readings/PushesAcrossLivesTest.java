package org.harbinger.index.readings;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Reading;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.index.directory.BackedUp;
import org.harbinger.index.directory.Registry.Registered;
import org.harbinger.index.shard.SavedOrders;
import org.harbinger.index.shard.wire.SavedOrder;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Pushes for a sensor that has been restored, or removed and registered again. */
@Tag("fast")
class PushesAcrossLivesTest {
    private TestCluster cluster = new TestCluster(1, 3);
    private List<Sensor> importedFirst = List.of();

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void shouldTakeOnlyALaterValueForASensorThatWasOutOfServiceAtARestore(boolean newCluster) {
        cluster.await(cluster.registry().put(dock(51.5)));
        cluster.settle();
        PushedReading earlier = PushedReading.of("d", 9, cluster.sim.nowMillis() - 1_000);
        push(PushedReading.outOfService("d", cluster.sim.nowMillis()));
        backUpAndRestore(newCluster);
        PushedReading later = PushedReading.of("d", 12, cluster.sim.nowMillis() - 1_000);

        assertThat(push(earlier).answeredOutOfService()).isTrue();

        Registered back = push(later);
        assertThat(back.answeredOutOfService()).isFalse();
        assertThat(back.reading().value()).isEqualTo(12);
    }

    @Test
    void shouldTakeOnlyALaterValueForASensorThatWasOutOfServiceAtAForcedRecovery() {
        cluster.await(cluster.registry().put(dock(51.5)));
        cluster.settle();
        PushedReading earlier = PushedReading.of("d", 9, cluster.sim.nowMillis() - 1_000);
        push(PushedReading.outOfService("d", cluster.sim.nowMillis()));
        cluster.settle();
        List<String> lost = List.of("s0", "s1");
        lost.forEach(server -> cluster.machine(server).crash());
        cluster.runSeconds(10);
        cluster.await(cluster.admin().forceRecoveryOfCopies(lost));
        cluster.runSeconds(10);
        PushedReading later = PushedReading.of("d", 12, cluster.sim.nowMillis() - 1_000);

        assertThat(push(earlier).answeredOutOfService()).isTrue();
        assertThat(push(later).answeredOutOfService()).isFalse();
    }

    @Test
    void shouldNotTakeARepeatFromAClockThatIsAheadAtTheNextPlaceOfItsId() {
        cluster.await(cluster.registry().put(dock(51.5)));
        cluster.settle();
        PushedReading ahead = PushedReading.of("d", 9, cluster.sim.nowMillis() + 4_000);
        assertThat(push(ahead).reading()).isNotNull();
        cluster.await(cluster.registry().delete("d"));
        cluster.await(cluster.registry().put(dock(40)));
        cluster.runSeconds(1);

        assertThat(pushFromFormerPlace(ahead).reading()).isNull();

        cluster.runSeconds(1);
        assertThat(push(PushedReading.of("d", 3, cluster.sim.nowMillis() + 4_000))
                        .reading())
                .isNotNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void shouldTakeALateValueThatFollowsAnOutOfServiceFromBeforeARestore(boolean newCluster) {
        cluster.await(cluster.registry().put(dock(51.5)));
        cluster.settle();
        push(PushedReading.outOfService("d", cluster.sim.nowMillis() - 10_000));
        PushedReading late = PushedReading.of("d", 12, cluster.sim.nowMillis());

        backUpAndRestore(newCluster);

        assertThat(push(late).answeredOutOfService()).isFalse();
    }

    @Test
    void shouldKnowARepeatFromAClockThatIsAheadAfterARestore() {
        cluster.await(cluster.registry().put(dock(51.5)));
        cluster.settle();
        PushedReading earlier = PushedReading.of("d", 20, cluster.sim.nowMillis() + 3_000);
        push(earlier);
        cluster.runSeconds(1);
        push(PushedReading.of("d", 0, cluster.sim.nowMillis() + 3_000));

        backUpAndRestore(true);

        Registered restored = push(earlier);
        assertThat(restored.reading().value()).isZero();
        assertThat(restored.modelOutdated()).isFalse();
    }

    @Test
    void shouldRestoreAPushThatWasWaitingForARead() {
        cluster.await(cluster.registry().put(Sensor.of("d", TestCluster.KIND, "north", 51.5, -0.12)));
        cluster.settle();
        cluster.demand(dock(51.5));
        Reading read = cluster.await(cluster.registry().get("d")).reading();
        cluster.runSeconds(1);
        // It waits while the read of the same value verifies.
        PushedReading waiting = PushedReading.of("d", read.value(), cluster.sim.nowMillis());
        assertThat(push(waiting).reading()).isEqualTo(read);

        backUpAndRestore(true);

        assertThat(cluster.await(cluster.registry().get("d")).reading().takenAtMillis())
                .isEqualTo(waiting.takenAtMillis());
    }

    @Test
    void shouldNotTakeAnOlderPushAfterARemoval() {
        cluster.await(cluster.registry().put(dock(51.5)));
        cluster.settle();
        PushedReading earlier = PushedReading.of("d", 12, cluster.sim.nowMillis() - 2_000);
        push(earlier);
        push(PushedReading.of("d", 0, cluster.sim.nowMillis() - 1_000));
        cluster.await(cluster.registry().delete("d"));
        cluster.await(cluster.registry().put(dock(51.5)));

        assertThat(push(earlier).reading()).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void shouldKeepTheOrderOfASensorThatWasImportedBeforeTheRestore(boolean broken) {
        cluster.await(cluster.registry().put(dock(51.5)));
        cluster.settle();
        long nowMillis = cluster.sim.nowMillis();
        PushedReading value = PushedReading.of("d", 12, nowMillis - (broken ? 20_000 : 0));
        PushedReading out = PushedReading.outOfService("d", nowMillis - (broken ? 0 : 20_000));
        push(value);
        push(out);
        importedFirst = List.of(dock(51.5));

        backUpAndRestore(true);

        assertThat(push(broken ? value : out).answeredOutOfService()).isEqualTo(broken);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldTakeNoPushFromWhereARestoredIdWasBeforeItsRemoval(boolean asAnotherKind) {
        cluster.await(cluster.registry().put(dock(51.5)));
        cluster.settle();
        push(PushedReading.of("d", 0, cluster.sim.nowMillis()));
        List<BackedUp> saved = cluster.listAll().stream().map(BackedUp::of).toList();
        Sensor monitor = new Sensor("d", "air-monitor", "north", 51.5, -0.12, "", 0, 0, false);
        cluster.await(cluster.registry().put(asAnotherKind ? monitor : dock(51.55)));
        cluster.runSeconds(2);
        PushedReading elsewhere = PushedReading.of("d", 40, cluster.sim.nowMillis());
        push(elsewhere);
        cluster.await(cluster.registry().delete("d"));

        restore(saved, false);

        assertThat(pushFromFormerPlace(elsewhere).reading().value()).isZero();
    }

    @Test
    void shouldRefuseADamagedOrder() {
        SavedOrder.Builder unknownSource = SavedOrder.newBuilder();
        unknownSource.getNewestBuilder().setSource(99);

        for (byte[] damaged : List.of(new byte[] {-1}, unknownSource.build().toByteArray())) {
            assertThatThrownBy(() -> SavedOrders.parse(damaged)).hasMessageContaining("is damaged");
        }
    }

    private void backUpAndRestore(boolean newCluster) {
        restore(cluster.listAll().stream().map(BackedUp::of).toList(), newCluster);
    }

    private void restore(List<BackedUp> saved, boolean newCluster) {
        cluster.runSeconds(60);
        if (newCluster) {
            long nowNanos = cluster.sim.nowNanos();
            cluster = new TestCluster(2, 1);
            cluster.sim.runFor(Duration.ofNanos(nowNanos - cluster.sim.nowNanos()));
        }
        importedFirst.forEach(sensor -> cluster.await(cluster.registry().put(sensor)));
        cluster.await(cluster.admin().markRestore(true));
        cluster.await(cluster.admin().beginRestore(1_000));
        cluster.await(cluster.admin().restoreSensors(saved));
        cluster.await(cluster.admin().markRestore(false));
        cluster.runSeconds(10);
    }

    private Registered push(PushedReading reading) {
        assertThat(cluster.await(cluster.registry().push(List.of(reading), "")).refused())
                .isEmpty();
        return cluster.await(cluster.registry().get("d"));
    }

    private Registered pushFromFormerPlace(PushedReading reading) {
        assertThat(cluster.await(cluster.registry().push(List.of(reading), "")).refused())
                .extracting(row -> row.refusal().getMessage())
                .containsExactly(PushedReading.IS_BEFORE_MOVE);
        return cluster.await(cluster.registry().get("d"));
    }

    private static Sensor dock(double lat) {
        return new Sensor("d", TestCluster.KIND, "north", lat, -0.12, "", 0, 0, false);
    }
}
