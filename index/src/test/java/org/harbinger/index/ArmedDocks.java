package org.harbinger.index;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.harbinger.protocol.Radio;
import org.harbinger.protocol.wire.Arm;
import org.harbinger.sim.Simulation;

/** Docks that can be armed, on a radio that loses nothing. They outlast their gateway's restarts. */
public final class ArmedDocks implements Radio {
    public final class Dock {
        public final List<Long> contactMillis = new ArrayList<>();
        public int reads;
        public boolean ignoresItsGap;
        public Arm arm = Arm.getDefaultInstance();

        private final String id;
        private double value = 7;
        private double sent;
        private long seq;
        private long lastSeq;
        private double saved;
        private long savedAtMillis;

        public Dock(String id) {
            this.id = id;
        }

        public void set(double next) {
            value = next;
            report();
        }

        /** It loses its arm, and tells no one. */
        public void restart() {
            arm = Arm.getDefaultInstance();
        }

        private void earn() {
            if (arm.getEdgesCount() > 0) {
                saved = Math.min(arm.getBurst(), saved + (double) (nowMillis() - savedAtMillis) / arm.getGapMs());
            }
            savedAtMillis = nowMillis();
        }

        private void report() {
            if (seq >= lastSeq || arm.getEdgesList().stream().allMatch(edge -> (value >= edge) == (sent >= edge))) {
                return;
            }
            earn();
            if (saved < 1 && !ignoresItsGap) {
                sim.after(Duration.ofMillis(1 + (long) ((1 - saved) * arm.getGapMs())), this::report);
                return;
            }
            saved--;
            sent = value;
            report(Reply.fresh(value));
        }

        public void report(Reply word) {
            contactMillis.add(nowMillis());
            long armEnd = lastSeq;
            listener.heard(id, ++seq, word, kept -> lastSeq = kept || lastSeq != armEnd ? lastSeq : 0);
        }
    }

    private final Simulation sim;
    private final Map<String, Dock> docks = new HashMap<>();
    private Listener listener;
    public long endpoint;

    public ArmedDocks(Simulation sim) {
        this.sim = sim;
    }

    public Dock dock(String id) {
        return docks.computeIfAbsent(id, Dock::new);
    }

    public void crowd() {
        listener.missed();
    }

    @Override
    public boolean reaches(String sensor) {
        return true;
    }

    @Override
    public long endpoint(String sensor) {
        return endpoint;
    }

    @Override
    public void listen(Listener next) {
        listener = next;
    }

    @Override
    public void transmit(String sensor, long seq, Consumer<Reply> done) {
        Dock dock = dock(sensor);
        dock.reads++;
        dock.contactMillis.add(nowMillis());
        done.accept(Reply.fresh(dock.value));
    }

    @Override
    public void transmit(String sensor, long seq, Arm arm, Consumer<Reply> done) {
        Dock dock = dock(sensor);
        dock.earn();
        boolean cancel = arm.getEdgesCount() == 0;
        dock.arm = arm;
        dock.saved = cancel ? 0 : dock.saved;
        dock.seq = seq;
        dock.lastSeq = seq + arm.getMostReports();
        dock.sent = dock.value;
        transmit(sensor, seq, reply -> done.accept(reply.with(cancel ? Hold.CANCELLED : Hold.ARMED)));
    }

    private long nowMillis() {
        return sim.nowNanos() / 1_000_000;
    }
}
