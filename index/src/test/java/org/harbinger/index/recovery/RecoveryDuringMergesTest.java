package org.harbinger.index.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.harbinger.index.TestCluster.KIND;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.harbinger.api.Answer;
import org.harbinger.api.Sensor;
import org.harbinger.core.geo.Cells;
import org.harbinger.index.Minorities;
import org.harbinger.index.ShardReplicas;
import org.harbinger.index.TestCluster;
import org.harbinger.index.metadata.ShardRange;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.shard.ShardMachine;
import org.harbinger.index.shard.wire.ShardInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** One of a merge's three servers stops at some step, and the other two are lost at that step or a later one. The first comes back. */
class RecoveryDuringMergesTest {
    private static final int SENSORS = 40;

    enum Step {
        NAMED,
        SEALED,
        FILLED,
        COMPLETE,
        DROPPED,
        ACTIVATED,
        ENDED
    }

    private final TestCluster cluster = TestCluster.withThreeCopies(2, 6);
    private final List<String> halts = new ArrayList<>();
    private final List<Sensor> sensors = cluster.register(SENSORS);
    private String survivor;
    private ShardRange lower;
    private ShardRange donor;

    static Stream<Arguments> steps() {
        return Stream.of(Step.values())
                .flatMap(stop -> Stream.of(stop, Step.ENDED).distinct().map(loss -> Arguments.of(stop, loss)));
    }

    @ParameterizedTest
    @MethodSource("steps")
    void shouldKeepEverySensorThatTheSurvivorHolds(Step stop, Step loss) {
        List<String> report = recover(stop, loss);

        Answer answer = cluster.search(survivor, TestCluster.everything());
        cluster.assertHolds(sensors);
        assertThat(answer.complete()).isTrue();
        assertThat(report).noneMatch(line -> line.contains("missing"));
        assertThat(cluster.status().sensors()).isEqualTo(answer.rows().size());
        assertThat(cluster.await(cluster.registry().putAll(sensors)).refused()).isEmpty();
    }

    @Test
    void shouldKeepTheDonorsSensorsIfTheSurvivorMissedTheWholeMerge() {
        recover(Step.NAMED, Step.ENDED);

        assertThat(TestCluster.ids(cluster.search(survivor, TestCluster.everything())))
                .hasSize(SENSORS);
    }

    /** The donor's copy lacks the read that followed the merge. */
    @Test
    void shouldTrustNoLedgerOfADonorThatItBringsBack() {
        Sensor read = sensors.stream()
                .max(Comparator.comparingLong(one -> Cells.of(one.lat(), one.lon())))
                .orElseThrow();

        recover(Step.NAMED, Step.ENDED, () -> cluster.demand(read));
        int before = cluster.transmissions.get(read.id()).size();
        cluster.demand(read);

        assertThat(cluster.transmissions.get(read.id())).hasSize(before);
        cluster.runSeconds(1_000);
        cluster.demand(read);
        assertThat(cluster.transmissions.get(read.id()))
                .map(TestCluster.Transmission::seq)
                .hasSizeGreaterThan(before)
                .isSorted()
                .doesNotHaveDuplicates();
    }

    @Test
    void shouldDeleteTheDonorOnceTheServerHasCaughtUp() {
        missMerge(Step.NAMED, Step.ENDED);

        cluster.start(survivor);
        cluster.runSeconds(120);

        assertThat(ShardReplicas.of(cluster, survivor).local(donor.group())).isNull();
    }

    private List<String> recover(Step stop, Step loss) {
        return recover(stop, loss, () -> {});
    }

    /** Gives the recovery's report. */
    private List<String> recover(Step stop, Step loss, Runnable beforeTheLoss) {
        List<String> lost = missMerge(stop, loss);
        beforeTheLoss.run();
        lost.forEach(server -> cluster.machine(server).crash());
        cluster.start(survivor);
        cluster.runSeconds(12);
        List<String> report = cluster.await(Minorities.recoverEitherWay(cluster.node(survivor), lost));
        cluster.runSeconds(30);

        assertThat(halts).isEmpty();
        return report;
    }

    /** Stops the survivor at one step, and goes on to another. Gives the lower shard's other servers. */
    private List<String> missMerge(Step stop, Step loss) {
        cluster.sim.onHalt(halt -> halts.add(halt.getMessage() + " " + halt.getCause()));
        cluster.settle();
        cluster.await(cluster.admin().splitBusiest(1));
        cluster.runSeconds(60);
        cluster.settle();
        lower = cluster.node().topology().shardsOf(KIND).getFirst();
        donor = cluster.node().topology().shardsOf(KIND).getLast();
        survivor = lower.members().stream()
                .filter(donor.members()::contains)
                .findFirst()
                .orElseThrow();
        List<String> lost = lower.members().stream()
                .filter(server -> !server.equals(survivor))
                .toList();

        cluster.admin().beginMerge(donor.group());
        runUntil(stop, survivor);
        cluster.machine(survivor).crash();
        if (loss != stop) {
            runUntil(loss, lost.getFirst());
        }
        return lost;
    }

    private void runUntil(Step step, String server) {
        assertThat(cluster.sim.runUntil(() -> hasReached(step, server), Duration.ofSeconds(60)))
                .isTrue();
    }

    private boolean hasReached(Step step, String server) {
        Topology topology = cluster.node(server).topology();
        return switch (step) {
            case NAMED -> topology.group(donor.group()).getShard().hasMerge();
            case SEALED -> has(server, donor, info -> info.getWritableToCell() == donor.fromCell());
            case FILLED -> has(server, lower, info -> info.getSensors() == SENSORS);
            case COMPLETE -> has(server, lower, info -> info.getToCell() == donor.toCell());
            case DROPPED -> has(server, donor, info -> info.getToCell() == donor.fromCell());
            case ACTIVATED -> has(server, lower, info -> info.getWritableToCell() == donor.toCell());
            case ENDED -> topology.group(donor.group()) == null;
        };
    }

    private boolean has(String server, ShardRange shard, Predicate<ShardInfo> test) {
        return ShardReplicas.of(cluster, server).local(shard.group()).machine() instanceof ShardMachine machine
                && test.test(machine.info());
    }
}
