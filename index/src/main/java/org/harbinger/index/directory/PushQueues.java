package org.harbinger.index.directory;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.shard.wire.Command;
import org.harbinger.index.shard.wire.Observe;
import org.harbinger.index.shard.wire.Push;
import org.harbinger.index.shard.wire.PushFate;
import org.harbinger.runtime.Clock;

/**
 * Takes pushes to their shards by group commit: a shard has one entry of this server's under way, and all that comes meanwhile shares
 * the next. So a shard that is slow holds up no other. What waits here belongs to open requests, which bounds it. Thread-safe.
 */
final class PushQueues {
    /** About 15 kB, which a replica still looks through to keep its lease for the places that they do not touch. */
    static final int ENTRY_PUSHES = 400;

    private record Waiting(List<Push> pushes, CompletableFuture<List<PushFate>> fates) {}

    private final ShardCalls shards;
    private final Clock clock;
    /** By group. One that is here has an entry under way. */
    private final Map<Long, Deque<Waiting>> queues = new HashMap<>();

    PushQueues(ShardCalls shards, Clock clock) {
        this.shards = shards;
        this.clock = clock;
    }

    /** Commits up to {@link #ENTRY_PUSHES}, and gives the fate of each. Tries once. */
    CompletableFuture<List<PushFate>> submit(long group, List<Push> pushes) {
        Waiting waiting = new Waiting(pushes, new CompletableFuture<>());
        boolean idle;
        synchronized (this) {
            idle = !queues.containsKey(group);
            queues.computeIfAbsent(group, _ -> new ArrayDeque<>()).add(waiting);
        }
        if (idle) {
            sendNext(group);
        }
        return waiting.fates;
    }

    private void sendNext(long group) {
        List<Waiting> batch = take(group, ENTRY_PUSHES);
        if (batch.isEmpty()) {
            return;
        }
        Observe.Builder observe = Observe.newBuilder().setAtMs(clock.wallMillis());
        batch.forEach(waiting -> observe.addAllPushes(waiting.pushes));
        var _ = Futures.attempt(() -> shards.submit(group, Command.newBuilder().setObserve(observe)))
                .whenComplete((applied, failure) -> {
                    if (failure != null) {
                        // Those behind it would each wait as long to find out the same.
                        batch.addAll(take(group, Integer.MAX_VALUE));
                        batch.forEach(waiting -> waiting.fates.completeExceptionally(failure));
                        return;
                    }
                    sendNext(group);
                    int from = 0;
                    for (Waiting waiting : batch) {
                        int to = from + waiting.pushes.size();
                        waiting.fates.complete(applied.getPushesList().subList(from, to));
                        from = to;
                    }
                });
    }

    /** The group is idle again if this gives nothing, or is asked for everything. */
    private synchronized List<Waiting> take(long group, int mostPushes) {
        Deque<Waiting> queue = queues.getOrDefault(group, new ArrayDeque<>());
        List<Waiting> batch = new ArrayList<>();
        for (int room = mostPushes; !queue.isEmpty() && queue.getFirst().pushes.size() <= room; ) {
            batch.add(queue.removeFirst());
            room -= batch.getLast().pushes.size();
        }
        if (batch.isEmpty() || mostPushes == Integer.MAX_VALUE) {
            queues.remove(group);
        }
        return batch;
    }
}
