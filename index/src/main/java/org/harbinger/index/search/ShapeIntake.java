package org.harbinger.index.search;

import com.google.common.cache.Cache;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.harbinger.api.DrawnArea;
import org.harbinger.api.Positions;
import org.harbinger.api.Refusal;
import org.harbinger.core.geo.DrawnShapes;
import org.harbinger.core.geo.ShapeCaches;
import org.harbinger.runtime.FairQueue;
import org.harbinger.runtime.Host;

/** Reads and checks the polygons and routes that apps send. Servers trust those that they get from each other. Thread-safe. */
public final class ShapeIntake {
    /** It takes less time to parse than to hand to another thread. */
    private static final int SMALL_BODY_BYTES = 4 << 10;
    /** The same for a list of sensors. */
    private static final int SMALL_LIST_BYTES = 16 << 10;

    /** A body as a key. It has the app too, so that how soon one app is answered tells nothing of another's routes. */
    private static final class Sent {
        private final String app;
        private final byte[] body;
        private final int hash;

        Sent(String app, byte[] body) {
            this.app = app;
            this.body = body;
            this.hash = Arrays.hashCode(body);
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Sent sent && app.equals(sent.app) && Arrays.equals(body, sent.body);
        }

        @Override
        public int hashCode() {
            return hash;
        }
    }

    private final AppLanes lanes;

    /** An app sends the same body for each page, and each time that it asks again. */
    private final Cache<Sent, DrawnArea> checked = ShapeCaches.ofMegabytes(
                    8, (Sent sent, DrawnArea area) -> sent.body.length + Positions.BYTES_PER_POINT * area.points())
            .build();

    public ShapeIntake(Host host) {
        this.lanes = new AppLanes(host);
    }

    /**
     * Call it on the queue's loop, where it also completes. It fails with a refusal that names what is wrong. All of the work is done in
     * the app's own turns, so that bad shapes delay nobody else.
     */
    public CompletableFuture<DrawnArea> read(
            byte[] body, Function<byte[], DrawnArea> parser, String app, FairQueue queue) {
        Sent sent = new Sent(app, body);
        DrawnArea known = checked.getIfPresent(sent);
        if (known != null) {
            return CompletableFuture.completedFuture(known);
        }
        if (body.length > SMALL_BODY_BYTES) {
            return lanes.run(app, () -> check(sent, parser.apply(body)), queue.loop());
        }
        return inTurn(app, queue).thenCompose(_ -> {
            DrawnArea area = parser.apply(body);
            return DrawnShapes.isIntricate(area)
                    ? lanes.run(app, () -> check(sent, area), queue.loop())
                    : CompletableFuture.completedFuture(check(sent, area));
        });
    }

    /** As {@link #read}, for a body that is no shape, and so needs no check and is not remembered. */
    public <T> CompletableFuture<T> parse(byte[] body, Function<byte[], T> parser, String app, FairQueue queue) {
        return body.length > SMALL_LIST_BYTES
                ? lanes.run(app, () -> parser.apply(body), queue.loop())
                : inTurn(app, queue).thenApply(_ -> parser.apply(body));
    }

    private DrawnArea check(Sent sent, DrawnArea area) {
        DrawnShapes.requireValid(area);
        checked.put(sent, area);
        return area;
    }

    /** Completes inside a step of the app's line, which is so charged for what follows. */
    private static CompletableFuture<Void> inTurn(String app, FairQueue queue) {
        FairQueue.Job job = queue.admit(app, false);
        if (job == null) {
            return CompletableFuture.failedFuture(Refusal.overloaded());
        }
        CompletableFuture<Void> turn = new CompletableFuture<>();
        job.queue(new FairQueue.Step() {
            @Override
            public void run() {
                job.close();
                turn.complete(null);
            }

            @Override
            public void drop() {
                turn.completeExceptionally(Refusal.overloaded());
            }
        });
        return turn;
    }
}
