package org.harbinger.cluster.replica;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.harbinger.cluster.Rpc;
import org.harbinger.cluster.wire.Batch;
import org.harbinger.cluster.wire.Envelope;
import org.harbinger.runtime.Beat;
import org.harbinger.runtime.Cancellable;
import org.harbinger.runtime.Loop;
import org.jspecify.annotations.Nullable;

/** Gathers what one loop's groups send during a turn of the loop into one frame for each server. Nothing
 * leaves during the task that adds it, which {@link ReadState} relies on. Each server gets its envelopes in the order of adding. */
final class Outbox {
    private static final int MAX_BATCH_BYTES = 1 << 20;

    /** What waits for one server. */
    private static final class Pending {
        final Batch.Builder batch = Batch.newBuilder();
        long sizeBytes;
        boolean isDue;
    }

    private final Loop loop;
    private final Rpc rpc;
    private final int service;
    private final Map<String, Pending> pending = new LinkedHashMap<>();
    private final List<Map.Entry<String, Pending>> full = new ArrayList<>();
    private boolean flushDue;
    private @Nullable Cancellable lastCall;

    Outbox(Loop loop, Rpc rpc, int service) {
        this.loop = loop;
        this.rpc = rpc;
        this.service = service;
    }

    void add(String server, Envelope envelope) {
        add(server, envelope, true);
    }

    /** Adds an envelope that is not worth a frame of its own while others go there anyway. It waits for one for a beat at most. */
    void addUnhurried(String server, Envelope envelope) {
        add(server, envelope, false);
    }

    private void add(String server, Envelope envelope, boolean hurried) {
        if (!loop.inLoop()) {
            // Thrown on the loop, where it halts the process. Here, a future would swallow it.
            IllegalStateException misuse = new IllegalStateException("a message was sent from outside its loop");
            loop.execute(() -> {
                throw misuse;
            });
            return;
        }
        Pending waiting = pending.computeIfAbsent(server, _ -> new Pending());
        waiting.batch.addEnvelopes(envelope);
        waiting.sizeBytes += envelope.getSerializedSize();
        waiting.isDue |= hurried || waiting.sizeBytes >= MAX_BATCH_BYTES;
        if (waiting.sizeBytes >= MAX_BATCH_BYTES) {
            pending.remove(server);
            full.add(Map.entry(server, waiting));
        }
        if (waiting.isDue && !flushDue) {
            flushDue = true;
            loop.execute(this::flush);
        } else if (!waiting.isDue && lastCall == null) {
            lastCall = loop.schedule(Beat.PERIOD_NANOS, this::flushAll);
        }
    }

    private void flushAll() {
        lastCall = null;
        pending.values().forEach(waiting -> waiting.isDue = true);
        sendDue();
    }

    private void flush() {
        flushDue = false;
        sendDue();
        if (pending.isEmpty() && lastCall != null) {
            lastCall.cancel();
            lastCall = null;
        }
    }

    private void sendDue() {
        full.forEach(batch -> send(batch.getKey(), batch.getValue()));
        full.clear();
        pending.forEach((server, waiting) -> {
            if (waiting.isDue) {
                send(server, waiting);
            }
        });
        pending.values().removeIf(waiting -> waiting.isDue);
    }

    private void send(String server, Pending waiting) {
        rpc.send(server, service, waiting.batch.build().toByteString());
    }
}
