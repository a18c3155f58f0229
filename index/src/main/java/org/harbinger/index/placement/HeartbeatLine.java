package org.harbinger.index.placement;

import com.google.protobuf.ByteString;
import java.time.Duration;
import org.harbinger.cluster.Rpc;
import org.harbinger.index.calls.Service;
import org.harbinger.index.placement.wire.Heartbeat;

/**
 * Carries heartbeats to the metadata leader, as long as that answers them. A server that it hears and cannot reach would be
 * given work that never arrives. So such a server only pings it, and comes to count as down. Thread-safe.
 */
final class HeartbeatLine {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final int MOST_UNANSWERED = 5;

    private final Rpc rpc;
    private String leader = "";
    private int unanswered;

    HeartbeatLine(Rpc rpc) {
        this.rpc = rpc;
    }

    void send(String to, Heartbeat heartbeat) {
        var answer = isAnswering(to)
                ? rpc.call(to, Service.HEARTBEAT.number(), heartbeat.toByteString(), TIMEOUT)
                : rpc.call(to, Service.PING.number(), ByteString.EMPTY, TIMEOUT);
        answer.whenComplete((_, failure) -> note(to, failure == null));
    }

    private synchronized boolean isAnswering(String to) {
        if (!to.equals(leader)) {
            leader = to;
            unanswered = 0;
        }
        return unanswered < MOST_UNANSWERED;
    }

    private synchronized void note(String to, boolean answered) {
        if (to.equals(leader)) {
            unanswered = answered ? 0 : unanswered + 1;
        }
    }
}
