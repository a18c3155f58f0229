package org.harbinger.index.kinds;

import static org.assertj.core.api.Assertions.assertThat;

import org.harbinger.api.Area;
import org.harbinger.api.Family;
import org.harbinger.api.Kind;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Refusal;
import org.harbinger.index.TestCluster;
import org.junit.jupiter.api.Test;

/** A client tries no other server after "no such kind", so only a server whose metadata is current may say that. */
class NewKindTest {
    private static final Kind NOISE = new Kind("noise", "dB", Family.CONTINUOUS, 0, 140);
    private static final Query LOUD = Query.of("noise", Area.EVERYWHERE, Range.atLeast(80), Mode.COUNT);

    private final TestCluster cluster = new TestCluster(2, 3);

    @Test
    void aServerThatIsCutOffSendsTheClientElsewhere() {
        cluster.settle();
        cluster.sim.network().isolate(cluster.machine("s2"));
        cluster.await(cluster.node("s0").admin().putKind(NOISE));

        assertThat(cluster.refusal(cluster.startSearch("s2", LOUD)).code()).isEqualTo(Refusal.Code.UNAVAILABLE);
    }

    @Test
    void aCurrentServerStillNamesTheKindsThatThereAre() {
        cluster.settle();

        assertThat(cluster.refusal(cluster.startSearch("s2", LOUD))).hasMessageContaining("must be one of air-monitor");
    }
}
