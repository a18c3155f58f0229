package org.harbinger.index.probe;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.harbinger.api.ClusterGeneration;
import org.harbinger.protocol.wire.Report;
import org.harbinger.protocol.wire.Request;
import org.harbinger.runtime.Endpoint;
import org.harbinger.runtime.Identity;
import org.harbinger.runtime.Network;
import org.harbinger.runtime.Peer;
import org.harbinger.runtime.Role;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A server's one way to the gateways. It hands each report to the prober that asked, on the connection's thread. */
public final class GatewayPort {
    private static final Logger LOG = LoggerFactory.getLogger(GatewayPort.class);

    private final Map<Long, Consumer<Report>> listeners = new ConcurrentHashMap<>();
    private final AtomicLong malformed = new AtomicLong();
    private final Supplier<ClusterGeneration> generation;
    private final Endpoint endpoint;

    public GatewayPort(Network network, Supplier<ClusterGeneration> generation) {
        this.generation = generation;
        endpoint = network.dial(this::receive);
    }

    void listen(long sender, Consumer<Report> listener) {
        listeners.put(sender, listener);
    }

    void leave(long sender) {
        listeners.remove(sender);
    }

    void close() {
        endpoint.close();
    }

    void send(String address, Request request) {
        ClusterGeneration own = generation.get();
        Request stamped = request.toBuilder()
                .setCluster(own.cluster())
                .setGeneration(own.number())
                .build();
        endpoint.send(address, new Identity(Role.GATEWAY, request.getGateway()), stamped.toByteArray());
    }

    private void receive(Peer from, byte[] frame) {
        if (from.role() != Role.GATEWAY) {
            return;
        }
        try {
            Report report = Reports.parse(frame);
            Consumer<Report> listener = listeners.get(report.getSender());
            if (listener != null && from.mayBe(report.getGateway())) {
                listener.accept(report);
            }
        } catch (IOException e) {
            // One gateway could otherwise fill the log.
            if (Long.bitCount(malformed.incrementAndGet()) == 1) {
                LOG.warn("Ignored a malformed report from a gateway, {} so far: {}", malformed.get(), e.getMessage());
            }
        }
    }
}
