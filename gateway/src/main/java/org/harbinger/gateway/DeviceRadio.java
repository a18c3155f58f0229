package org.harbinger.gateway;

import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.NoRouteToHostException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.harbinger.api.PushedReading;
import org.harbinger.gateway.DeviceLink.Answer;
import org.harbinger.gateway.DeviceLink.Answers;
import org.harbinger.gateway.RegisteredLink.Unreached;
import org.harbinger.protocol.Radio;
import org.harbinger.protocol.wire.Result;
import org.harbinger.runtime.Clock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reaches real devices. Each transmission is one request, on a virtual thread of its own. */
public final class DeviceRadio implements Radio, AutoCloseable {
    /** How far apart two replies may date one sample, by a rounded age and their own delays. */
    private static final long SAMPLE_DATES_SPREAD_MILLIS = 2_000;

    private static final Logger LOG = LoggerFactory.getLogger(DeviceRadio.class);

    /** For a thread to start and a connection to open. With only slow devices, it leaves the two thirds of the rate that shards plan for. */
    private static final long SEND_DELAY_MILLIS = 500;

    static final String UNDECLARED = "no reply can verify a match, since measures_on_request is not set";
    static final String STORED =
            "the reply cannot verify a match, since it may be a stored one: it has an age or a cache's header";

    private static final Reply BUSY = new Reply(Result.RESULT_BUSY, 0, OptionalLong.empty());
    private static final Reply UNLISTED = new Reply(Result.RESULT_UNKNOWN_SENSOR, 0, OptionalLong.empty());

    /**
     * CoAP message ids are made from {@code secret}, and belong to {@code coapAddress}, so keep both across starts.
     *
     * @param patience how long a device may take to answer
     */
    public record Settings(Duration patience, InetSocketAddress coapAddress, String secret, TlsFiles tls) {}

    private final Duration patience;
    private final Siblings siblingValues;
    private final SampleClock clock;
    private final Addresses addresses;
    private final HttpLink http;
    private final CoapLink coap;
    private volatile Devices devices;
    private volatile RegisteredLink lwm2m = RegisteredLink.NONE;

    /** {@code siblingValues} takes what a reply says of the sensors that were not asked for, and must not block. */
    public DeviceRadio(
            Map<String, Device> devices, Settings settings, Siblings siblingValues, EventLoopGroup loops, Clock clock)
            throws IOException {
        this(devices, settings, siblingValues, loops, clock, new Addresses());
    }

    DeviceRadio(
            Map<String, Device> devices,
            Settings settings,
            Siblings siblingValues,
            EventLoopGroup loops,
            Clock clock,
            Addresses addresses)
            throws IOException {
        this.addresses = addresses;
        this.devices = new Devices(devices);
        this.patience = settings.patience;
        this.siblingValues = siblingValues;
        this.clock = new SampleClock(clock, loops);
        this.http = new HttpLink(loops, this.clock, addresses, settings.tls);
        this.coap = new CoapLink(settings.coapAddress, settings.secret, clock, addresses);
    }

    /** Call it before a relay uses this radio. The caller keeps the link's list of devices up to date, and closes it. */
    public void readLwm2mThrough(RegisteredLink link) {
        lwm2m = link;
    }

    /** The clock that dates the values of siblings. */
    public long wallMillis() {
        return clock.wallMillis();
    }

    @Override
    public void noteServersTime(long millis) {
        clock.noteServersTime(millis);
        coap.noteServersTime(millis);
    }

    /** Takes up a changed list. Any thread. */
    public void replaceDevices(Map<String, Device> listed) {
        devices = new Devices(listed);
    }

    @Override
    public boolean reaches(String sensor) {
        return devices.of(sensor) != null && obstacle(sensor).isEmpty();
    }

    @Override
    public String whyUnreached(String sensor) {
        return devices.isLeftOut(sensor)
                ? "another row of the device list has the sensor's url, and not its device"
                : obstacle(sensor).map(Unreached::getMessage).orElse("");
    }

    private Optional<Unreached> obstacle(String sensor) {
        return Optional.ofNullable(devices.of(sensor)).filter(Device::isLwm2m).flatMap(lwm2m::obstacle);
    }

    private DeviceLink linkTo(Device device) {
        return device.isLwm2m() ? lwm2m : device.isCoap() ? coap : http;
    }

    @Override
    public CompletableFuture<?> prepare(String sensor) {
        siblingValues.reading(sensor);
        Device device = devices.of(sensor);
        return device == null || device.isLwm2m() ? CompletableFuture.allOf() : addresses.lookUp(device.url());
    }

    @Override
    public void transmit(String sensor, long seq, Consumer<Reply> done) {
        Devices listed = devices;
        start(sensor, listed, done, (device, sentMillis) -> {
            Optional<? extends Answers> answers = linkTo(device).ask(device, patience);
            answers.ifPresent(given ->
                    listed.forEachSibling(sensor, (sibling, its) -> share(sibling, its, given.of(its), sentMillis)));
            return answers.map(given -> replyIn(device, given.of(device), sentMillis))
                    .orElse(Reply.NONE);
        });
    }

    @Override
    public void listen(Listener listener) {
        lwm2m.listen(listener);
    }

    /** A boolean goes as one, since only the servers know whether its kind has two states. */
    private void share(String sibling, Device device, Answer answer, long sentMillis) {
        Reply reply = replyIn(device, answer, sentMillis);
        long cachedMillis = answer.cachedMillis().orElse(0);
        long ageMillis = reply.ageMillis().orElse(0);
        long tookNanos = 1_000_000 * Math.max(0, clock.wallMillis() - sentMillis);
        if (hasUsefulValue(reply)) {
            siblingValues.offer(
                    new PushedReading(sibling, reply.value(), sentMillis - ageMillis, reply.isBoolean()), tookNanos);
        } else if (reply.result() == Result.RESULT_OUT_OF_SERVICE && cachedMillis <= Payloads.OLDEST_USEFUL_MILLIS) {
            // A fault with no time holds as of the answer. One beside a stored sample began just after that, at the
            // earliest.
            long afterMillis = Payloads.statesTime(answer.body(), device.format(), sentMillis - ageMillis)
                    ? 1
                    : SAMPLE_DATES_SPREAD_MILLIS;
            long agoMillis =
                    ageMillis == Payload.UNKNOWN_AGE_MILLIS ? cachedMillis : Math.max(0, ageMillis - afterMillis);
            long faultMillis = sentMillis - agoMillis;
            siblingValues.accept(PushedReading.outOfService(sibling, faultMillis));
            if (afterMillis == 1 && faultMillis % 1_000 == 1) {
                // The cluster takes a whole second for any moment of it, so this disputes a value that the first line
                // precedes.
                siblingValues.accept(PushedReading.outOfService(sibling, faultMillis - 1));
            }
        } else if (reply.result() == Result.RESULT_STALE_READING && Double.isNaN(reply.value())) {
            LOG.info("{}: {}", sibling, reply.problem());
            siblingValues.offer(PushedReading.unknown(sibling, sentMillis - ageMillis), tookNanos);
        }
    }

    /** Whether servers would learn from it as the answer to a read. */
    private static boolean hasUsefulValue(Reply reply) {
        return Double.isFinite(reply.value())
                && (reply.result() == Result.RESULT_READING
                        || (reply.result() == Result.RESULT_STALE_READING
                                && reply.ageMillis().orElse(Payload.UNKNOWN_AGE_MILLIS)
                                        <= Payloads.OLDEST_USEFUL_MILLIS));
    }

    @Override
    public long sendDelayMillis() {
        return SEND_DELAY_MILLIS;
    }

    /** What the sensor said that cannot be understood is a stored NaN. No kind accepts that, so servers put its last value in doubt. */
    private Reply replyIn(Device device, Answer answer, long sentMillis) {
        Reply reply = answer.flaw().isEmpty()
                ? Payloads.read(answer.body(), device.format(), answer.cachedMillis(), sentMillis, clock.wallMillis())
                : Reply.unusable(answer.flaw());
        OptionalLong doubtMillis = reply.result() == Result.RESULT_NO_REPLY
                        || (reply.result() == Result.RESULT_STALE_READING
                                && reply.ageMillis().isEmpty())
                ? Payloads.doubtMillis(answer, device.format(), sentMillis)
                : OptionalLong.empty();
        return doubtMillis.isEmpty()
                ? reply
                : Reply.aged(Double.NaN, sentMillis - doubtMillis.getAsLong()).withProblem(reply.problem());
    }

    /** For the cluster's status. It would fill the log, which names the undeclared devices with each list. */
    private static Reply withWhyUnverified(Reply reply, Device device) {
        return reply.result() == Result.RESULT_STALE_READING && reply.problem().isEmpty()
                ? reply.withProblem(device.format().measuresOnRequest() ? STORED : UNDECLARED)
                : reply;
    }

    private interface Asking {
        Reply ask(Device device, long sentMillis) throws IOException;
    }

    /** Whatever goes wrong, {@code done} is called: until then the sensor's charge stays open. */
    private void start(String sensor, Devices listed, Consumer<Reply> done, Asking asking) {
        Device device = listed.of(sensor);
        if (device == null) {
            done.accept(UNLISTED); // It left the list while its probe was queued.
            return;
        }
        Thread.startVirtualThread(() -> {
            Reply reply = Reply.NONE;
            try {
                reply = read(sensor, device, asking);
            } finally {
                siblingValues.read(sensor, hasUsefulValue(reply));
                done.accept(reply);
            }
        });
    }

    private Reply read(String sensor, Device device, Asking asking) {
        try {
            Reply reply = asking.ask(device, clock.wallMillis());
            if (!reply.problem().isEmpty()) {
                LOG.info("{}: {}", sensor, reply.problem());
            } else if (reply.result() == Result.RESULT_NO_REPLY) {
                LOG.info("No reply from {}", sensor);
            }
            return withWhyUnverified(reply, device);
        } catch (RegisteredLink.Asleep _) {
            return Reply.ASLEEP;
        } catch (Unreached e) {
            return UNLISTED.withProblem(String.valueOf(e.getMessage()));
        } catch (MessageIds.NoneFree e) {
            LOG.debug("Cannot ask {} yet", sensor, e);
            return BUSY;
        } catch (NoRouteToHostException e) {
            LOG.warn("Cannot ask {}: {}", sensor, e.getMessage());
            return Reply.unusable(String.valueOf(e.getMessage()));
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
