package org.harbinger.index.probe;

import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.harbinger.cluster.Rpc;
import org.harbinger.index.calls.Batcher;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.Service;
import org.harbinger.index.search.wire.AskReads;
import org.harbinger.index.search.wire.AskReadsBatch;
import org.harbinger.index.search.wire.ReadsReply;
import org.harbinger.index.search.wire.ReadsReplyBatch;
import org.harbinger.runtime.Loop;

/** Takes the asks of waiting queries to this server's leaders, and sends back together the replies that are ready. */
public final class ReadRequests implements Rpc.Handler {
    private static final long REPLY_GAP_NANOS = 2_000_000;

    private record Addressed(String server, ReadsReply reply) {}

    private final Rpc rpc;
    private final BatchTimer batchTimer;
    private final Function<AskReads, CompletableFuture<ReadsReply>> leaders;
    private final Batcher<Addressed> replies;

    /** {@code leaders} fails an ask for a shard that this server does not lead. */
    public ReadRequests(
            Rpc rpc, Loop loop, BatchTimer batchTimer, Function<AskReads, CompletableFuture<ReadsReply>> leaders) {
        this.rpc = rpc;
        this.batchTimer = batchTimer;
        this.leaders = leaders;
        this.replies = new Batcher<>(loop, REPLY_GAP_NANOS, this::send);
    }

    @Override
    public CompletableFuture<ByteString> handle(String fromServer, ByteString request) {
        for (AskReads ask : Futures.parse(AskReadsBatch.parser(), request).getAsksList()) {
            leaders.apply(ask).whenComplete((reply, failure) -> {
                ReadsReply.Builder answer = failure == null
                        ? reply.toBuilder()
                        : ReadsReply.newBuilder().setNotLeading(true);
                replies.add(new Addressed(
                        fromServer, answer.setTicket(ask.getTicket()).build()));
            });
        }
        // The receipt leaves along with the beat's entries.
        return CompletableFuture.supplyAsync(() -> ByteString.EMPTY, batchTimer);
    }

    private void send(List<Addressed> ready) {
        Map<String, ReadsReplyBatch.Builder> byServer = new LinkedHashMap<>();
        ready.forEach(one -> byServer.computeIfAbsent(one.server, _ -> ReadsReplyBatch.newBuilder())
                .addReplies(one.reply));
        byServer.forEach((server, batch) ->
                rpc.send(server, Service.SENSORS_READ.number(), batch.build().toByteString()));
    }
}
