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
    /** A receipt only shows that this server is still up, so all of them leave together, this often. */
    private static final long RECEIPT_PERIOD_NANOS = 500_000_000;

    private record Addressed(String server, ReadsReply reply) {}

    private final Rpc rpc;
    private final Function<AskReads, CompletableFuture<ReadsReply>> leaders;
    private final List<Loop> loops;
    /** One for each loop, so that its replies leave in one packet with its notices of the entries that they waited for. */
    private final List<Batcher<Addressed>> replies;

    private volatile CompletableFuture<ByteString> nextReceipt = new CompletableFuture<>();

    /** {@code leaders} answers on one of the {@code loops}, or fails an ask for a shard that this server does not lead. */
    public ReadRequests(Rpc rpc, List<Loop> loops, Function<AskReads, CompletableFuture<ReadsReply>> leaders) {
        this.rpc = rpc;
        this.leaders = leaders;
        this.loops = loops;
        this.replies =
                loops.stream().map(loop -> new Batcher<>(loop, 0, this::send)).toList();
        loops.getFirst().repeat(RECEIPT_PERIOD_NANOS, this::sendReceipts);
    }

    private void sendReceipts() {
        CompletableFuture<ByteString> due = nextReceipt;
        nextReceipt = new CompletableFuture<>();
        due.complete(ByteString.EMPTY);
    }

    @Override
    public CompletableFuture<ByteString> handle(String fromServer, ByteString request) {
        for (AskReads ask : Futures.parse(AskReadsBatch.parser(), request).getAsksList()) {
            leaders.apply(ask).whenComplete((reply, failure) -> {
                ReadsReply.Builder answer = failure == null
                        ? reply.toBuilder()
                        : ReadsReply.newBuilder().setNotLeading(true);
                nearestBatcher()
                        .add(new Addressed(
                                fromServer, answer.setTicket(ask.getTicket()).build()));
            });
        }
        return nextReceipt;
    }

    private Batcher<Addressed> nearestBatcher() {
        for (int i = 1; i < loops.size(); i++) {
            if (loops.get(i).inLoop()) {
                return replies.get(i);
            }
        }
        return replies.getFirst();
    }

    private void send(List<Addressed> ready) {
        Map<String, ReadsReplyBatch.Builder> byServer = new LinkedHashMap<>();
        ready.forEach(one -> byServer.computeIfAbsent(one.server, _ -> ReadsReplyBatch.newBuilder())
                .addReplies(one.reply));
        byServer.forEach((server, batch) ->
                rpc.send(server, Service.SENSORS_READ.number(), batch.build().toByteString()));
    }
}
