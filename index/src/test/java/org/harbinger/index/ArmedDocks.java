package org.harbinger.index;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.harbinger.protocol.Radio;
import org.harbinger.sim.Simulation;

/** Docks that count their contacts, on a radio that loses nothing. They outlast their gateway's restarts. */
public final class ArmedDocks implements Radio {
    public static final class Dock {
        public final List<Long> contactMillis = new ArrayList<>();
        private double value = 7;

        public void set(double next) {
            value = next;
        }
    }

    private final Simulation sim;
    private final Map<String, Dock> docks = new HashMap<>();

    public ArmedDocks(Simulation sim) {
        this.sim = sim;
    }

    public Dock dock(String id) {
        return docks.computeIfAbsent(id, _ -> new Dock());
    }

    @Override
    public boolean reaches(String sensor) {
        return true;
    }

    @Override
    public void transmit(String sensor, long seq, Consumer<Reply> done) {
        Dock dock = dock(sensor);
        dock.contactMillis.add(sim.nowNanos() / 1_000_000);
        done.accept(Reply.fresh(dock.value));
    }
}
