package org.harbinger.cluster.replica;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.harbinger.cluster.ClusterException;
import org.harbinger.cluster.ClusterException.Reason;
import org.harbinger.cluster.wire.LeaderReply;
import org.harbinger.cluster.wire.LeaderRequest;
import org.harbinger.cluster.wire.PlacementStep;
import org.harbinger.runtime.Cancellable;
import org.jspecify.annotations.Nullable;

/**
 * One request on its way to a group's leader, wherever that is. Runs on the loop of its group.
 *
 * <p>A large write can take seconds, and repeating it early would add to the load that delays it. So each attempt that
 * times out doubles the next one's time, and a local replica that sees a new leader cuts the wait short.
 *
 * <p>A leader that only this server cannot reach stays the leader. So a command goes to another replica, which passes it on.
 */
final class LeaderCall {
    private static final long FIRST_ATTEMPT_NANOS = Duration.ofMillis(1_500).toNanos();
    static final long LONGEST_ATTEMPT_NANOS = 8 * FIRST_ATTEMPT_NANOS;
    private static final long WATCH_NANOS = Duration.ofMillis(200).toNanos();
    private static final long MIN_PAUSE_NANOS = Duration.ofMillis(5).toNanos();

    private final LocalServer server;
    private final ReplicaLane lane;
    private final UnreachedServers unreached;
    private final long deadlineNanos;
    private final CompletableFuture<ByteString> result = new CompletableFuture<>();
    private final List<String> candidates;
    private LeaderRequest request;
    private long attemptNanos = FIRST_ATTEMPT_NANOS;
    private long pauseNanos = MIN_PAUSE_NANOS;
    private int attempts;
    private Cancellable watch = () -> {};
    private ClusterException lastFailure;

    LeaderCall(
            LocalServer server,
            ReplicaLane lane,
            UnreachedServers unreached,
            LeaderRequest request,
            List<String> hints,
            Duration timeout) {
        this.server = server;
        this.lane = lane;
        this.unreached = unreached;
        this.request = request;
        this.candidates = new ArrayList<>(hints);
        this.deadlineNanos = server.nowNanos() + timeout.toNanos();
        this.lastFailure = noLeader();
    }

    /** Thread-safe. */
    CompletableFuture<ByteString> start() {
        lane.loop.execute(() -> attempt(localLeader()));
        return result;
    }

    private void attempt(@Nullable String preferred) {
        long leftNanos = deadlineNanos - server.nowNanos();
        if (leftNanos <= 0 || result.isDone()) {
            result.completeExceptionally(lastFailure);
            return;
        }
        int attempt = ++attempts;
        List<String> avoided = request.hasCommand() ? unreached.among(candidates) : List.of();
        String target = preferred != null && !avoided.contains(preferred) ? preferred : nextCandidate(avoided);
        String leaderBefore = localLeader();
        watch = lane.loop.repeat(WATCH_NANOS, () -> {
            String leader = localLeader();
            if (leader != null && !leader.equals(target) && !leader.equals(leaderBefore)) {
                watch.cancel();
                attempt(leader);
            }
        });
        Duration timeout = Duration.ofNanos(Math.min(attemptNanos, leftNanos));
        LeaderRequest sent = request.toBuilder()
                .addAllUnreached(target.equals(server.name()) ? List.of() : avoided)
                .build();
        server.rpc()
                .call(target, Services.LEADER, sent.toByteString(), timeout)
                .thenApply(reply -> Services.parse(LeaderReply.parser(), reply))
                .whenComplete((reply, failure) -> lane.loop.execute(() -> {
                    if (attempt == attempts) {
                        watch.cancel();
                        if (failure == null) {
                            replied(target, reply);
                        } else {
                            failed(target, ClusterException.of(failure));
                        }
                    }
                }));
    }

    private void replied(String target, LeaderReply reply) {
        if (reply.hasResult()) {
            result.complete(reply.getResult());
            return;
        }
        reply.getVotersList().stream()
                .filter(voter -> !candidates.contains(voter))
                .forEach(candidates::add);
        String leader = reply.getLeader().isEmpty() ? null : reply.getLeader();
        if (target.equals(leader)) {
            lastFailure =
                    new ClusterException(Reason.TIMEOUT, "group " + request.getGroup() + " did not finish in time");
            if (request.hasPlace() && request.getPlace().getMembershipIndex() != reply.getMembershipIndex()) {
                PlacementStep.Builder step =
                        request.getPlace().toBuilder().setMembershipIndex(reply.getMembershipIndex());
                request = request.toBuilder().setPlace(step).build();
                pauseNanos = MIN_PAUSE_NANOS;
            }
        } else if (lastFailure.reason() != Reason.DISK_FULL) {
            lastFailure = noLeader();
        }
        retry(leader);
    }

    private void failed(String target, ClusterException failure) {
        lastFailure = failure;
        if (Outages.isForWantOfLeader(failure)) {
            unreached.note(target);
        }
        switch (failure.reason()) {
            case FAILED -> result.completeExceptionally(failure);
            case BUSY -> retry(target);
            case TIMEOUT -> {
                attemptNanos = Math.min(2 * attemptNanos, LONGEST_ATTEMPT_NANOS);
                retry(null);
            }
            case NOT_LEADER, UNAVAILABLE, DISK_FULL, NO_MAJORITY -> retry(null);
        }
    }

    private void retry(@Nullable String preferred) {
        lane.loop.schedule(pauseNanos, () -> attempt(preferred));
        pauseNanos = Math.min(2 * pauseNanos, WATCH_NANOS);
    }

    private @Nullable String localLeader() {
        Replica replica = lane.replica(request.getGroup());
        return replica == null ? null : replica.leader();
    }

    /** One that is {@code avoided} only if there is no other server to ask. */
    private String nextCandidate(List<String> avoided) {
        if (candidates.isEmpty()) {
            return server.name();
        }
        boolean hasChoice = candidates.stream().anyMatch(one -> !avoided.contains(one) && !one.equals(server.name()));
        do {
            Collections.rotate(candidates, -1);
        } while (hasChoice && avoided.contains(candidates.getLast()));
        return candidates.getLast();
    }

    private ClusterException noLeader() {
        return new ClusterException(Reason.UNAVAILABLE, "group " + request.getGroup() + " has no leader");
    }
}
