package org.harbinger.field.gateway;

import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.harbinger.field.world.City;
import org.harbinger.field.world.ContactOutcome;
import org.harbinger.field.world.World;
import org.harbinger.protocol.Radio;
import org.harbinger.runtime.Loop;

/** The radio of one boot of one gateway. */
final class Mast implements Radio {
    private final SensorField field;
    private final World world;
    private final int gateway;
    private final Loop loop;

    Mast(SensorField field, World world, int gateway, Loop loop) {
        this.field = field;
        this.world = world;
        this.gateway = gateway;
        this.loop = loop;
    }

    /** The relay asks this once for each new probe, before it looks at its capacity. */
    @Override
    public boolean reaches(String sensor) {
        field.noteOffer(gateway);
        return world.city().sensorOf(sensor) != City.UNKNOWN;
    }

    @Override
    public void transmit(String id, long seq, Consumer<Reply> done) {
        if (!field.isRadioOn()) {
            done.accept(Reply.NONE);
            return;
        }
        ContactOutcome contact = field.probe(gateway, world.city().sensorOf(id), seq);
        Reply reply = switch (contact.outcome()) {
            case READING, GARBLED -> Reply.fresh(contact.value());
            case RESTARTED -> Reply.stale(contact.value());
            default -> Reply.NONE;
        };
        loop.schedule(TimeUnit.MILLISECONDS.toNanos(contact.delayMillis()), () -> done.accept(reply));
    }
}
