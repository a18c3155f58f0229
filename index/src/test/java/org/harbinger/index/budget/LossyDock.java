package org.harbinger.index.budget;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import org.harbinger.protocol.Radio;
import org.harbinger.protocol.Radio.Hold;
import org.harbinger.protocol.Radio.Reply;
import org.harbinger.protocol.wire.Arm;
import org.harbinger.sim.Simulation;

/**
 * One stock CoAP device, which keeps an arm for each endpoint and counts its own contacts. Each report takes all five tries:
 * either a try is lost, or its answer is, so that the gateway hears a repeat.
 */
final class LossyDock {
    private static final int TRIES = 5;

    final List<Long> contactMillis = new ArrayList<>();
    Runnable whenArmed = () -> {};
    int reports;

    /** Whether its value keeps crossing the edges. */
    boolean restless;

    /** How many times as often it reports as it may. */
    int haste = 1;

    private final Simulation sim;
    private final Random random = new Random(1);
    private final Map<Long, Observer> observers = new HashMap<>();
    private final Map<Long, Radio.Listener> listeners = new HashMap<>();
    private final Map<Long, Long> translated = new HashMap<>();

    private final class Observer {
        final String sensor;
        final long endpoint;
        final int gapMillis;
        long seq;
        double said = 7;
        boolean acknowledged;

        Observer(String sensor, long endpoint, long seq, Arm arm) {
            this.sensor = sensor;
            this.endpoint = endpoint;
            this.seq = seq;
            this.gapMillis = Hold.singleGapMillis(arm.getGapMs(), arm.getBurst());
            after(gapMillis / haste, this::look);
        }

        void look() {
            if (restless) {
                reports++;
                seq++;
                said = 7 - said;
                acknowledged = false;
                send(1);
            }
            after(restless ? gapMillis / haste : 5_000, this::look);
        }

        void send(int tries) {
            contactMillis.add(sim.nowMillis());
            Radio.Listener gateway = listeners.get(endpoint);
            if (tries == TRIES) {
                gateway.heard(sensor, seq, Reply.fresh(said), kept -> acknowledged = kept);
                after(1_000, () -> observers.remove(endpoint, acknowledged ? null : this));
                return;
            }
            if (random.nextInt(4) == 0) {
                gateway.heard(sensor, seq, Reply.fresh(said), _ -> {});
            }
            after(1_250L << tries, () -> send(tries + 1));
        }

        void after(long millis, Runnable step) {
            sim.after(Duration.ofMillis(millis), () -> {
                if (equals(observers.get(endpoint))) {
                    step.run();
                }
            });
        }
    }

    LossyDock(Simulation sim) {
        this.sim = sim;
    }

    int arms() {
        return observers.size();
    }

    boolean isArmedFrom(long endpoint) {
        return observers.containsKey(endpoint);
    }

    /** From now on, requests from {@code endpoint} seem to come from another. The gateway cannot tell. */
    void remap(long endpoint, long seenAs) {
        translated.put(endpoint, seenAs);
    }

    long mostInAnHour() {
        return contactMillis.stream()
                .mapToLong(from -> contactMillis.stream()
                        .filter(millis -> from <= millis && millis <= from + 3_600_000)
                        .count())
                .max()
                .orElse(0);
    }

    /** A way to the device. Those of endpoints 0 and 2 cannot carry arms. */
    Radio radio(long endpoint) {
        return new Radio() {
            @Override
            public boolean reaches(String sensor) {
                return true;
            }

            @Override
            public long endpoint(String sensor) {
                return endpoint;
            }

            @Override
            public void listen(Listener listener) {
                listeners.put(endpoint, listener);
            }

            @Override
            public void transmit(String sensor, long seq, Consumer<Reply> done) {
                contactMillis.add(sim.nowMillis());
                sim.after(Duration.ofMillis(100), () -> done.accept(Reply.fresh(7)));
            }

            @Override
            public void transmit(String sensor, long seq, Arm arm, Consumer<Reply> done) {
                Hold hold = endpoint == 0 || endpoint == 2
                        ? Hold.REFUSED
                        : take(sensor, translated.getOrDefault(endpoint, endpoint), seq, arm);
                transmit(sensor, seq, reply -> done.accept(reply.with(hold)));
            }
        };
    }

    private Hold take(String sensor, long endpoint, long seq, Arm arm) {
        if (arm.getEdgesCount() == 0) {
            observers.remove(endpoint);
            return Hold.CANCELLED.single();
        }
        observers.put(endpoint, new Observer(sensor, endpoint, seq, arm));
        sim.after(Duration.ZERO, whenArmed);
        whenArmed = () -> {};
        return Hold.ARMED.single();
    }
}
