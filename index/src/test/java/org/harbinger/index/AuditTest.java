package org.harbinger.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.OptionalLong;
import org.harbinger.api.Purpose;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster.Transmission;
import org.harbinger.index.audit.Contact;
import org.harbinger.index.map.ApiKey;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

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

        assertThat(pastHour(OptionalLong.of(lastSeq + 1)).complete()).isFalse();
        assertThat(pastHour(OptionalLong.empty()).complete()).isFalse();
    }

    private Contact.History pastHour() {
        return pastHour(
                OptionalLong.of(cluster.await(cluster.registry().get(dock.id())).settledSeq()));
    }

    private Contact.History pastHour(OptionalLong settledSeq) {
        return cluster.await(cluster.node().audit().pastHour(dock.id(), settledSeq));
    }
}
