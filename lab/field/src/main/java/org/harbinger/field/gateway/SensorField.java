package org.harbinger.field.gateway;

import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.harbinger.field.scenario.Event;
import org.harbinger.field.world.ContactOutcome;
import org.harbinger.field.world.Timeline;
import org.harbinger.field.world.World;
import org.harbinger.protocol.Relay;
import org.harbinger.runtime.Host;

/**
 * The city's sensors as gateways see them. It counts and logs every contact and prevents none: any gateway reaches any
 * sensor, as often as it is asked. Any thread may use it.
 */
public final class SensorField {
    private final World world;
    private final LongSupplier trueUnixMillis;
    private final Consumer<Transmission> listener;
    private final AtomicIntegerArray contacts;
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
     */
    public SensorField(World world, Timeline timeline, LongSupplier trueUnixMillis, Consumer<Transmission> listener) {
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
                loop -> new Relay(
                        id,
                        readsPerSecond,
                        new Mast(this, world, gateway, loop),
                        host.clock(),
                        loop,
                        host.newRandom()));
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
        contacts.incrementAndGet(sensor);
        listener.accept(new Transmission(unixMillis, gateway, sensor, contact.outcome(), seq, contact.value()));
        return contact;
    }
}
