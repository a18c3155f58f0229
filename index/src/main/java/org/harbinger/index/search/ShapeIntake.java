package org.harbinger.index.search;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.harbinger.api.DrawnArea;
import org.harbinger.core.geo.DrawnShapes;
import org.harbinger.index.calls.Futures;
import org.harbinger.runtime.Host;
import org.harbinger.runtime.Loop;

/** Reads and checks the polygons and routes that apps send. Servers trust those that they get from each other. Thread-safe. */
public final class ShapeIntake {
    /** About a hundred points, which take less time to read than to hand to another thread. */
    private static final int SMALL_BODY_BYTES = 4 << 10;

    private final AppLanes lanes;

    public ShapeIntake(Host host) {
        this.lanes = new AppLanes(host);
    }

    /** Call it on {@code loop}, where it also completes. It fails with a refusal that names what is wrong. */
    public CompletableFuture<DrawnArea> read(byte[] body, Function<byte[], DrawnArea> parser, String app, Loop loop) {
        Supplier<DrawnArea> reading = () -> {
            DrawnArea area = parser.apply(body);
            DrawnShapes.requireValid(area);
            return area;
        };
        return body.length <= SMALL_BODY_BYTES
                ? Futures.attempt(() -> CompletableFuture.completedFuture(reading.get()))
                : lanes.run(app, reading, loop);
    }
}
