package org.harbinger.protocol;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import org.harbinger.protocol.wire.WakeUp;
import org.harbinger.runtime.Loop;

/**
 * Passes sensors' wake-ups on to the servers that listen. A gateway does not know which of them leads a sensor's shard, so each
 * gets all. Nothing is kept or repeated: a wake-up that is lost costs one chance of a read. Only {@link #awake} is for any thread.
 *
 * @param <A> where a listener's reports go
 */
final class WakeUps<A> implements Radio.Listener {
    /** Wake-ups that come within this time share a frame. */
    static final long GATHER_MILLIS = 50;

    static final long LONGEST_LISTEN_MILLIS = 60_000;
    static final int MOST_WAITING = 2_048;
    static final int MOST_LISTENERS = 1_024;

    private static final long LONGEST_AWAKE_MILLIS = 86_400_000;

    private record Wish<A>(A asker, long untilMillis) {}

    private final Loop loop;
    private final LongSupplier clockMillis;
    private final BiConsumer<A, List<WakeUp>> sender;
    private final Semaphore room = new Semaphore(MOST_WAITING);
    private final Map<Long, Wish<A>> wishes = new LinkedHashMap<>();
    private final List<WakeUp> gathered = new ArrayList<>();

    WakeUps(Loop loop, LongSupplier clockMillis, BiConsumer<A, List<WakeUp>> sender) {
        this.loop = loop;
        this.clockMillis = clockMillis;
        this.sender = sender;
    }

    /** Replaces the last wish of the same leader. */
    void listen(long leader, A asker, long forMillis) {
        dropExpired();
        if (wishes.size() < MOST_LISTENERS || wishes.containsKey(leader)) {
            wishes.put(leader, new Wish<>(asker, clockMillis.getAsLong() + Math.min(forMillis, LONGEST_LISTEN_MILLIS)));
        }
    }

    @Override
    public void awake(String sensor, long forMillis) {
        if (forMillis > 0 && room.tryAcquire()) {
            loop.execute(() -> gather(sensor, Math.min(forMillis, LONGEST_AWAKE_MILLIS)));
        }
    }

    private void gather(String sensor, long forMillis) {
        if (gathered.isEmpty()) {
            loop.schedule(GATHER_MILLIS * 1_000_000, this::send);
        }
        gathered.add(WakeUp.newBuilder()
                .setSensor(sensor)
                .setUntilMs(clockMillis.getAsLong() + forMillis)
                .build());
    }

    private void send() {
        List<WakeUp> woken = List.copyOf(gathered);
        gathered.clear();
        room.release(woken.size());
        dropExpired();
        wishes.values().forEach(wish -> sender.accept(wish.asker, woken));
    }

    private void dropExpired() {
        long nowMillis = clockMillis.getAsLong();
        wishes.values().removeIf(wish -> wish.untilMillis <= nowMillis);
    }
}
