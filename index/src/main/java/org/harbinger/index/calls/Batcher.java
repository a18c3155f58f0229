package org.harbinger.index.calls;

import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.harbinger.runtime.Loop;

/**
 * Hands what any thread adds to one loop, in batches that are at least a gap apart. After a quiet spell an item goes at
 * once, so only a busy server trades latency for fewer frames and wake-ups.
 */
public final class Batcher<T> {
    private final Loop loop;
    private final long gapNanos;
    private final Consumer<List<T>> taker;
    private final Queue<T> items = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean due = new AtomicBoolean();

    public Batcher(Loop loop, long gapNanos, Consumer<List<T>> taker) {
        this.loop = loop;
        this.gapNanos = gapNanos;
        this.taker = taker;
    }

    public void add(T item) {
        items.add(item);
        wake();
    }

    private void wake() {
        if (!due.get() && due.compareAndSet(false, true)) {
            loop.execute(this::flush);
        }
    }

    private void flush() {
        List<T> batch = new ArrayList<>();
        for (T item = items.poll(); item != null; item = items.poll()) {
            batch.add(item);
        }
        if (!batch.isEmpty()) {
            loop.schedule(gapNanos, this::flush);
            taker.accept(batch);
            return;
        }
        due.set(false);
        if (!items.isEmpty()) {
            wake();
        }
    }
}
