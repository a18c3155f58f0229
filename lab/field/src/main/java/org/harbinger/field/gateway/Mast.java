package org.harbinger.field.gateway;

import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.harbinger.field.world.City;
import org.harbinger.field.world.ContactOutcome;
import org.harbinger.field.world.Sleep;
import org.harbinger.field.world.World;
import org.harbinger.protocol.Radio;
import org.harbinger.runtime.Loop;

/** The radio of one boot of one gateway. */
final class Mast implements Radio {
    private final SensorField field;
    private final World world;
    private final int gateway;
    private final Loop loop;
    private final Sleep sleep;

    Mast(SensorField field, World world, int gateway, Loop loop) {
        this.field = field;
        this.world = world;
        this.gateway = gateway;
        this.loop = loop;
        this.sleep = new Sleep(world);
    }

    /** The relay asks this once for each new probe, before it looks at its capacity. */
    @Override
    public boolean reaches(String sensor) {
        field.noteOffer(gateway);
        return world.city().sensorOf(sensor) != City.UNKNOWN;
    }

    /** It hears the wake-ups of the sensors that the city gives to its gateway. */
    @Override
    public void listen(Listener listener) {
        City city = world.city();
        if (world.scenario().city().devices().sleepers().share() > 0) {
            loop.execute(() -> IntStream.range(0, city.sensors())
                    .filter(sensor -> city.sleeps(sensor) && city.gateway(sensor) == gateway)
                    .forEach(sensor -> awaitWakeUp(sensor, listener)));
        }
    }

    private void awaitWakeUp(int sensor, Listener listener) {
        long nowMillis = field.nowMillis();
        // A timer may run a little fast.
        loop.schedule(TimeUnit.MILLISECONDS.toNanos(sleep.nextWakeMillis(sensor, nowMillis) - nowMillis + 1), () -> {
            long awakeMillis = sleep.awakeForMillis(sensor, field.nowMillis());
            if (awakeMillis > 0 && field.isRadioOn()) {
                listener.awake(world.city().id(sensor), awakeMillis);
            }
            awaitWakeUp(sensor, listener);
        });
    }

    @Override
    public void transmit(String id, long seq, Consumer<Reply> done) {
        int sensor = world.city().sensorOf(id);
        if (world.city().sleeps(sensor) && sleep.awakeForMillis(sensor, field.nowMillis()) == 0) {
            done.accept(Reply.ASLEEP);
            return;
        }
        if (!field.isRadioOn()) {
            done.accept(Reply.NONE);
            return;
        }
        ContactOutcome contact = field.probe(gateway, sensor, seq);
        Reply reply = switch (contact.outcome()) {
            case READING, GARBLED -> Reply.fresh(contact.value());
            case RESTARTED -> Reply.stale(contact.value());
            default -> Reply.NONE;
        };
        loop.schedule(TimeUnit.MILLISECONDS.toNanos(contact.delayMillis()), () -> done.accept(reply));
    }
}
