package org.harbinger.index.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.harbinger.api.Sensor;
import org.harbinger.core.geo.Cells;
import org.harbinger.index.ShardReplicas;
import org.harbinger.index.TestCluster;
import org.harbinger.index.audit.wire.UsageCount.Figure;
import org.harbinger.index.metadata.ShardRange;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UsageTest {
    private final TestCluster cluster = new TestCluster(1, 3);
    private List<Sensor> docks;

    @BeforeEach
    void register() {
        docks = cluster.register(10);
        cluster.settle();
    }

    @Test
    void shouldCountEachContactOfThePastHourOnce() {
        docks.forEach(cluster::demand);
        cluster.runSeconds(3_000);
        assertThat(total(Figure.GATEWAY_CONTACTS)).isEqualTo(transmissions()).isGreaterThanOrEqualTo(10);
        assertThat(total(Figure.KIND_READS_PER_HOUR)).isEqualTo(10 * 30);
        assertThat(total(Figure.APP_CONTACTS)).isPositive();

        cluster.runSeconds(700);

        assertThat(total(Figure.GATEWAY_CONTACTS)).isLessThanOrEqualTo(transmissions() - 10);
        assertThat(total(Figure.APP_CONTACTS)).isZero();
    }

    @Test
    void shouldCountASensorAsSpentUntilItsBudgetAllowsARead() {
        for (int i = 0; i < 8; i++) {
            cluster.demand(docks.getFirst());
            cluster.runSeconds(6);
        }
        assertThat(total(Figure.KIND_SPENT_SENSORS)).isEqualTo(1);
        assertThat(usage().of(Figure.GATEWAY_CONTACTS, docks.getFirst().gateway())
                        .getPerS())
                .isBetween(0.02, 1.0);

        cluster.runSeconds(900);

        assertThat(total(Figure.KIND_SPENT_SENSORS)).isZero();
    }

    @Test
    void shouldSayThatADeadServersCountsAreMissing() {
        assertThat(usage().isComplete()).isTrue();

        cluster.machine("s2").crash();

        assertThat(usage().isComplete()).isFalse();
    }

    @Test
    void shouldClaimNoWholeHourUntilEveryServerHasCountedForOne() {
        assertThat(usage().coversWholeHour()).isFalse();
        cluster.runSeconds(3_610);
        assertThat(usage().coversWholeHour()).isTrue();

        cluster.machine("s2").crash();
        cluster.start("s2");
        cluster.runSeconds(60);

        assertThat(usage().isComplete()).isTrue();
        assertThat(usage().coversWholeHour()).isFalse();
    }

    /** No server can tell whether a gateway died just before it transmitted, or just after. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldCountAProbeWhoseOutcomeIsLostAsTheLedgerDoes(boolean transmitted) {
        Sensor dock = docks.getFirst();
        cluster.demand(dock);
        cluster.runSeconds(10);
        long before = transmissions();
        if (transmitted) {
            var _ = cluster.startSearch("s0", TestCluster.verifying(dock));
            cluster.sim.runUntil(() -> transmissions() > before, Duration.ofSeconds(5));
        } else {
            cluster.gateway(dock.gateway()).pause();
            cluster.demand(dock);
        }
        cluster.gateway(dock.gateway()).crash();
        cluster.startGateway(dock.gateway());
        cluster.runSeconds(20);

        assertThat(total(Figure.GATEWAY_CONTACTS) - transmissions()).isEqualTo(transmitted ? 0 : 1);
    }

    /** As on a starved machine, where nothing fails. */
    @Test
    void shouldCountAProbeThatExpiredAtAStalledGateway() {
        Sensor dock = docks.getFirst();
        cluster.demand(dock);
        cluster.runSeconds(10);

        cluster.gateway(dock.gateway()).pause();
        cluster.demand(dock);
        cluster.runSeconds(3);
        cluster.gateway(dock.gateway()).resume();
        cluster.runSeconds(20);

        assertThat(total(Figure.GATEWAY_CONTACTS) - transmissions()).isEqualTo(1);
    }

    @Test
    void shouldCountNoContactTwiceWhileLeadersChangeAndShardsSplit() {
        Random random = new Random(1);
        for (int round = 0; round < 300; round++) {
            Sensor dock = TestCluster.sensor("n" + round, random);
            cluster.await(cluster.registry().put(dock));
            var _ = cluster.startSearch("s0", TestCluster.verifying(dock));
            cluster.sim.runFor(Duration.ofMillis(random.nextInt(250)));
            ShardRange shard = cluster.node().topology().shardAt(TestCluster.KIND, Cells.of(dock.lat(), dock.lon()));
            var _ = ShardReplicas.of(cluster, "s0")
                    .moveLeader(shard.group(), shard.members(), "s" + round % 3, Duration.ofSeconds(1));
        }
        cluster.runSeconds(60);

        assertThat(total(Figure.GATEWAY_CONTACTS)).isEqualTo(transmissions()).isGreaterThan(200);
    }

    private long transmissions() {
        return cluster.transmissions.values().stream().mapToLong(List::size).sum();
    }

    private long total(Figure figure) {
        return usage().ofAll(figure).getTotal();
    }

    private Usage usage() {
        return cluster.await(cluster.node("s0").usage().everywhere());
    }
}
