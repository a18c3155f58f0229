package org.harbinger.index.feed;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.harbinger.cluster.ClusterException;
import org.harbinger.cluster.Rpc;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.RetryDeadline;
import org.harbinger.index.calls.Service;
import org.harbinger.index.feed.wire.FeedReply;
import org.harbinger.index.feed.wire.FeedRequest;
import org.harbinger.index.metadata.ShardRange;
import org.harbinger.runtime.Clock;

/** Asks a shard about its feed, at one replica after another. Thread-safe. */
final class ShardFeeds {
    private static final Duration OUTLINE_TIMEOUT = Duration.ofMillis(1_500);
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(4);
    private static final long SHUNNED_NANOS = 10_000_000_000L;

    private final Rpc rpc;
    private final Clock clock;

    /** When each server last let a request time out. */
    private final Map<String, Long> silentAtNanos = new ConcurrentHashMap<>();

    ShardFeeds(Rpc rpc, Clock clock) {
        this.rpc = rpc;
        this.clock = clock;
    }

    /** Fails in a way that is repeated if the shard's range is not the one in the metadata, as in the middle of a split. */
    CompletableFuture<FeedReply> ask(ShardRange shard, FeedRequest.Builder request) {
        long nowNanos = clock.monotonicNanos();
        silentAtNanos.values().removeIf(atNanos -> nowNanos - atNanos > SHUNNED_NANOS);
        List<String> silent =
                shard.members().stream().filter(silentAtNanos::containsKey).toList();
        List<String> servers = shard.members().stream()
                .sorted(Comparator.comparing((String server) -> silent.contains(server))
                        .thenComparing(server -> !server.equals(rpc.self())))
                .toList();
        return ask(servers, request.setGroup(shard.group()).build(), "it has no replica")
                .thenApply(reply -> {
                    if (reply.getFromCell() != shard.fromCell() || reply.getToCell() != shard.toCell()) {
                        throw RetryDeadline.notYet("the range of shard " + shard.group() + " is changing");
                    }
                    return reply;
                });
    }

    private CompletableFuture<FeedReply> ask(List<String> servers, FeedRequest request, String lastProblem) {
        if (servers.isEmpty()) {
            return CompletableFuture.failedFuture(
                    RetryDeadline.notYet("shard " + request.getGroup() + " gives no feed: " + lastProblem));
        }
        String server = servers.getFirst();
        Duration timeout = request.getUntil() == 0 ? OUTLINE_TIMEOUT : READ_TIMEOUT;
        return rpc.call(server, Service.FEED.number(), request.toByteString(), timeout)
                .thenApply(bytes -> Futures.parse(FeedReply.parser(), bytes))
                .exceptionallyCompose(failure -> {
                    ClusterException cause = ClusterException.of(failure);
                    if (cause.reason() == ClusterException.Reason.TIMEOUT) {
                        silentAtNanos.put(server, clock.monotonicNanos());
                    }
                    return ask(servers.subList(1, servers.size()), request, String.valueOf(cause.getMessage()));
                });
    }
}
