package org.harbinger.gateway;

import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.harbinger.protocol.Radio;
import org.harbinger.protocol.wire.Result;
import org.harbinger.runtime.Clock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reaches real devices. Each transmission is one request, on a virtual thread of its own. */
public final class DeviceRadio implements Radio, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(DeviceRadio.class);
    private static final long OLD_MILLIS = 3_600_000;

    private final Map<String, URI> devices;
    private final Duration patience;
    private final Clock clock;
    private final HttpLink http;
    private final CoapLink coap = new CoapLink();

    public DeviceRadio(Map<String, URI> devices, Duration patience, EventLoopGroup loops, Clock clock)
            throws IOException {
        this.devices = Map.copyOf(devices);
        this.patience = patience;
        this.clock = clock;
        this.http = new HttpLink(loops);
    }

    @Override
    public boolean reaches(String sensor) {
        return devices.containsKey(sensor);
    }

    @Override
    public void transmit(String sensor, long seq, Consumer<Reply> done) {
        URI device = Objects.requireNonNull(devices.get(sensor));
        Thread.startVirtualThread(() -> done.accept(read(sensor, device)));
    }

    private Reply read(String sensor, URI device) {
        long sentMillis = clock.wallMillis();
        try {
            Reply reply = (device.getScheme().equals("coap") ? coap : http)
                    .ask(device, patience)
                    .map(answer -> Payloads.read(answer.body(), answer.cachedMillis(), sentMillis, clock.wallMillis()))
                    .orElse(Reply.NONE);
            if (reply.equals(Reply.NONE)) {
                LOG.info("No usable reply from {}", sensor);
            } else if (reply.result() == Result.RESULT_STALE_READING
                    && reply.ageMillis().orElse(Long.MAX_VALUE) > OLD_MILLIS) {
                LOG.info("The reply from {} holds a time that is over an hour old, or that cannot be read", sensor);
            }
            return reply;
        } catch (IOException | InterruptedException | IllegalArgumentException e) {
            LOG.warn("Cannot ask {}: {}", sensor, e.toString());
            return Reply.NONE;
        }
    }

    @Override
    public void close() {
        coap.close();
    }
}
