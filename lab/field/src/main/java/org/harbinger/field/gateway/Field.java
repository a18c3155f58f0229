package org.harbinger.field.gateway;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.harbinger.field.scenario.Event;
import org.harbinger.field.world.City;
import org.harbinger.field.world.Contact;
import org.harbinger.field.world.Timeline;
import org.harbinger.field.world.World;
import org.harbinger.protocol.Radio;
import org.harbinger.protocol.Relay;
import org.harbinger.runtime.Host;
import org.harbinger.runtime.Loop;

/**
 * The city's sensors as gateways see them. It counts and logs every contact and prevents none: any gateway reaches any
 * sensor, as often as it is asked. Any thread may use it.
 */
public final class Field {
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
     * @param listener hears of each transmission as it leaves, on its gateway's loop
     */
    public Field(World world, Timeline timeline, LongSupplier trueUnixMillis, Consumer<Transmission> listener) {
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
                loop -> new Relay(id, readsPerSecond, new Mast(gateway, loop), host.clock(), loop, host.newRandom()));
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
        long nowMillis = timeline.scenarioMillis(trueUnixMillis.getAsLong());
        int sensors = Math.min(world.city().initialSensors(), 300_000);
        world.truth().startStorm(new Event.Storm(nowMillis, sensors, 20_000, 180_000));
    }

    /** With the radio off, nothing is transmitted or logged, and no sensor replies. */
    public void setRadioOn(boolean on) {
        radioOn = on;
    }

    /** One gateway's radio. */
    private final class Mast implements Radio {
        private final int gateway;
        private final Loop loop;

        Mast(int gateway, Loop loop) {
            this.gateway = gateway;
            this.loop = loop;
        }

        /** The relay asks this once for each new probe, before it looks at its capacity. */
        @Override
        public boolean reaches(String sensor) {
            offers.offered(gateway, trueUnixMillis.getAsLong());
            return world.city().sensorOf(sensor) != City.UNKNOWN;
        }

        @Override
        public void transmit(String id, long seq, Consumer<Reply> done) {
            if (!radioOn) {
                done.accept(Reply.NONE);
                return;
            }
            int sensor = world.city().sensorOf(id);
            long nowMillis = trueUnixMillis.getAsLong();
            Contact contact = world.radio().contact(sensor, timeline.scenarioMillis(nowMillis));
            contacts.incrementAndGet(sensor);
            listener.accept(new Transmission(nowMillis, gateway, sensor, contact.outcome(), seq, contact.value()));
            Reply reply = switch (contact.outcome()) {
                case READING, GARBLED -> Reply.fresh(contact.value());
                case RESTARTED -> Reply.stale(contact.value());
                case REQUEST_LOST, REPLY_LOST, SILENT -> Reply.NONE;
            };
            loop.schedule(TimeUnit.MILLISECONDS.toNanos(contact.delayMillis()), () -> done.accept(reply));
        }
    }
}
