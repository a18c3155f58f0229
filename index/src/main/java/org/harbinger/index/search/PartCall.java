package org.harbinger.index.search;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.Refusal;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.Service;
import org.harbinger.index.search.wire.PartReply;

/** Gets one part from another server. If none has it, that is a missing part: only overload fails the call. */
final class PartCall extends ReplicaCall<ShardPart> {
    static final long REPLY_MILLIS = 4_000;

    private final PartRequest request;
    private final QueryExecution execution;

    PartCall(PeerLinks peers, PartRequest request, List<String> members, QueryExecution execution) {
        super(
                peers,
                members,
                execution.job(),
                Service.PART,
                request.query(),
                0,
                Math.min(request.waitLeftMillis() + REPLY_MILLIS, execution.timeoutLeftNanos() / 1_000_000));
        this.request = request;
        this.execution = execution;
    }

    CompletableFuture<ShardPart> send() {
        start(null);
        return result;
    }

    /** Asks {@code server} first. */
    CompletableFuture<ShardPart> sendTo(String server) {
        prefer(server);
        return send();
    }

    /** Waits only briefly for a better part than this: one replica's patience has been spent already. */
    CompletableFuture<ShardPart> sendAfter(ShardPart unconfirmed) {
        start(unconfirmed);
        return result;
    }

    @Override
    ByteString message(Attempt attempt) {
        return PartCodec.encode(wantsSecondOpinion() ? request.withoutWait() : request)
                .toByteString();
    }

    @Override
    void read(ByteString reply, Attempt attempt) {
        job.release(heapBytes(reply)); // Its round counts it from here on.
        ShardPart part = PartCodec.decode(Futures.parse(PartReply.parser(), reply), attempt.sentNanos());
        boolean unconfirmed = part.standing() == ShardPart.Standing.UNCONFIRMED;
        if (part.standing() == ShardPart.Standing.MISSING || (unconfirmed && wantsSecondOpinion())) {
            attempt.lacked("it has no current replica");
        } else {
            attempt.answered(part);
        }
    }

    @Override
    protected boolean isWhole(ShardPart part) {
        return part.standing() != ShardPart.Standing.UNCONFIRMED;
    }

    @Override
    protected void stranded() {
        if (execution.isOverdue()) {
            giveUp();
        }
    }

    @Override
    protected void failed(Refusal refusal) {
        if (refusal.code() == Refusal.Code.OVER_QUOTA || job.isClosed()) {
            result.completeExceptionally(Refusal.overloaded());
        } else {
            result.complete(ShardPart.without(ShardPart.Standing.MISSING, request.fromCell(), request.toCell()));
        }
    }
}
