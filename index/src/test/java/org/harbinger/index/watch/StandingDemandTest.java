package org.harbinger.index.watch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.Answer;
import org.harbinger.api.Label;
import org.harbinger.api.Query;
import org.harbinger.api.Reason;
import org.harbinger.api.Rows;
import org.harbinger.index.TestCluster;
import org.harbinger.runtime.Loop;
import org.junit.jupiter.api.Test;

class StandingDemandTest {
    private final List<Integer> waitsMillis = new ArrayList<>();
    private Reason outcome = Reason.GATEWAY_BUSY;

    @Test
    void aWatchWaitsOnlyBrieflyForItsSensorsWhileTheirGatewayIsFull() {
        TestCluster cluster = new TestCluster(1, 1);
        Loop loop = cluster.queryLoop("s0");
        StandingDemand demand = new StandingDemand((query, _, _) -> search(query), "app", loop);
        List<Watch> watches = List.of(new Watch(TestCluster.nearby(), loop, _ -> {}));

        for (Reason next : List.of(Reason.GATEWAY_BUSY, Reason.GATEWAY_BUSY, Reason.NO_REPLY, Reason.NO_REPLY)) {
            outcome = next;
            demand.review(watches, oneOldSensor(Reason.NOT_WAITED), cluster.sim.nowNanos());
            cluster.runSeconds(10);
        }

        assertThat(waitsMillis).containsExactly(Query.MAX_WAIT_MILLIS, 500, 500, Query.MAX_WAIT_MILLIS);
    }

    private CompletableFuture<Answer> search(Query query) {
        waitsMillis.add(query.waitMillis());
        return CompletableFuture.completedFuture(oneOldSensor(outcome));
    }

    private static Answer oneOldSensor(Reason reason) {
        Rows rows = new Rows(1);
        int row = rows.add("old".getBytes(UTF_8), Label.UNCHECKED, 0);
        rows.setReason(row, reason);
        rows.setAgeSeconds(row, 10_000);
        return new Answer(rows.counts(), 0, rows, true, List.of(), null, 0).withKindMaxAgeSeconds(900);
    }
}
