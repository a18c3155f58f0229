package org.harbinger.gateway;

import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.harbinger.gateway.DeviceLink.Answer;
import org.harbinger.protocol.Radio;
import org.harbinger.protocol.wire.Arm;
import org.harbinger.protocol.wire.Result;
import org.harbinger.runtime.Clock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reaches real devices. Each transmission is one request, on a virtual thread of its own. */
public final class DeviceRadio implements Radio, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(DeviceRadio.class);
    private static final Reply BUSY = new Reply(Result.RESULT_BUSY, 0, OptionalLong.empty());

    private final Map<String, Device> devices;
    private final Duration patience;
    private final SampleClock clock;
    private final Addresses addresses;
    private final HttpLink http;
    private final CoapLink coap;
    private volatile @Nullable Listener listener;

    /** Armed devices report to {@code coapPort} under tokens made from {@code secret}, so keep both across starts. */
    public DeviceRadio(
            Map<String, Device> devices,
            Duration patience,
            int coapPort,
            String secret,
            EventLoopGroup loops,
            Clock clock)
            throws IOException {
        this(devices, patience, coapPort, secret, loops, clock, new Addresses());
    }

    DeviceRadio(
            Map<String, Device> devices,
            Duration patience,
            int coapPort,
            String secret,
            EventLoopGroup loops,
            Clock clock,
            Addresses addresses)
            throws IOException {
        this.addresses = addresses;
        this.devices = Devices.distinct(devices);
        this.patience = patience;
        this.clock = new SampleClock(clock, loops);
        this.http = new HttpLink(loops, this.clock, addresses);
        this.coap = new CoapLink(coapPort, new Tokens(secret), clock, addresses, this::heard);
    }

    @Override
    public boolean reaches(String sensor) {
        return devices.containsKey(sensor);
    }

    @Override
    public CompletableFuture<?> prepare(String sensor) {
        return addresses.lookUp(device(sensor).url());
    }

    @Override
    public void transmit(String sensor, long seq, Consumer<Reply> done) {
        URI device = device(sensor).url();
        start(
                sensor,
                done,
                sentMillis -> replyIn(sensor, (isCoap(device) ? coap : http).ask(device, patience), sentMillis));
    }

    @Override
    public void transmit(String sensor, long seq, Arm arm, Consumer<Reply> done) {
        URI device = device(sensor).url();
        if (!isCoap(device)) {
            Radio.super.transmit(sensor, seq, arm, done);
            return;
        }
        start(sensor, done, sentMillis -> {
            CoapLink.Armed armed = coap.arm(sensor, device, seq, arm, patience);
            return replyIn(sensor, armed.answer(), sentMillis).with(armed.hold());
        });
    }

    @Override
    public long endpoint(String sensor) {
        return coap.endpoint(sensor);
    }

    @Override
    public long repeatSpanMillis() {
        return CoapLink.REPEAT_SPAN_MILLIS;
    }

    @Override
    public void listen(Listener next) {
        listener = next;
    }

    private void heard(String sensor, long seq, Optional<Answer> report, Consumer<Boolean> accept) {
        Objects.requireNonNull(listener).heard(sensor, seq, replyIn(sensor, report, clock.wallMillis()), accept);
    }

    private static boolean isCoap(URI device) {
        return device.getScheme().equals("coap");
    }

    private Device device(String sensor) {
        return Objects.requireNonNull(devices.get(sensor));
    }

    private Reply replyIn(String sensor, Optional<Answer> answer, long sentMillis) {
        return answer.map(given -> given.flaw().isEmpty()
                        ? Payloads.read(
                                given.body(),
                                device(sensor).format(),
                                given.cachedMillis(),
                                sentMillis,
                                clock.wallMillis())
                        : Reply.unusable(given.flaw()))
                .orElse(Reply.NONE);
    }

    private interface Asking {
        Reply ask(long sentMillis) throws IOException;
    }

    /** Whatever goes wrong, {@code done} is called: until then the sensor's charge stays open. */
    private void start(String sensor, Consumer<Reply> done, Asking asking) {
        Thread.startVirtualThread(() -> {
            Reply reply = Reply.NONE;
            try {
                reply = read(sensor, asking);
            } finally {
                done.accept(reply);
            }
        });
    }

    private Reply read(String sensor, Asking asking) {
        try {
            Reply reply = asking.ask(clock.wallMillis());
            if (!reply.problem().isEmpty()) {
                LOG.info("{}: {}", sensor, reply.problem());
            } else if (reply.result() == Result.RESULT_NO_REPLY) {
                LOG.info("No reply from {}", sensor);
            }
            return reply;
        } catch (MessageIds.NoneFree e) {
            LOG.debug("Cannot ask {} yet", sensor, e);
            return BUSY;
        } catch (IOException | RuntimeException e) {
            LOG.warn("Cannot ask {}: {}", sensor, e.toString());
            return Reply.NONE;
        }
    }

    @Override
    public void close() throws IOException {
        clock.close();
        coap.close();
    }
}
