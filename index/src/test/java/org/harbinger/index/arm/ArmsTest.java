package org.harbinger.index.arm;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.harbinger.api.Area;
import org.harbinger.api.Kind;
import org.harbinger.api.Label;
import org.harbinger.api.Mode;
import org.harbinger.api.Purpose;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Rows;
import org.harbinger.api.Sensor;
import org.harbinger.api.SensorDraft;
import org.harbinger.index.ArmedDocks;
import org.harbinger.index.TestCluster;
import org.harbinger.index.audit.Contact;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One armed dock that holds 7 bikes, and an app that keeps asking for 5, as each sees the other through faults. */
class ArmsTest {
    private final TestCluster cluster = new TestCluster(5, 3);
    private final ArmedDocks radio = new ArmedDocks(cluster.sim);
    private final Sensor sensor =
            Sensor.of("d", TestCluster.KIND, "north", 51.5, -0.12).withReports(true);
    private final ArmedDocks.Dock dock = radio.dock(sensor.id());

    @BeforeEach
    void arm() {
        cluster.radios = _ -> radio;
        restartGateway();
        cluster.await(cluster.registry().put(sensor));
        cluster.settle();
        askFor(60);
        cluster.demand(sensor);
        askFor(1_000);
        assertThat(dock.arm.getEdgesList()).containsExactly(4.5);
    }

    @Test
    void shouldShowACrossingAtOnceWithNoReadAndNeverAsVerified() {
        long seq = look().seq(0);
        int reads = dock.reads;
        dock.set(2);
        cluster.runSeconds(1);
        assertThat(look().label(0)).isEqualTo(Label.REJECTED);
        dock.set(9);
        cluster.runSeconds(1);

        Rows rows = look();
        assertThat(rows.label(0)).isEqualTo(Label.PREDICTED_MATCH);
        assertThat(rows.value(0)).isEqualTo(9);
        assertThat(rows.seq(0)).isEqualTo(seq + 2);
        assertThat(dock.reads).isEqualTo(reads);

        cluster.runSeconds(10);
        assertThat(cluster.demand(sensor).rows().seq(0)).isGreaterThan(seq + 2);
        Contact.History hour = pastHour();
        assertThat(hour.contacts()).hasSameSizeAs(dock.contactMillis);
        assertThat(hour.contacts())
                .filteredOn(contact -> contact.purpose() == Purpose.REPORT)
                .hasSize(2);
        assertThat(hour.allRecords()).isTrue();
    }

    @Test
    void shouldCountTheSlowestRadioInAReportsAge() {
        dock.set(2);
        cluster.runSeconds(5);

        assertThat(look(asking(5).withMaxAgeSeconds(20)).label(0)).isEqualTo(Label.REJECTED);
        assertThat(look(asking(5).withMaxAgeSeconds(12)).label(0)).isEqualTo(Label.UNCHECKED);
    }

    @Test
    void shouldNotCallItsContactsCompleteUntilAnHourAfterTheArmHasEnded() {
        assertThat(pastHour().complete()).isFalse();

        cluster.await(cluster.registry().put(sensor.withReports(false)));
        cluster.demand(sensor);
        assertThat(dock.arm.getEdgesList()).isEmpty();
        assertThat(pastHour().complete()).isFalse();

        cluster.runSeconds(3_700);
        assertThat(pastHour().complete()).isTrue();
    }

    @Test
    void shouldTakeSilenceAsEvidenceOnlyForTheKindsMaxAge() {
        cluster.await(cluster.admin().putKind(Kind.BIKE_DOCK.withMaxAgeSeconds(100)));
        cluster.demand(sensor);
        cluster.await(cluster.registry().change("d", ArmsTest::paused));
        cluster.runSeconds(90);

        assertThat(look().label(0)).isEqualTo(Label.PREDICTED_MATCH);
        assertThat(look(asking(1)).label(0)).isEqualTo(Label.PREDICTED_MATCH);
        assertThat(look(asking(5).withMaxAgeSeconds(60)).label(0)).isEqualTo(Label.UNCHECKED);
        cluster.runSeconds(15);
        assertThat(look().label(0)).isEqualTo(Label.UNCHECKED);
        assertThat(look(asking(1)).label(0)).isEqualTo(Label.UNCHECKED);
        assertThat(look(asking(5).withMaxAgeSeconds(200)).label(0)).isEqualTo(Label.PREDICTED_MATCH);
    }

    @Test
    void shouldBringACrossingToEachNewLeaderWithoutArmingAgain() {
        double value = 7;
        for (String server : cluster.running()) {
            int reads = dock.reads;
            cluster.machine(server).crash();
            value = 9 - value;
            dock.set(value);
            cluster.runSeconds(8);
            assertThat(look().value(0)).isEqualTo(value);
            assertThat(dock.reads).isEqualTo(reads);
            cluster.start(server);
            cluster.settle();
            cluster.runSeconds(300);
        }
    }

    @Test
    void shouldBringACrossingToTheShardThatASplitMakes() {
        Random random = new Random(1);
        List<Sensor> others = IntStream.range(0, 4 * TestCluster.SHARD_SENSORS)
                .mapToObj(n -> Sensor.of(
                        "o" + n, TestCluster.KIND, "south", 51.5 + random.nextDouble(-1, 1), random.nextDouble(-1, 1)))
                .toList();
        cluster.await(cluster.registry().putAll(others));
        cluster.runSeconds(5);
        assertThat(cluster.settle().groups())
                .filteredOn(group -> group.holds().equals(TestCluster.KIND))
                .hasSizeGreaterThan(3);
        int reads = dock.reads;
        dock.set(2);
        cluster.runSeconds(3);

        assertThat(look().value(0)).isEqualTo(2);
        assertThat(dock.reads).isEqualTo(reads);
    }

    @Test
    void shouldDoubtSilenceBehindAGatewayThatIsCrowdedOrCutOff() {
        float sure = look().probability(0);
        radio.crowd();
        cluster.runSeconds(5);
        assertThat(1 - look().probability(0)).isGreaterThan(5 * (1 - sure));
        cluster.runSeconds(15);
        cluster.demand(sensor);
        cluster.runSeconds(10);
        sure = look().probability(0);

        cluster.sim.network().isolate(cluster.gateway("north"));
        dock.set(2);
        cluster.runSeconds(300);
        assertThat(1 - look().probability(0)).isGreaterThan(5 * (1 - sure));
        cluster.sim.network().heal();
        cluster.runSeconds(10);
        assertThat(look().value(0)).isEqualTo(2);
    }

    @Test
    void shouldStopTrustingTheArmsThatARestartedGatewayForgot() {
        cluster.await(cluster.admin().putKind(Kind.BIKE_DOCK.withMaxAgeSeconds(300)));
        askFor(30);
        restartGateway();
        dock.set(2);
        askFor(330);

        assertThat(look().label(0)).isNotEqualTo(Label.PREDICTED_MATCH);
        assertThat(look().value(0)).isEqualTo(2);
    }

    @Test
    void shouldStopTrustingAllOfAGatewaysArmsOnceAFewReadsShowThatTheyWereLostTogether() {
        List<Sensor> others = IntStream.range(0, 20)
                .mapToObj(n -> Sensor.of("o" + n, TestCluster.KIND, "north", 51.5 + (n + 1) * 1e-4, -0.12)
                        .withReports(true))
                .toList();
        cluster.await(cluster.registry().putAll(others));
        for (int round = 0; round < 2; round++) {
            cluster.runSeconds(30);
            others.forEach(cluster::demand);
        }
        cluster.await(cluster.registry().change("d", ArmsTest::paused));
        cluster.runSeconds(4_000);
        Query onSilence = asking(5).withMaxAgeSeconds(10_000);
        float sure = look(onSilence).probability(0);
        assertThat(look(onSilence).label(0)).isEqualTo(Label.PREDICTED_MATCH);

        for (Sensor other : others) {
            radio.dock(other.id()).restart();
            radio.dock(other.id()).set(0);
            cluster.demand(other);
        }
        cluster.runSeconds(5);

        assertThat(look(onSilence).label(0)).isEqualTo(Label.UNCHECKED);
        assertThat(1 - look(onSilence).probability(0)).isGreaterThan(5 * (1 - sure));
    }

    @Test
    void shouldKeepTheBudgetWhileReadsAndReportsAreBothDrivenThroughCancelsAndRemovals() {
        Random random = new Random(3);
        boolean reports = true;
        for (int step = 0; step < 4 * 360; step++) {
            dock.set(step % 2 * 7);
            cluster.demand(sensor);
            cluster.runSeconds(10);
            if (random.nextInt(120) == 0) {
                if (random.nextBoolean()) {
                    cluster.await(cluster.registry().delete("d"));
                }
                reports = !reports || random.nextBoolean();
                cluster.await(cluster.registry().put(sensor.withReports(reports)));
            }
        }

        List<Long> contacts = dock.contactMillis;
        assertThat(contacts.size() - dock.reads).isGreaterThan(15);
        assertThat(contacts).hasSizeGreaterThan(80);
        for (int i = 30; i < contacts.size(); i++) {
            assertThat(Duration.ofMillis(contacts.get(i) - contacts.get(i - 30)))
                    .isGreaterThan(Duration.ofHours(1));
        }
    }

    @Test
    void shouldCancelAnOffenderAndNeverArmItAgain() {
        dock.ignoresItsGap = true;
        int before = dock.contactMillis.size();
        for (int flip = 0; flip < 20; flip++) {
            dock.set(flip % 2 * 7);
            cluster.runSeconds(1);
        }
        assertThat(dock.contactMillis).hasSize(before + 6);
        assertThat(cluster.status().problems())
                .singleElement()
                .satisfies(problem -> assertThat(problem.what()).endsWith("only be read: d."));

        for (int round = 0; round < 3; round++) {
            askFor(800);
            assertThat(cluster.demand(sensor).rows().seq(0)).isPositive();
            assertThat(dock.arm.getEdgesList()).isEmpty();
        }
    }

    @Test
    void shouldGiveADeviceThatRefusesAnArmItsWholeBudgetForReads() {
        cluster.radios = cluster::plainRadio;
        cluster.gateway("south").crash();
        cluster.startGateway("south");
        Sensor plain = Sensor.of("p", TestCluster.KIND, "south", 51.6, -0.12).withReports(true);
        cluster.await(cluster.registry().put(plain));
        for (int step = 0; step < 120; step++) {
            cluster.demand(plain);
            cluster.runSeconds(30);
        }

        assertThat(cluster.transmissions.get("p")).hasSizeGreaterThan(20);
    }

    private static Sensor paused(Sensor old) {
        return new SensorDraft(old.id(), old.kind(), old.gateway(), old.lat(), old.lon(), null, null, null, true)
                .over(old);
    }

    private Contact.History pastHour() {
        return cluster.await(cluster.node()
                .audit()
                .pastHour("d", cluster.await(cluster.registry().charges("d"))));
    }

    private void restartGateway() {
        cluster.gateway("north").crash();
        cluster.startGateway("north");
    }

    private void askFor(int seconds) {
        for (int second = 0; second < seconds; second += 5) {
            look();
            cluster.runSeconds(5);
        }
    }

    private Query asking(int bikes) {
        return Query.of(
                        sensor.kind(),
                        new Area.Circle(sensor.lat(), sensor.lon(), 1),
                        Range.atLeast(bikes),
                        Mode.RELIABLE)
                .withWaitMillis(0);
    }

    private Rows look() {
        return look(asking(5));
    }

    private Rows look(Query query) {
        return cluster.search(cluster.running().getLast(), query).rows();
    }
}
