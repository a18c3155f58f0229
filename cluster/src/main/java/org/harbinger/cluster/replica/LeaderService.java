package org.harbinger.cluster.replica;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.harbinger.cluster.Rpc;
import org.harbinger.cluster.wire.LeaderReply;
import org.harbinger.cluster.wire.LeaderRequest;
import org.jspecify.annotations.Nullable;

/** Answers a {@link LeaderCall}: does what it asks if this replica leads, and otherwise says who might, or passes it on. */
final class LeaderService {
    private LeaderService() {}

    static CompletableFuture<LeaderReply> serve(@Nullable Replica replica, LeaderRequest request) {
        if (replica == null || replica.gate.isDropped()) {
            return CompletableFuture.completedFuture(LeaderReply.getDefaultInstance());
        }
        if (replica.isLeading() && request.hasCommand()) {
            return replica.propose(request.getCommand()).thenApply(LeaderService::done);
        }
        if (replica.isLeading() && isDone(replica, request)) {
            // A leader that has been replaced without knowing it must not report its own view as the group's.
            return replica.confirmRead().thenApply(_ -> done(ByteString.EMPTY));
        }
        LeaderReply redirection = redirection(replica);
        if (!request.getUnreachedList().contains(redirection.getLeader())) {
            return CompletableFuture.completedFuture(redirection);
        }
        return passOn(replica.server.rpc(), redirection.getLeader(), request)
                .exceptionallyCompose(failure -> Outages.isForWantOfLeader(failure)
                        ? CompletableFuture.completedFuture(redirection)
                        : CompletableFuture.failedFuture(failure));
    }

    /** Tries once, and names nobody as unreached, so it goes no further. */
    private static CompletableFuture<LeaderReply> passOn(Rpc rpc, String leader, LeaderRequest request) {
        ByteString bytes = request.toBuilder().clearUnreached().build().toByteString();
        return rpc.call(leader, Services.LEADER, bytes, Duration.ofNanos(LeaderCall.LONGEST_ATTEMPT_NANOS))
                .thenApply(reply -> Services.parse(LeaderReply.parser(), reply));
    }

    private static LeaderReply redirection(Replica replica) {
        String obstacle = replica.gate.hasLongLackedLeader() ? replica.status().waiting() : null;
        return LeaderReply.newBuilder()
                .setLeader(Objects.requireNonNullElse(replica.leader(), ""))
                .setObstacle(Objects.requireNonNullElse(obstacle, ""))
                .setMayVote(replica.gate.isOpen()
                        && replica.isVoter()
                        && !replica.server.log().isStalled())
                .addAllVoters(replica.status().voters())
                .setMembershipIndex(replica.core.state.committedGroupMembers().getLogIndex())
                .build();
    }

    /** Whether the request is fulfilled; if not, does the next thing for it. */
    private static boolean isDone(Replica replica, LeaderRequest request) {
        if (request.hasPlace()
                && !replica.placement.isInPlace(request.getPlace().getServersList())) {
            replica.step(() -> replica.placement.step(request.getPlace()));
            return false;
        }
        if (request.hasMoveLeaderTo() && !request.getMoveLeaderTo().equals(replica.seat.server())) {
            replica.step(() -> replica.elections.handOverIfHarmless(request.getMoveLeaderTo()));
            return false;
        }
        return true;
    }

    private static LeaderReply done(ByteString result) {
        return LeaderReply.newBuilder().setResult(result).build();
    }
}
