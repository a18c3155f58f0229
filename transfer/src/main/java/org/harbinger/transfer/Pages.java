package org.harbinger.transfer;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.harbinger.api.Refusal;
import org.harbinger.client.Operator;
import org.harbinger.wire.SensorState;
import org.jspecify.annotations.Nullable;

/**
 * What becomes of each page of a listing of all sensors. The listing's parts are fetched and worked on at the same time,
 * and their pages come in turn, so the order is the same in every run. For one thread.
 */
public final class Pages<T> implements Iterator<T> {
    public static final int PARTS = 4;

    private static final int LEAST_ROWS = 500;

    /** Gives the page of a part at a cursor, or its first for null. It is called on other threads. */
    public interface Fetch {
        SensorState.Page page(int part, @Nullable String cursor);

        /** {@code options} are more parameters of the listing, each after an ampersand. */
        static Fetch from(Operator operator, String options) {
            return patient((part, cursor, rows) -> operator.listSensors(
                            "part=" + part + "&parts=" + PARTS + "&limit=" + rows + options, cursor)
                    .join());
        }

        /** After a refusal for overload, it asks for one page at a time, and for pages of half the size from then on. */
        static Fetch patient(Sized sized) {
            Patience patience = new Patience(() -> false);
            AtomicInteger rows = new AtomicInteger(Operator.BATCH_ROWS);
            return (part, cursor) -> {
                AtomicBoolean isRepeat = new AtomicBoolean();
                return patience.run(() -> sized.page(
                        part,
                        cursor,
                        isRepeat.getAndSet(true)
                                ? rows.updateAndGet(last -> Math.max(LEAST_ROWS, last / 2))
                                : rows.get()));
            };
        }
    }

    /** A {@link Fetch} of at most so many rows. */
    public interface Sized {
        SensorState.Page page(int part, @Nullable String cursor, int rows);
    }

    private record Done<T>(int part, @Nullable String nextCursor, T result) {}

    private final Fetch fetch;
    private final Function<List<SensorState>, T> work;
    private final Deque<CompletableFuture<Done<T>>> underWay = new ArrayDeque<>();

    public Pages(Fetch fetch, Function<List<SensorState>, T> work) {
        this.fetch = fetch;
        this.work = work;
        for (int part = 0; part < PARTS; part++) {
            start(part, null);
        }
    }

    @Override
    public boolean hasNext() {
        return !underWay.isEmpty();
    }

    @Override
    public T next() {
        Done<T> done = underWay.remove().join();
        if (done.nextCursor != null) {
            start(done.part, done.nextCursor);
        }
        return done.result;
    }

    private void start(int part, @Nullable String cursor) {
        underWay.add(CompletableFuture.supplyAsync(
                () -> {
                    SensorState.Page page = fetch.page(part, cursor);
                    if (Boolean.FALSE.equals(page.complete())) {
                        throw new Refusal(
                                Refusal.Code.CONFLICT,
                                "the cluster lacks sensors, or is being restored or recovered; see status");
                    }
                    return new Done<>(part, page.nextCursor(), work.apply(page.sensors()));
                },
                Thread::startVirtualThread));
    }
}
