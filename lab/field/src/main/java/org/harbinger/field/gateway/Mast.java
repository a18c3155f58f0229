package org.harbinger.field.gateway;

import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.harbinger.field.scenario.Scenario;
import org.harbinger.field.world.City;
import org.harbinger.field.world.ContactOutcome;
import org.harbinger.field.world.Device;
import org.harbinger.field.world.World;
import org.harbinger.protocol.Radio;
import org.harbinger.protocol.Radio.Hold;
import org.harbinger.protocol.wire.Arm;
import org.harbinger.runtime.Loop;
import org.jspecify.annotations.Nullable;

/** The radio of one boot of one gateway. It hears no report while it is over its capacity. */
final class Mast implements Radio {
    /** MAX_TRANSMIT_SPAN (RFC 7252, 4.8.2). */
    private static final long STOCK_REPEAT_SPAN_MILLIS = 45_000;

    private final SensorField field;
    private final World world;
    private final int gateway;
    private final Loop loop;
    private final double gapMillis;
    private volatile @Nullable Listener listener;
    private double busyUntilMillis = Double.NEGATIVE_INFINITY;

    Mast(SensorField field, World world, int gateway, Loop loop) {
        this.field = field;
        this.world = world;
        this.gateway = gateway;
        this.loop = loop;
        gapMillis = 1000 / world.scenario().radio().gatewayReadsPerSecond();
    }

    /** The relay asks this once for each new probe, before it looks at its capacity. */
    @Override
    public boolean reaches(String sensor) {
        field.noteOffer(gateway);
        return world.city().sensorOf(sensor) != City.UNKNOWN;
    }

    @Override
    public long repeatSpanMillis() {
        return world.scenario().city().firmware() == Scenario.Firmware.STOCK_COAP ? STOCK_REPEAT_SPAN_MILLIS : 0;
    }

    @Override
    public void listen(Listener reports) {
        listener = reports;
    }

    @Override
    public void transmit(String id, long seq, Consumer<Reply> done) {
        probe(world.city().sensorOf(id), seq, null, done);
    }

    @Override
    public void transmit(String id, long seq, Arm arm, Consumer<Reply> done) {
        probe(world.city().sensorOf(id), seq, arm, done);
    }

    private void probe(int sensor, long seq, @Nullable Arm arm, Consumer<Reply> done) {
        if (!field.isRadioOn()) {
            done.accept(Reply.NONE);
            return;
        }
        takeAirtime(true);
        ContactOutcome contact = field.probe(gateway, sensor, seq);
        Device device = arm == null ? null : field.device(sensor);
        Hold hold = arm == null
                ? Hold.UNKNOWN
                : device == null ? Hold.REFUSED : device.take(arm, seq, contact, field.uplink(gateway));
        Reply reply = switch (contact.outcome()) {
            case READING, GARBLED -> Reply.fresh(contact.value()).with(hold);
            case RESTARTED -> Reply.stale(contact.value()).with(hold);
            default -> Reply.NONE;
        };
        loop.schedule(TimeUnit.MILLISECONDS.toNanos(contact.delayMillis()), () -> {
            done.accept(reply);
            if (device != null) {
                device.watch();
            }
        });
    }

    /** Whether a report that reaches the mast now is heard. */
    boolean hasRoomForReport() {
        boolean room = takeAirtime(false);
        Listener reports = listener;
        if (!room && reports != null) {
            reports.missed();
        }
        return room;
    }

    /** A gateway that is paused hears it later, and one that is dead never. */
    void hear(int sensor, long seq, ContactOutcome report, long ageMillis, Consumer<Boolean> answer) {
        Listener reports = listener;
        if (reports != null) {
            loop.schedule(
                    TimeUnit.MILLISECONDS.toNanos(report.delayMillis()),
                    () -> reports.heard(world.city().id(sensor), seq, Reply.aged(report.value(), ageMillis), answer));
        }
    }

    /** A second's worth may come at once. The relay paces the probes, so they always go. */
    private synchronized boolean takeAirtime(boolean always) {
        double nowMillis = (double) field.nowMillis();
        boolean room = always || busyUntilMillis - nowMillis < 1000;
        busyUntilMillis = room ? Math.max(busyUntilMillis, nowMillis) + gapMillis : busyUntilMillis;
        return room;
    }
}
