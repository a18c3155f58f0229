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
import java.util.concurrent.ConcurrentHashMap;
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
    private static final long OLD_MILLIS = 3_600_000;
    private static final Reply BUSY = new Reply(Result.RESULT_BUSY, 0, OptionalLong.empty());

    private final Map<String, URI> devices;
    private final Duration patience;
    private final SampleClock clock;
    private final Addresses addresses;
    private final Map<String, DeviceClock> deviceClocks = new ConcurrentHashMap<>();
    private final HttpLink http;
    private final CoapLink coap;
    private volatile @Nullable Listener listener;

    /** Armed devices report to {@code coapPort} under tokens made from {@code secret}, so keep both across starts. */
    public DeviceRadio(
            Map<String, URI> devices, Duration patience, int coapPort, String secret, EventLoopGroup loops, Clock clock)
            throws IOException {
        this(devices, patience, coapPort, secret, loops, clock, new Addresses());
    }

    DeviceRadio(
            Map<String, URI> devices,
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
        return addresses.lookUp(Objects.requireNonNull(devices.get(sensor)));
    }

    @Override
    public void transmit(String sensor, long seq, Consumer<Reply> done) {
        URI device = Objects.requireNonNull(devices.get(sensor));
        start(
                sensor,
                done,
                sentMillis ->
                        replyIn((isCoap(device) ? coap : http).ask(device, patience), sentMillis, clockOf(sensor)));
    }

    @Override
    public void transmit(String sensor, long seq, Arm arm, Consumer<Reply> done) {
        URI device = Objects.requireNonNull(devices.get(sensor));
        if (!isCoap(device)) {
            Radio.super.transmit(sensor, seq, arm, done);
            return;
        }
        start(sensor, done, sentMillis -> {
            CoapLink.Armed armed = coap.arm(sensor, device, seq, arm, patience);
            return replyIn(armed.answer(), sentMillis, clockOf(sensor)).with(armed.hold());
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
        // A report may be a late repeat, so its time says nothing of the device's clock.
        Objects.requireNonNull(listener)
                .heard(sensor, seq, replyIn(report, clock.wallMillis(), new DeviceClock()), accept);
    }

    private static boolean isCoap(URI device) {
        return device.getScheme().equals("coap");
    }

    private DeviceClock clockOf(String sensor) {
        return deviceClocks.computeIfAbsent(sensor, _ -> new DeviceClock());
    }

    private Reply replyIn(Optional<Answer> answer, long sentMillis, DeviceClock deviceClock) {
        long receivedMillis = clock.wallMillis();
        answer.ifPresent(given -> given.dateMillis().ifPresent(date -> deviceClock.noteDate(date, receivedMillis)));
        return answer.map(given ->
                        Payloads.read(given.body(), given.cachedMillis(), sentMillis, receivedMillis, deviceClock))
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
            if (reply.result() == Result.RESULT_NO_REPLY) {
                LOG.info("No usable reply from {}", sensor);
            } else if (reply.result() == Result.RESULT_STALE_READING
                    && reply.ageMillis().orElse(Long.MAX_VALUE) > OLD_MILLIS) {
                LOG.info("The reply from {} holds a time that is over an hour old, or that cannot be read", sensor);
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
