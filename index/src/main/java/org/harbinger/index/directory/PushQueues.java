package org.harbinger.index.directory;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.harbinger.api.Refusal;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.RequestArrival;
import org.harbinger.index.metadata.MetadataCache;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.shard.wire.Command;
import org.harbinger.index.shard.wire.Observe;
import org.harbinger.index.shard.wire.Push;
import org.harbinger.index.shard.wire.PushFate;
import org.harbinger.index.shard.wire.PushSender;
import org.harbinger.runtime.Clock;

/**
 * Takes pushes to their shards by group commit: a shard has one entry of this server's under way, and all that comes meanwhile shares
 * the next. So a shard that is slow holds up no other. What waits here belongs to open requests, which bounds it. Thread-safe.
 *
 * <p>A request's key is judged again as its pushes leave, and the entry names it for the shard's leader to judge too.
 */
final class PushQueues {
    /** About 15 kB, which a replica still looks through to keep its lease for the places that they do not touch. */
    static final int ENTRY_PUSHES = 400;

    private record Waiting(
            List<Push> pushes,
            List<RequestArrival> requests,
            Set<String> heldBack,
            CompletableFuture<List<PushFate>> fates) {}

    private final ShardCalls shards;
    private final MetadataCache metadata;
    private final Clock clock;
    /** By group. One that is here has an entry under way. */
    private final Map<Long, Deque<Waiting>> queues = new HashMap<>();

    PushQueues(ShardCalls shards, MetadataCache metadata, Clock clock) {
        this.metadata = metadata;
        this.shards = shards;
        this.clock = clock;
    }

    /**
     * Commits up to {@link #ENTRY_PUSHES}, and gives the fate of each. Tries once.
     *
     * @param requests has the request of each push
     * @param heldBack a thread-safe set that is shared by calls whose pushes must keep their order. It gathers the sensors that have a
     *     push to be tried again. Their later pushes would overtake that, so they are left for the next try too.
     */
    CompletableFuture<List<PushFate>> submit(
            long group, List<Push> pushes, List<RequestArrival> requests, Set<String> heldBack) {
        Waiting waiting = new Waiting(pushes, requests, heldBack, new CompletableFuture<>());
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
        var _ = Futures.attempt(() -> shards.submit(group, Command.newBuilder().setObserve(entryOf(batch))))
                .whenComplete((applied, failure) -> {
                    if (failure != null) {
                        // Those behind it would each wait as long to find out the same.
                        batch.addAll(abandon(group, batch));
                        batch.forEach(waiting -> waiting.fates.completeExceptionally(failure));
                        return;
                    }
                    holdBackAfter(batch, applied.getPushesList());
                    sendNext(group);
                    int from = 0;
                    for (Waiting waiting : batch) {
                        int to = from + waiting.pushes.size();
                        waiting.fates.complete(applied.getPushesList().subList(from, to));
                        from = to;
                    }
                });
    }

    private static void holdBackAfter(List<Waiting> batch, List<PushFate> fates) {
        Iterator<PushFate> fate = fates.iterator();
        for (Waiting waiting : batch) {
            for (Push push : waiting.pushes) {
                if (fate.next() == PushFate.PUSH_FATE_NOT_HERE) {
                    waiting.heldBack.add(push.getId());
                }
            }
        }
    }

    /** Gives what waits behind an entry that has failed. The group is then idle, and a caller may have more to submit. */
    private synchronized List<Waiting> abandon(long group, List<Waiting> failed) {
        List<Waiting> behind = take(group, Integer.MAX_VALUE);
        Stream.concat(failed.stream(), behind.stream())
                .forEach(waiting -> waiting.pushes.forEach(push -> waiting.heldBack.add(push.getId())));
        return behind;
    }

    /** A push that is held back or no longer allowed becomes one for no sensor. Its request then tries again, or gets its refusal. */
    private Observe.Builder entryOf(List<Waiting> batch) {
        Topology topology = metadata.topology();
        Observe.Builder observe = Observe.newBuilder().setAtMs(clock.wallMillis());
        List<Push> pushes = batch.stream()
                .flatMap(waiting -> waiting.pushes.stream()
                        .map(push -> waiting.heldBack.contains(push.getId()) ? Push.getDefaultInstance() : push))
                .toList();
        List<RequestArrival> requests =
                batch.stream().flatMap(waiting -> waiting.requests.stream()).toList();
        for (int from = 0, to = 0; from < pushes.size(); from = to) {
            while (to < pushes.size() && requests.get(to).equals(requests.get(from))) {
                to++;
            }
            PushSender.Builder sender = PushSender.newBuilder().setPushes(to - from);
            try {
                requests.get(from).requireSecret(topology.operatorTokenHash()).ifPresent(sender::setSecretHash);
                observe.addAllPushes(pushes.subList(from, to));
            } catch (Refusal _) {
                observe.addAllPushes(Collections.nCopies(to - from, Push.getDefaultInstance()));
            }
            observe.addSenders(sender);
        }
        return observe.setJudgedByVersion(topology.version());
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
