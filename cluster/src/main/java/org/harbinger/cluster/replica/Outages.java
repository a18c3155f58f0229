package org.harbinger.cluster.replica;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.harbinger.cluster.ClusterException;
import org.harbinger.cluster.ClusterException.Reason;
import org.harbinger.cluster.wire.LeaderReply;
import org.harbinger.cluster.wire.LeaderRequest;
import org.jspecify.annotations.Nullable;

/**
 * Tells a group that waits for a server or the operator from one that is about to elect a leader, so that callers need
 * not wait for the first. It asks a group's servers only while calls to it are slow or failing, and at most twice a
 * second. Thread-safe.
 */
final class Outages {
    private static final long CHECK_NANOS = Duration.ofMillis(250).toNanos();
    private static final long ASK_EVERY_NANOS = Duration.ofMillis(500).toNanos();
    private static final Duration ASK_TIMEOUT = Duration.ofMillis(750);
    private static final long FORGET_NANOS = Duration.ofSeconds(2).toNanos();
    private static final long SILENCE_NANOS = Duration.ofSeconds(3).toNanos();

    /** What is known of one group whose calls are in trouble. */
    private static final class Inquiry {
        long askedNanos;
        long heardNanos;
        boolean asking;

        @Nullable
        String obstacle;
    }

    private final LocalServer server;
    private final Map<Long, Inquiry> inquiries = new HashMap<>();

    Outages(LocalServer server) {
        this.server = server;
    }

    /** See {@link org.harbinger.cluster.Replicas#unlessStuck}. */
    <T> CompletableFuture<T> guard(long group, List<String> servers, CompletableFuture<T> call) {
        CompletableFuture<T> result = new CompletableFuture<>();
        call.whenComplete((value, failure) -> {
            if (failure == null) {
                result.complete(value);
            } else if (!isForWantOfLeader(failure) || !failIfStuck(group, servers, result)) {
                result.completeExceptionally(failure);
            }
        });
        // A call that has been given up must stop trying, or it could take effect long after its caller was refused.
        result.whenComplete((_, _) -> call.cancel(false));
        watch(group, servers, result);
        return result;
    }

    static boolean isForWantOfLeader(Throwable failure) {
        Reason reason = ClusterException.of(failure).reason();
        return reason == Reason.UNAVAILABLE || reason == Reason.TIMEOUT;
    }

    private void watch(long group, List<String> servers, CompletableFuture<?> result) {
        if (!result.isDone()) {
            server.host().loops().getFirst().schedule(CHECK_NANOS, () -> {
                if (!result.isDone() && !failIfStuck(group, servers, result)) {
                    watch(group, servers, result);
                }
            });
        }
    }

    private boolean failIfStuck(long group, List<String> servers, CompletableFuture<?> result) {
        String obstacle = obstacleOf(group, servers);
        return obstacle != null
                && result.completeExceptionally(
                        new ClusterException(Reason.NO_MAJORITY, "group " + group + " cannot go on; " + obstacle));
    }

    private synchronized @Nullable String obstacleOf(long group, List<String> servers) {
        long nowNanos = server.nowNanos();
        inquiries.values().removeIf(old -> nowNanos - old.askedNanos > FORGET_NANOS);
        Inquiry inquiry = inquiries.get(group);
        if (inquiry == null) {
            inquiry = new Inquiry();
            inquiry.heardNanos = nowNanos;
            inquiries.put(group, inquiry);
        } else if (inquiry.asking || nowNanos - inquiry.askedNanos < ASK_EVERY_NANOS) {
            return inquiry.obstacle;
        }
        inquiry.askedNanos = nowNanos;
        inquiry.asking = true;
        ask(group, servers, inquiry);
        return inquiry.obstacle;
    }

    private void ask(long group, List<String> servers, Inquiry inquiry) {
        var question = LeaderRequest.newBuilder().setGroup(group).build().toByteString();
        List<CompletableFuture<LeaderReply>> replies = new ArrayList<>();
        for (String name : servers) {
            replies.add(server.rpc()
                    .call(name, Services.LEADER, question, ASK_TIMEOUT)
                    .thenApply(bytes -> Services.parse(LeaderReply.parser(), bytes))
                    .exceptionally(_ -> LeaderReply.getDefaultInstance()));
        }
        CompletableFuture.allOf(replies.toArray(CompletableFuture<?>[]::new))
                .thenRun(() -> conclude(
                        inquiry,
                        servers,
                        replies.stream()
                                .map(CompletableFuture::join)
                                .filter(reply -> reply.hasResult() || reply.getVotersCount() > 0)
                                .toList()));
    }

    /** The group is stuck if those that answer have long had no leader and cannot elect one, or if none answers. */
    private synchronized void conclude(Inquiry inquiry, List<String> servers, List<LeaderReply> replies) {
        inquiry.asking = false;
        if (!replies.isEmpty()) {
            inquiry.heardNanos = server.nowNanos();
            long electors = replies.stream().filter(LeaderReply::getMayVote).count();
            boolean stuck = replies.stream()
                    .noneMatch(reply -> reply.getObstacle().isEmpty() || 2 * electors > reply.getVotersCount());
            inquiry.obstacle = stuck ? replies.getFirst().getObstacle() : null;
        } else if (server.nowNanos() - inquiry.heardNanos > SILENCE_NANOS) {
            inquiry.obstacle = "no answer from " + String.join(", ", servers);
        }
    }
}
