package org.harbinger.cluster.replica;

import java.util.LinkedHashMap;
import java.util.Map;
import org.harbinger.cluster.Rpc;
import org.harbinger.cluster.wire.Batch;
import org.harbinger.cluster.wire.Envelope;
import org.harbinger.runtime.Loop;

/** Gathers what one loop's groups send during a turn of the loop into one frame for each server. */
final class Outbox {
    private static final int MAX_BATCH_BYTES = 1 << 20;

    /** What waits for one server. */
    private static final class Pending {
        final Batch.Builder batch = Batch.newBuilder();
        long sizeBytes;
    }

    private final Loop loop;
    private final Rpc rpc;
    private final Map<String, Pending> pending = new LinkedHashMap<>();
    private boolean flushDue;

    Outbox(Loop loop, Rpc rpc) {
        this.loop = loop;
        this.rpc = rpc;
    }

    void add(String server, Envelope envelope) {
        Pending waiting = pending.computeIfAbsent(server, _ -> new Pending());
        waiting.batch.addEnvelopes(envelope);
        waiting.sizeBytes += envelope.getSerializedSize();
        if (waiting.sizeBytes >= MAX_BATCH_BYTES) {
            pending.remove(server);
            send(server, waiting);
        } else if (!flushDue) {
            flushDue = true;
            loop.execute(this::flush);
        }
    }

    private void flush() {
        flushDue = false;
        pending.forEach(this::send);
        pending.clear();
    }

    private void send(String server, Pending waiting) {
        rpc.send(server, Services.BATCH, waiting.batch.build().toByteString());
    }
}
