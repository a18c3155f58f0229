package org.harbinger.index.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.harbinger.api.Purpose;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.index.TestCluster.Transmission;
import org.harbinger.index.directory.Registry.Charges;
import org.harbinger.index.metadata.ApiKey;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AuditTest {
    private final TestCluster cluster = new TestCluster(11, 3);
    private final Sensor dock = cluster.register(1).getFirst();

    @BeforeEach
    void readTwice() {
        cluster.settle();
        cluster.runSeconds(10);
        cluster.demand(dock);
        cluster.runSeconds(10);
        cluster.demand(dock);
    }

    @Test
    void shouldBeCompleteInAClustersFirstHourAndNameTheApp() {
        Contact.History history = pastHour();

        assertThat(history.complete()).isTrue();
        assertThat(history.contacts().stream().map(Contact::seq))
                .hasSizeGreaterThan(1)
                .isEqualTo(cluster.transmissions.getOrDefault(dock.id(), List.of()).stream()
                        .map(Transmission::seq)
                        .toList());
        assertThat(history.contacts())
                .anyMatch(contact -> contact.purpose() == Purpose.VERIFY)
                .allMatch(contact -> contact.app().equals(contact.purpose() == Purpose.VERIFY ? ApiKey.ANONYMOUS : ""));
    }

    @Test
    void shouldNotCallItselfCompleteWithANumberUnaccountedFor() {
        long lastSeq = pastHour().contacts().getLast().seq();

        assertThat(pastHour(new Charges(lastSeq + 1, null, false)).complete()).isFalse();
        assertThat(pastHour(null).complete()).isFalse();
    }

    @Test
    void shouldListAProbeThatIsStillOutThroughARemovalAndARegistration() {
        cluster.runSeconds(140);
        cluster.replyDelay = Duration.ofSeconds(60);
        cluster.demand(dock);
        assertListsEveryTransmission();
        assertThat(pastHour().contacts().getLast().result()).isEqualTo(Contact.Result.UNKNOWN);

        cluster.await(cluster.registry().delete(dock.id()));
        assertListsEveryTransmission();

        cluster.await(cluster.registry().put(dock));
        assertListsEveryTransmission();
        cluster.runSeconds(90);
        assertListsEveryTransmission();
    }

    @Test
    void shouldTrustServersOfAnHoursStandingOnlyWhileTheNumbersHaveNoGap() {
        cluster.runSeconds(3_700);
        cluster.demand(dock);
        long lastSeq = pastHour().contacts().getLast().seq();

        assertThat(pastHour().complete()).isTrue();
        assertThat(pastHour(new Charges(lastSeq + 1, null, false)).complete()).isFalse();
        assertThat(pastHour(null).complete()).isFalse();
    }

    @Test
    void shouldNotTrustServersWhoseDisksRefusedTheirRecords() {
        cluster.runSeconds(3_700);
        cluster.demand(dock);
        cluster.running().forEach(server -> cluster.machine(server).disk().setFull(true));
        cluster.runSeconds(6);
        cluster.running().forEach(server -> cluster.machine(server).disk().setFull(false));
        cluster.settle();

        assertThat(pastHour().complete()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {-2, 2})
    void shouldListTheTrueHourOnEveryServerWhileOneHasAWrongClock(int hours) {
        for (String wrong : cluster.running()) {
            cluster.machine(wrong).clock().jump(Duration.ofHours(hours));
            cluster.runSeconds(1_000);
            cluster.demand(dock);
            cluster.running().forEach(this::assertListsEveryTransmission);
            cluster.machine(wrong).clock().jump(Duration.ofHours(-hours));
        }
        cluster.runSeconds(1_000);

        long hourAgoNanos = cluster.sim.nowNanos() - Duration.ofHours(1).toNanos();
        assertThat(cluster.transmissions.get(dock.id()).removeIf(sent -> sent.nanos() < hourAgoNanos))
                .isTrue();
        cluster.running().forEach(this::assertListsEveryTransmission);
    }

    @Test
    void shouldNotCallItselfCompleteWhenOnlyAWallClockSaysThatContactsAreOld() {
        restartAll(Duration.ZERO);
        assertListsEveryTransmission();

        restartAll(Duration.ofMinutes(65));
        assertThat(pastHour().complete()).isFalse();
    }

    private void restartAll(Duration clockError) {
        cluster.runSeconds(6);
        List<String> servers = cluster.running();
        for (String server : servers) {
            cluster.machine(server).losePower();
            cluster.machine(server).clock().jump(clockError);
        }
        servers.forEach(cluster::start);
        cluster.settle();
    }

    private void assertListsEveryTransmission() {
        assertListsEveryTransmission(cluster.running().getFirst());
    }

    private void assertListsEveryTransmission(String server) {
        Charges charges = cluster.await(cluster.registry().charges(dock.id()));
        Contact.History history = cluster.await(cluster.node(server).audit().pastHour(dock.id(), charges));
        assertThat(history.complete()).isTrue();
        assertThat(history.contacts().stream().map(Contact::seq))
                .isEqualTo(cluster.transmissions.get(dock.id()).stream()
                        .map(Transmission::seq)
                        .toList());
    }

    private Contact.History pastHour() {
        return pastHour(cluster.await(cluster.registry().charges(dock.id())));
    }

    private Contact.History pastHour(Charges charges) {
        return cluster.await(cluster.node().audit().pastHour(dock.id(), charges));
    }
}
