package org.harbinger.transfer;

import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.harbinger.wire.SensorState;
import org.jspecify.annotations.Nullable;

/** The pages of a listing of sensors. Each is fetched while the caller works on the one before. For one thread. */
public final class Pages implements Iterator<List<SensorState>> {
    private final Function<@Nullable String, SensorState.Page> fetch;
    private @Nullable CompletableFuture<SensorState.Page> next;

    /** {@code fetch} gives the page at a cursor, or the first for null. It is called on other threads. */
    public Pages(Function<@Nullable String, SensorState.Page> fetch) {
        this.fetch = fetch;
        this.next = CompletableFuture.completedFuture(fetch.apply(null));
    }

    @Override
    public boolean hasNext() {
        return next != null;
    }

    @Override
    public List<SensorState> next() {
        if (next == null) {
            throw new NoSuchElementException();
        }
        SensorState.Page page = next.join();
        next = page.nextCursor() == null ? null : CompletableFuture.supplyAsync(() -> fetch.apply(page.nextCursor()));
        return page.sensors();
    }
}
