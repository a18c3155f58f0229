package org.harbinger.index.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.harbinger.index.TestCluster.everything;

import java.util.concurrent.CompletableFuture;
import org.harbinger.api.Answer;
import org.harbinger.api.Area;
import org.harbinger.api.Query;
import org.harbinger.api.Refusal;
import org.harbinger.index.TestCluster;
import org.harbinger.index.search.wire.Cursor;
import org.harbinger.index.search.wire.Pin;
import org.junit.jupiter.api.Test;

/** Servers keep the pins of long listings in a store of fixed size, which no app can take from another. */
class PinsOfOtherAppsTest {
    private final TestCluster cluster = new TestCluster(5, 1);

    @Test
    void aCursorWithMorePinsThanAnyRealOneIsRefused() {
        cluster.register(30);
        Query query = everything().withLimit(10);
        Cursor.Builder edited = Cursors.decode(cluster.search("s0", query).nextCursor(), query).toBuilder();
        Pin real = edited.getPins(0);
        edited.clearPins();
        for (int cell = 0; cell < 20; cell++) {
            edited.addPins(Pin.newBuilder().setFromCell(cell).setCells(1));
        }
        edited.addPins(real.toBuilder().setFromCell(20).setCells(real.getCells() - 20));

        Refusal refusal = cluster.refusal(cluster.startSearch("s0", query.withCursor(Cursors.encode(edited, query))));

        assertThat(refusal.parameter()).isEqualTo("cursor");
    }

    @Test
    void anAppThatStartsListingsWithoutEndLosesOnlyItsOwn() {
        cluster.register(600);
        cluster.runSeconds(30);
        cluster.settle();
        cluster.machine("s0").setHeapBytes(4 << 20);
        cluster.machine("s0").crash();
        cluster.start("s0");
        cluster.await(cluster.node("s0").ready());
        cluster.runSeconds(20);
        Query query = everything().withLimit(1);
        String honest = cluster.await(search("honest", query)).nextCursor();
        String greedy = cluster.await(search("greedy", query)).nextCursor();

        for (int n = 0; n < 400; n++) {
            double east = -0.1 + n % 20 * 0.0025;
            double north = 51.52 + Math.floorDiv(n, 20) * 0.0015;
            cluster.await(search("greedy", query.withArea(new Area.Box(-1, 51, east, north))));
        }

        assertThat(cluster.refusal(search("greedy", query.withCursor(greedy))).code())
                .isEqualTo(Refusal.Code.EXPIRED);
        assertThat(cluster.await(search("honest", query.withCursor(honest)))
                        .rows()
                        .size())
                .isOne();
    }

    private CompletableFuture<Answer> search(String app, Query query) {
        return cluster.node("s0").search(query, app, cluster.queryLoop("s0"));
    }
}
