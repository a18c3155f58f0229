package org.harbinger.lab.replay;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.Answer;
import org.harbinger.api.Label;
import org.harbinger.api.Query;
import org.harbinger.api.Rows;
import org.harbinger.runtime.Cancellable;
import org.harbinger.runtime.Clock;
import org.harbinger.runtime.Loop;

/**
 * One page's way from an app to an answer. It goes to the next server when one fails or is slow, and the first answer
 * wins. Verified rows are timed as over HTTP: the server says how long each lasts from the request's arrival, and the
 * app counts that from its own send.
 */
final class SimSearch {
    private static final Duration SLOW_AFTER_WAIT = Duration.ofMillis(200);
    private static final Duration TIMEOUT_AFTER_WAIT = Duration.ofSeconds(10);
    private static final int MOST_TRIES = 5;

    private final Rig rig;
    private final Query query;
    private final String app;
    private final int firstServer;
    private final CompletableFuture<Answer> result = new CompletableFuture<>();
    private int tries;
    private int failures;

    SimSearch(Rig rig, Query query, String app, int firstServer) {
        this.app = app;
        this.rig = rig;
        this.query = query;
        this.firstServer = firstServer;
    }

    CompletableFuture<Answer> start() {
        tryNextServer();
        return result;
    }

    private void tryNextServer() {
        if (result.isDone() || tries >= Math.min(MOST_TRIES, rig.servers().size())) {
            return;
        }
        SimServer server =
                rig.servers().get((firstServer + tries++) % rig.servers().size());
        long sentNanos = rig.simulation().nowNanos();
        Cancellable hedge = rig.simulation().after(SLOW_AFTER_WAIT.plusMillis(query.waitMillis()), this::tryNextServer);
        server.call(TIMEOUT_AFTER_WAIT.plusMillis(query.waitMillis()), (life, loop) -> serve(life, loop, sentNanos))
                .whenComplete((answer, failure) -> {
                    hedge.cancel();
                    if (failure == null) {
                        result.complete(answer);
                        return;
                    }
                    tryNextServer();
                    if (++failures == tries) {
                        result.completeExceptionally(failure);
                    }
                });
    }

    private CompletableFuture<Answer> serve(SimServer.Life life, Loop loop, long sentNanos) {
        Clock clock = life.host().clock();
        long arrivedNanos = clock.monotonicNanos();
        return life.node().search(query, app, loop).thenApply(found -> {
            Answer answer = found.demoteExpired(query, clock.monotonicNanos());
            Rows rows = answer.rows();
            for (int row = 0; row < rows.size(); row++) {
                if (rows.label(row) == Label.VERIFIED_MATCH) {
                    rows.setVerifiedUntilNanos(row, sentNanos + (rows.verifiedUntilNanos(row) - arrivedNanos));
                }
            }
            return answer.sentAt(rig.simulation().nowMillis());
        });
    }
}
