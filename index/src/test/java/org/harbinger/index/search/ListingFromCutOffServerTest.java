package org.harbinger.index.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.harbinger.api.Answer;
import org.harbinger.api.Area;
import org.harbinger.api.Query;
import org.harbinger.api.Refusal;
import org.harbinger.index.TestCluster;
import org.harbinger.index.search.wire.Cursor;
import org.junit.jupiter.api.Test;

/** A listing has too many pins or movers for a usual cursor, and the server that begins it can tell them to nobody. */
class ListingFromCutOffServerTest {
    private static final Query PAGED = TestCluster.everything().withLimit(100);

    private final TestCluster cluster = new TestCluster(3, 3);

    @Test
    void itGoesOnElsewhere() {
        settleUnderLeases(600);
        assertThat(cluster.node().topology().shardsOf(TestCluster.KIND)).hasSizeGreaterThan(12);
        // The others have seen the pins of those searches, but not the ones of another area.
        Query query = PAGED.withArea(new Area.Box(-1, 51, 1, 51.549));

        cluster.sim.network().isolate(cluster.machine("s0"));
        Answer underLeases = cluster.search("s0", query);
        cluster.runSeconds(6);
        Answer unconfirmed = cluster.search("s0", query);

        assertThat(underLeases.complete()).isTrue();
        assertThat(unconfirmed.complete()).isFalse();
        List<String> inScope = TestCluster.ids(cluster.search("s1", query.withLimit(1_000)));
        assertThat(listedFrom(underLeases, query)).containsExactlyInAnyOrderElementsOf(inScope);
        assertThat(listedFrom(unconfirmed, query)).containsExactlyInAnyOrderElementsOf(inScope);
    }

    @Test
    void alsoIfAnotherKeeperIsCutOffWithIt() {
        settleUnderLeases(600);
        Query query = PAGED.withArea(new Area.Box(-1, 51, 1, 51.549));
        for (String server : List.of("s0", "s2")) {
            cluster.sim.network().cut(cluster.machine(server), cluster.machine("s1"));
        }
        cluster.runSeconds(3);
        Answer first = cluster.search("s0", query);

        cluster.sim.network().heal();
        cluster.sim.network().isolate(cluster.machine("s0"));
        cluster.sim.network().isolate(cluster.machine("s2"));

        assertThat(listedFrom(first, query)).hasSize(first.counts().inScope()).doesNotHaveDuplicates();
    }

    @Test
    void aWholePageWithMoreMoversThanAnyCursorHoldsIsRefused() {
        settleUnderLeases(180);
        Query later = withManyMovers();
        assertThat(cluster.search("s0", later).complete()).isTrue();

        cluster.sim.network().isolate(cluster.machine("s0"));
        Refusal refusal = cluster.refusal(cluster.startSearch("s0", later));

        assertThat(refusal.code()).isEqualTo(Refusal.Code.UNAVAILABLE);
        assertThat(cluster.search("s1", later).complete()).isTrue();
    }

    @Test
    void anIncompletePageWithSoManyHasExpiredElsewhere() {
        settleUnderLeases(180);
        Query later = withManyMovers();
        cluster.sim.network().isolate(cluster.machine("s0"));
        cluster.runSeconds(6);

        String next = cluster.search("s0", later).nextCursor();

        assertThat(cluster.refusal(cluster.startSearch("s1", later.withCursor(next)))
                        .code())
                .isEqualTo(Refusal.Code.EXPIRED);
        assertThat(cluster.search("s0", later.withCursor(next)).complete()).isFalse();
    }

    @Test
    void aCutOffServerThatLacksThePinsSendsTheAppElsewhere() {
        settleUnderLeases(180);
        Query later = withManyMovers();
        cluster.sim.network().isolate(cluster.machine("s0"));
        cluster.runSeconds(6);

        Query last = later.withCursor(cluster.search("s1", later).nextCursor());

        assertThat(cluster.refusal(cluster.startSearch("s0", last)).code()).isEqualTo(Refusal.Code.UNAVAILABLE);
        assertThat(cluster.search("s2", last).complete()).isTrue();
    }

    /** The second page of a listing, whose cursor has 5 kB of movers. */
    private Query withManyMovers() {
        Query query = PAGED.withLimit(10);
        Cursor.Builder cursor = Cursors.decode(cluster.search("s0", query).nextCursor(), query).toBuilder();
        IntStream.range(100, 140).forEach(n -> cursor.addListedMovers("d".repeat(125) + n));
        return query.withCursor(Cursors.encode(cursor, query));
    }

    private void settleUnderLeases(int sensors) {
        cluster.register(sensors);
        cluster.runSeconds(30);
        cluster.settle();
        for (int search = 0; search < 40; search++) {
            cluster.search("s0", PAGED);
            cluster.sim.runFor(Duration.ofMillis(25));
        }
    }

    private List<String> listedFrom(Answer first, Query query) {
        List<String> listed = new ArrayList<>(TestCluster.ids(first));
        for (Answer page = first; page.nextCursor() != null; listed.addAll(TestCluster.ids(page))) {
            page = cluster.search("s1", query.withCursor(page.nextCursor()));
        }
        return listed;
    }
}
