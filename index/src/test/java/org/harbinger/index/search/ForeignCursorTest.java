package org.harbinger.index.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.harbinger.index.TestCluster.KIND;
import static org.harbinger.index.TestCluster.everything;

import java.util.List;
import org.harbinger.api.Kind;
import org.harbinger.api.Query;
import org.harbinger.api.Refusal;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cursor names changes and rows by number, and those of another cluster, or of a kind put again, mean other things. */
class ForeignCursorTest {
    private static final Query QUERY = everything().withLimit(10);

    private final TestCluster old = new TestCluster(3, 3);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void expiresInAClusterThatReplacesItsOwn(boolean recovered) {
        old.register(40);
        old.settle();
        if (recovered) {
            old.machine("s1").crash();
            old.machine("s2").crash();
            old.runSeconds(10);
            old.await(old.admin().forceRecoveryOfCopies(List.of("s1", "s2")));
        }
        Query next = QUERY.withCursor(old.search("s0", QUERY).nextCursor());
        TestCluster replacement = replacement();

        assertThat(replacement.refusal(replacement.startSearch("s0", next)).code())
                .isEqualTo(Refusal.Code.EXPIRED);
    }

    @Test
    void soDoesThatOfTheRegistry() {
        old.register(40);
        String next = old.await(old.registry().list(null, 5, false)).next();
        TestCluster replacement = replacement();

        assertThat(replacement
                        .refusal(replacement.registry().list(next, 5, false))
                        .code())
                .isEqualTo(Refusal.Code.EXPIRED);
    }

    @Test
    void expiresWithItsKind() {
        List<Sensor> sensors = old.register(20);
        Query next = QUERY.withCursor(old.search("s0", QUERY).nextCursor());
        sensors.forEach(sensor -> old.await(old.registry().delete(sensor.id())));
        old.await(old.admin().deleteKind(KIND));
        old.await(old.admin().putKind(Kind.BIKE_DOCK));
        old.register(30);
        old.settle();

        assertThat(old.refusal(old.startSearch("s0", next)).code()).isEqualTo(Refusal.Code.EXPIRED);
    }

    private static TestCluster replacement() {
        TestCluster cluster = new TestCluster(4, 3);
        cluster.register(30);
        cluster.settle();
        return cluster;
    }
}
