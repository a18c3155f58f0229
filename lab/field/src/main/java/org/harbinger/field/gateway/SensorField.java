package org.harbinger.field.gateway;

import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.harbinger.field.scenario.Event;
import org.harbinger.field.world.ContactOutcome;
import org.harbinger.field.world.Device;
import org.harbinger.field.world.Timeline;
import org.harbinger.field.world.World;
import org.harbinger.protocol.Relay;
import org.harbinger.runtime.Host;
import org.harbinger.runtime.Loop;
import org.jspecify.annotations.Nullable;

/**
 * The city's sensors as gateways see them. It counts and logs every contact and prevents none: any gateway reaches any
 * sensor, as often as it is asked. Any thread may use it.
 */
public final class SensorField {
    private final World world;
    private final LongSupplier trueUnixMillis;
    private final Consumer<Transmission> listener;
    private final AtomicIntegerArray contacts;
    private final Device.Timers timers;
    private final Map<Integer, Device> devices = new ConcurrentHashMap<>();
    private final Map<Integer, Mast> masts = new ConcurrentHashMap<>();
    private volatile Timeline timeline;
    private volatile boolean radioOn = true;
    private volatile OfferListener offers = (_, _) -> {};

    /** Hears of each probe that a gateway is asked for, whether it is then sent, refused or left to expire. */
    @FunctionalInterface
    public interface OfferListener {
        void offered(int gateway, long unixMillis);
    }

    /**
     * Makes a field with no gateway running yet.
     *
     * @param trueUnixMillis a clock that no injected fault moves
     * @param listener hears of each transmission as it leaves, from any thread
     * @param sensorsLoop runs the timers of armed sensors; no injected fault stops it
     */
    public SensorField(
            World world,
            Timeline timeline,
            LongSupplier trueUnixMillis,
            Consumer<Transmission> listener,
            Loop sensorsLoop) {
        this.timers = new Device.Timers() {
            @Override
            public long nowMillis() {
                return SensorField.this.nowMillis();
            }

            @Override
            public void after(long delayMillis, Runnable task) {
                sensorsLoop.schedule(TimeUnit.MILLISECONDS.toNanos(delayMillis), task);
            }
        };
        this.world = world;
        this.timeline = timeline;
        this.trueUnixMillis = trueUnixMillis;
        this.listener = listener;
        this.contacts = new AtomicIntegerArray(world.city().sensors());
    }

    /** Starts a gateway on a host, which may run any number of them. Port 0 picks a free one. */
    public FieldGateway open(int gateway, Host host, String hostPort) {
        String id = world.city().gatewayId(gateway);
        double readsPerSecond = world.scenario().radio().gatewayReadsPerSecond();
        return new FieldGateway(
                host.network(),
                host.loops().get(gateway % host.loops().size()),
                hostPort,
                loop -> new Relay(id, readsPerSecond, raiseMast(gateway, loop), host.clock(), loop, host.newRandom()));
    }

    /** How often this field has contacted a sensor. */
    public int contacts(int sensor) {
        return contacts.get(sensor);
    }

    public void onOffer(OfferListener listener) {
        offers = listener;
    }

    public void setTimeline(Timeline other) {
        timeline = other;
    }

    /** A front starts now to cross the city, or 300,000 sensors of a larger one, in 20 s. It stays three minutes. */
    public void startStorm() {
        int sensors = Math.min(world.city().initialSensors(), 300_000);
        world.truth().startStorm(new Event.Storm(nowMillis(), sensors, 20_000, 180_000));
        devices.values().forEach(Device::watch);
    }

    /** With the radio off, nothing is transmitted or logged, and no sensor replies. */
    public void setRadioOn(boolean on) {
        radioOn = on;
    }

    boolean isRadioOn() {
        return radioOn;
    }

    /** In scenario time. */
    long nowMillis() {
        return timeline.scenarioMillis(trueUnixMillis.getAsLong());
    }

    void noteOffer(int gateway) {
        offers.offered(gateway, trueUnixMillis.getAsLong());
    }

    /** Transmits to a sensor, and logs it. */
    ContactOutcome probe(int gateway, int sensor, long seq) {
        long unixMillis = trueUnixMillis.getAsLong();
        ContactOutcome contact = world.radio().contact(sensor, timeline.scenarioMillis(unixMillis));
        log(new Transmission(unixMillis, gateway, sensor, contact.outcome(), seq, contact.value()));
        return contact;
    }

    /** Null for a sensor that cannot report. */
    @Nullable
    Device device(int sensor) {
        return world.city().reports(sensor)
                ? devices.computeIfAbsent(sensor, _ -> new Device(world, timers, sensor))
                : null;
    }

    /** Leads to whichever boot of the gateway is the latest. */
    Device.Uplink uplink(int gateway) {
        return (sensor, seq, report, ageMillis, answer) -> {
            if (radioOn) {
                Mast mast = Objects.requireNonNull(masts.get(gateway));
                noteOffer(gateway);
                boolean heard = report.outcome() != ContactOutcome.Outcome.REPORT_LOST && mast.hasRoomForReport();
                log(new Transmission(
                        trueUnixMillis.getAsLong(),
                        gateway,
                        sensor,
                        heard ? report.outcome() : ContactOutcome.Outcome.REPORT_LOST,
                        seq,
                        heard ? report.value() : Double.NaN));
                if (heard) {
                    mast.hear(sensor, seq, report, ageMillis, answer);
                }
            }
        };
    }

    private void log(Transmission row) {
        contacts.incrementAndGet(row.sensor());
        listener.accept(row);
    }

    private Mast raiseMast(int gateway, Loop loop) {
        Mast mast = new Mast(this, world, gateway, loop);
        masts.put(gateway, mast);
        return mast;
    }
}
