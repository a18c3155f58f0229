package org.harbinger.index.probe;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.harbinger.core.table.SensorTable;
import org.harbinger.protocol.wire.Report;
import org.harbinger.protocol.wire.WakeUp;

/**
 * Has a leader hear when its sleeping sensors wake, and offers each wake-up to the planner once. Nothing waits for a sensor, here or at
 * its gateway: a read that follows is an ordinary one, with an ordinary charge and deadline. Only the group's loop may use it.
 */
final class WakeUpReads {
    /** A gateway that restarts has forgotten who listens, so this is the longest that its wake-ups go unheard. */
    private static final long RENEW_MILLIS = 5_000;

    private static final int LISTEN_MILLIS = 30_000;

    /** A charge must be committed, and its probe reach the gateway. */
    private static final long LEAST_AWAKE_MILLIS = 100;

    private static final int MOST_WAITING = 16_384;

    private record Woken(String gateway, String sensor, long awakeMillis, long heardMillis) {}

    private final List<Woken> waiting = new ArrayList<>();
    private final Map<String, Long> askedMillis = new HashMap<>();

    /** Asks the gateways that have sleeping sensors for their wake-ups. Call it about once a second. */
    void listen(SensorTable table, GatewayLinks links, long nowMillis) {
        if (!table.mayHave(SensorTable.ON_WAKE)) {
            return;
        }
        BitSet gateways = new BitSet();
        for (int slot = 0; slot < table.slots(); slot++) {
            if (table.has(slot, SensorTable.ON_WAKE) && table.isLive(slot)) {
                gateways.set(table.gateway(slot));
            }
        }
        askedMillis.values().removeIf(millis -> nowMillis - millis >= RENEW_MILLIS);
        gateways.stream().mapToObj(table.gatewayIds()::get).forEach(id -> {
            if (!id.isEmpty() && askedMillis.putIfAbsent(id, nowMillis) == null) {
                links.to(id, nowMillis).listen(LISTEN_MILLIS, nowMillis);
            }
        });
    }

    void hear(Report report, long arrivedMillis) {
        for (WakeUp wakeUp : report.getWakeUpsList()) {
            if (waiting.size() < MOST_WAITING) {
                waiting.add(new Woken(
                        report.getGateway(),
                        wakeUp.getSensor(),
                        wakeUp.getUntilMs() - report.getClockMs(),
                        arrivedMillis));
            }
        }
    }

    /** A gateway tells every leader of all its sensors, and is believed only about its own. */
    void offer(SensorReads reads, long nowMillis) {
        SensorTable table = reads.table();
        for (Woken woken : waiting) {
            int slot = table.slotOf(woken.sensor);
            if (slot != SensorTable.NO_SLOT
                    && table.has(slot, SensorTable.ON_WAKE)
                    && table.gatewayId(slot).equals(woken.gateway)
                    && woken.awakeMillis >= nowMillis - woken.heardMillis + LEAST_AWAKE_MILLIS) {
                reads.offerWoken(slot);
            }
        }
        waiting.clear();
    }
}
