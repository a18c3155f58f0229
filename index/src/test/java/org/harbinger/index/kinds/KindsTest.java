package org.harbinger.index.kinds;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.Area;
import org.harbinger.api.Family;
import org.harbinger.api.Kind;
import org.harbinger.api.Label;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Refusal.Code;
import org.harbinger.api.Sensor;
import org.harbinger.index.RemovalRace;
import org.harbinger.index.TestCluster;
import org.junit.jupiter.api.Test;

/** Correcting and deleting kinds, on a simulated cluster. */
class KindsTest {
    private static final Kind NOISE = new Kind("noise", "dB", Family.CONTINUOUS, 0, 1);
    private static final Sensor METER = Sensor.of("meter", "noise", "north", 51.5, -0.12);

    @Test
    void shouldTakeReadingsOnceARangeThatWasTooNarrowIsCorrected() {
        TestCluster cluster = new TestCluster(1, 3);
        cluster.await(cluster.admin().putKind(NOISE));
        cluster.await(cluster.registry().put(METER));
        assertThat(cluster.demand(METER).rows().label(0)).isEqualTo(Label.UNCHECKED);

        cluster.await(cluster.admin().changeKind("noise", _ -> new Kind("noise", "dB", Family.CONTINUOUS, 0, 140)));
        cluster.runSeconds(600);
        assertThat(cluster.demand(METER).rows().label(0)).isEqualTo(Label.VERIFIED_MATCH);
    }

    @Test
    void shouldDeleteOnlyAnUnusedKindAndLetAnotherTakeItsName() {
        TestCluster cluster = new TestCluster(2, 3);
        int groups = cluster.settle().groups().size();
        cluster.await(cluster.admin().putKind(NOISE));
        cluster.await(cluster.registry().put(METER));
        assertThat(cluster.refusal(cluster.admin().deleteKind("noise")).code()).isEqualTo(Code.CONFLICT);

        cluster.await(cluster.registry().delete(METER.id()));
        assertThat(cluster.await(cluster.admin().deleteKind("noise"))).isTrue();
        assertThat(cluster.await(cluster.admin().deleteKind("noise"))).isFalse();
        assertThat(cluster.refusal(cluster.registry().put(METER)).code()).isEqualTo(Code.INVALID);

        cluster.await(cluster.admin().putKind(new Kind("noise", "events", Family.COUNT, 0, 99)));
        cluster.await(cluster.registry().put(METER));
        cluster.runSeconds(30);
        assertThat(cluster.settle().groups()).hasSize(groups + 1);
        assertThat(found(cluster)).containsExactly("meter");
    }

    @Test
    void shouldNeverBothDeleteAKindAndAcknowledgeASensorOfIt() {
        TestCluster cluster = new TestCluster(3, 4);
        int deletions = 0;
        for (int step = -RemovalRace.STEPS; step < RemovalRace.STEPS; step++) {
            cluster.await(cluster.admin().putKind(NOISE));
            cluster.runSeconds(1);
            RemovalRace race = RemovalRace.run(
                    cluster,
                    step,
                    () -> cluster.node("s0").admin().deleteKind("noise"),
                    () -> cluster.node("s3").registry().put(METER));
            assertThat(race.deleted()).isNotEqualTo(race.saved());
            deletions += race.deleted() ? 1 : 0;
            if (race.saved()) {
                assertThat(found(cluster)).containsExactly("meter");
            }
            assertThat(cluster.await(cluster.registry().delete(METER.id()))).isEqualTo(race.saved());
        }
        assertThat(deletions).isStrictlyBetween(0, 2 * RemovalRace.STEPS);
    }

    @Test
    void shouldFinishADeletionThatStoppedAtAnyStep() {
        TestCluster cluster = new TestCluster(4, 3);
        int doomed = 0;
        for (int moment = 0; moment < 40; moment++) {
            cluster.await(cluster.admin().putKind(NOISE));
            cluster.runSeconds(1);
            CompletableFuture<Boolean> deletion = cluster.node("s1").admin().deleteKind("noise");
            cluster.sim.runFor(Duration.ofNanos(moment * 750_000L));
            deletion.cancel(false);
            cluster.runSeconds(1);
            doomed += cluster.node().topology().cluster().getDoomedKindsCount();

            cluster.await(cluster.admin().putKind(NOISE));
            cluster.await(cluster.registry().put(METER));
            cluster.runSeconds(1);
            assertThat(found(cluster)).containsExactly("meter");
            cluster.await(cluster.registry().delete(METER.id()));
        }
        assertThat(doomed).isPositive();
    }

    private static List<String> found(TestCluster cluster) {
        Query all = Query.of("noise", Area.EVERYWHERE, Range.atLeast(5), Mode.RELIABLE)
                .withWaitMillis(0);
        return TestCluster.ids(cluster.search("s2", all));
    }
}
