package org.harbinger.index.search;

import com.google.protobuf.ByteString;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.harbinger.runtime.ByteBudget;
import org.harbinger.runtime.FairQueue;

/**
 * Charges an app for the messages that carry its queries to other servers, at both ends, until their replies. A shape makes each
 * up to 160 kB, and there is one for every shard. If there is no room the call fails as busy.
 */
final class MessageCharges {
    /** One that is smaller takes no more than the rest of its job, and jobs are limited. */
    private static final int LARGE_BYTES = 2 << 10;

    private MessageCharges() {}

    /** A query that is alone is never refused for this, however many shards it asks. Cancelling the result cancels the call. */
    static CompletableFuture<ByteString> sending(
            ByteString message, FairQueue.Job job, Supplier<CompletableFuture<ByteString>> call) {
        if (message.size() < LARGE_BYTES) {
            return call.get();
        }
        long bytes = job.affordable(message.size());
        if (!job.hold(bytes)) {
            return CompletableFuture.failedFuture(LocalParts.busy());
        }
        CompletableFuture<ByteString> reply = call.get();
        reply.whenComplete((_, _) -> job.release(bytes));
        return reply;
    }

    /** Call it on the network's thread, so that messages cannot pile up before a busy loop. */
    static CompletableFuture<ByteString> serving(
            ByteString message, String app, FairQueue queue, Supplier<CompletableFuture<ByteString>> work) {
        if (message.size() < LARGE_BYTES) {
            return work.get();
        }
        ByteBudget.Charge charge = queue.budget().open(app, ByteBudget.Share.LARGE);
        return charge.add(message.size())
                ? work.get().whenComplete((_, _) -> charge.close())
                : CompletableFuture.failedFuture(LocalParts.busy());
    }
}
