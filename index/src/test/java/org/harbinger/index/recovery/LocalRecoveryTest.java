package org.harbinger.index.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.harbinger.index.TestCluster.KIND;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.Answer;
import org.harbinger.api.Area;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Query;
import org.harbinger.api.Sensor;
import org.harbinger.index.MetadataWaits;
import org.harbinger.index.StrandedGroups;
import org.harbinger.index.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** While a lost shard waits, is recovered, or lacks its sensors, the rest of the cluster serves as usual. */
class LocalRecoveryTest {
    private final TestCluster cluster = TestCluster.withThreeCopies(4, 10);
    private final List<Sensor> sensors = cluster.register(400);
    private StrandedGroups stranded;
    private List<Sensor> inside;
    private List<Sensor> elsewhere;

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void shouldAnswerWholeElsewhereAtEveryMoment(int survivors) {
        choose(survivors);
        loseServers();
        List<CompletableFuture<Answer>> answers = new ArrayList<>();
        Random random = new Random(1);

        CompletableFuture<?> recovery = cluster.admin().forceRecovery(stranded.lost());
        for (int afterwards = 0; afterwards < 100; afterwards += recovery.isDone() ? 1 : 0) {
            String server =
                    cluster.running().get(random.nextInt(cluster.running().size()));
            answers.add(cluster.startSearch(server, at(elsewhere.get(random.nextInt(elsewhere.size())))));
            cluster.sim.runFor(Duration.ofMillis(2));
        }

        cluster.await(recovery);
        assertThat(answers.stream().map(cluster::await))
                .allMatch(answer -> answer.complete() && answer.rows().size() == 1);
        Answer there = search(inside.getFirst());
        assertThat(there.complete()).isEqualTo(survivors > 0);
        assertThat(there.missing().isEmpty()).isEqualTo(survivors > 0);
    }

    @Test
    void shouldTakeWritesElsewhereAndHoldBackThoseThatTouchTheLostShard() {
        choose(1);
        loseServers();
        interruptARecovery();

        cluster.await(cluster.registry().put(beside("new", elsewhere.getFirst())));
        cluster.await(cluster.registry().put(beside(elsewhere.get(1).id(), elsewhere.getLast())));
        cluster.await(cluster.registry().delete(elsewhere.get(2).id()));
        cluster.await(push(elsewhere.get(3), 9));
        assertThat(search(inside.getFirst()).complete()).isFalse();
        cluster.runSeconds(300);
        inside.forEach(cluster::demand);
        assertThat(inside).noneMatch(one -> cluster.transmissions.containsKey(one.id()));
        List<CompletableFuture<?>> heldBack = List.of(
                cluster.registry().put(beside("newer", inside.getFirst())),
                cluster.registry().put(beside(elsewhere.get(4).id(), inside.getFirst())),
                cluster.registry().put(beside(inside.get(1).id(), elsewhere.getFirst())),
                cluster.registry().delete(inside.get(2).id()),
                push(inside.get(3), 9));
        cluster.runSeconds(5);
        assertThat(heldBack).noneMatch(CompletableFuture::isDone);

        cluster.await(cluster.admin().forceRecovery(stranded.lost()));

        heldBack.forEach(cluster::await);
        assertThat(cluster.await(cluster.registry().get(elsewhere.get(3).id())).reading())
                .isNotNull();
        assertThat(TestCluster.ids(search(elsewhere.getFirst())))
                .containsExactlyInAnyOrder(
                        "new", elsewhere.getFirst().id(), inside.get(1).id());
        assertThat(cluster.listAll()).hasSameSizeAs(sensors);
    }

    @Test
    void shouldDropAStaleCopyOfASensorThatHasMovedOnMeanwhile() {
        choose(1);
        Sensor mover = inside.getFirst();
        whileTheSurvivorLags(() -> cluster.await(cluster.registry().put(beside(mover.id(), elsewhere.getFirst()))));
        interruptARecovery();
        Sensor moved = beside(mover.id(), elsewhere.getLast());
        cluster.await(cluster.registry().put(moved));

        cluster.await(cluster.admin().forceRecovery(stranded.lost()));

        cluster.assertHolds(
                sensors.stream().map(one -> one.equals(mover) ? moved : one).toList());
    }

    @Test
    void shouldUseTheFirstLaterValueOfAnOutOfServiceSensorThatItPlacesAgain() {
        choose(1);
        Sensor mover = elsewhere.getFirst();
        PushedReading earlier = PushedReading.of(mover.id(), 3, cluster.sim.nowMillis() - 1_000);
        cluster.await(
                cluster.registry().push(List.of(PushedReading.outOfService(mover.id(), cluster.sim.nowMillis())), ""));
        whileTheSurvivorLags(() -> cluster.await(cluster.registry().put(beside(mover.id(), inside.getFirst()))));
        assertThat(cluster.await(cluster.admin().forceRecovery(stranded.lost())))
                .anyMatch(line -> line.endsWith("as they were before it: " + mover.id()));
        cluster.runSeconds(5);

        cluster.await(cluster.registry().push(List.of(earlier), ""));
        assertThat(cluster.await(cluster.registry().get(mover.id())).answeredOutOfService())
                .isTrue();
        cluster.await(push(mover, 12));
        assertThat(cluster.await(cluster.registry().get(mover.id())).answeredOutOfService())
                .isFalse();
    }

    private void choose(int survivors) {
        cluster.runSeconds(60);
        cluster.settle();
        stranded = StrandedGroups.any(
                cluster,
                survivors,
                new Random(1),
                loss -> !loss.includesAPartition() && sensors.stream().anyMatch(loss::isOnItsHolders));
        inside = sensors.stream().filter(stranded::isOnItsHolders).toList();
        elsewhere = sensors.stream().filter(one -> !stranded.touches(at(one))).toList();
    }

    private void whileTheSurvivorLags(Runnable write) {
        String survivor = stranded.holders().getFirst();
        cluster.machine(survivor).crash();
        write.run();
        loseServers();
        cluster.start(survivor);
        cluster.runSeconds(10);
    }

    private void loseServers() {
        stranded.lost().forEach(server -> cluster.machine(server).crash());
        cluster.runSeconds(10);
        cluster.transmissions.clear();
    }

    /** Leaves the stuck shards revived, and not reconciled. */
    private void interruptARecovery() {
        String server = cluster.running().stream()
                .filter(one -> !stranded.isNeededByAGroup(one))
                .findFirst()
                .orElseThrow();
        var _ = cluster.node(server).admin().forceRecovery(stranded.lost());
        assertThat(cluster.sim.runUntil(
                        () ->
                                cluster
                                        .node(server)
                                        .topology()
                                        .cluster()
                                        .getRepairs()
                                        .getRecovery()
                                        .getGroupsList()
                                        .stream()
                                        .anyMatch(
                                                forced -> !forced.getSurvivor().isEmpty()),
                        Duration.ofMinutes(1)))
                .isTrue();
        MetadataWaits.restart(cluster, List.of(server), 0);
        assertThat(cluster.node().topology().isRecovering()).isTrue();
    }

    private CompletableFuture<?> push(Sensor sensor, double value) {
        return cluster.registry().push(List.of(PushedReading.of(sensor.id(), value, cluster.sim.nowMillis())), "");
    }

    private Answer search(Sensor sensor) {
        return cluster.search(cluster.running().getFirst(), at(sensor));
    }

    private static Query at(Sensor sensor) {
        return TestCluster.everything()
                .withThresholds(0.9, 0)
                .withArea(new Area.Circle(sensor.lat(), sensor.lon(), 0.1));
    }

    private static Sensor beside(String id, Sensor neighbour) {
        return Sensor.of(id, KIND, "north", neighbour.lat(), neighbour.lon());
    }
}
