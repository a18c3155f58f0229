package org.harbinger.index.search;

import com.google.common.cache.Cache;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.harbinger.api.DrawnArea;
import org.harbinger.api.Positions;
import org.harbinger.core.geo.DrawnShapes;
import org.harbinger.core.geo.ShapeCaches;
import org.harbinger.index.calls.Futures;
import org.harbinger.runtime.Host;
import org.harbinger.runtime.Loop;

/** Reads and checks the polygons and routes that apps send. Servers trust those that they get from each other. Thread-safe. */
public final class ShapeIntake {
    /** About a hundred points, which take less time to read than to hand to another thread. */
    private static final int SMALL_BODY_BYTES = 4 << 10;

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

    /** Call it on {@code loop}, where it also completes. It fails with a refusal that names what is wrong. */
    public CompletableFuture<DrawnArea> read(byte[] body, Function<byte[], DrawnArea> parser, String app, Loop loop) {
        Sent sent = new Sent(app, body);
        DrawnArea known = checked.getIfPresent(sent);
        if (known != null) {
            return CompletableFuture.completedFuture(known);
        }
        Supplier<DrawnArea> reading = () -> {
            DrawnArea area = parser.apply(body);
            DrawnShapes.requireValid(area);
            checked.put(sent, area);
            return area;
        };
        return body.length <= SMALL_BODY_BYTES
                ? Futures.attempt(() -> CompletableFuture.completedFuture(reading.get()))
                : lanes.run(app, reading, loop);
    }
}
