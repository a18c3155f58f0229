package org.harbinger.index.shard;

import java.util.List;
import org.harbinger.core.search.SilenceOdds;
import org.harbinger.core.table.LostMessages;
import org.harbinger.core.table.SensorTable;

/**
 * What a shard's log records of sensors that push every change: whether each has been {@linkplain SensorTable#LISTENED listened to} since
 * its last push, and the messages that it has lost. {@link SilenceOdds} goes by both. Replicas must agree on all of it.
 */
final class Heartbeats {
    /** An older push may be a repeat, and those after it may have been refused, or lost with a restored history. */
    private static final long PROMPT_MILLIS = 60_000;

    private Heartbeats() {}

    /**
     * Call it with a pushed value that is the sensor's newest, before that is learnt.
     *
     * @param gapMillis since its push before
     * @param scheduled whether it keeps to a period, and so would have come whatever its value
     */
    static void pushed(ShardState state, int slot, Observation seen, long gapMillis, boolean scheduled) {
        long periodMillis = 1000L * state.table.heartbeatSeconds(slot);
        if (state.table.has(slot, SensorTable.LISTENED)) {
            LostMessages lost = state.uplinks.lostMessages(slot);
            boolean changed = differs(state, slot, seen);
            if (gapMillis > periodMillis + SilenceOdds.graceMillis(periodMillis)) {
                lost = lost.withHeartbeat(false);
            } else {
                // An early repeat is no sign that messages come, since it may follow a change that was lost.
                boolean isHeartbeat = scheduled || gapMillis >= periodMillis - periodMillis / 100 - 1_000;
                lost = isHeartbeat ? lost.withHeartbeat(true) : lost;
                lost = changed ? lost.withChange(!isHeartbeat) : lost;
            }
            state.uplinks.setLostMessages(slot, lost);
        } else if (seen.heardMillis() - seen.dateMillis() <= PROMPT_MILLIS) {
            state.table.setFlag(slot, SensorTable.LISTENED, true);
        }
    }

    /** Call it before a value that a probe brought is learnt. Returns whether the sensor should have announced any change before. */
    static boolean read(ShardState state, int slot, Observation seen) {
        boolean announces = SilenceOdds.announces(state.table, state.uplinks, slot, seen.dateMillis());
        if (announces && differs(state, slot, seen)) {
            state.uplinks.setLostMessages(slot, state.uplinks.lostMessages(slot).withChange(false));
        }
        return announces;
    }

    private static boolean differs(ShardState state, int slot, Observation seen) {
        double last = state.contents.forecaster().lastValue(slot);
        return !Double.isNaN(last) && (float) last != (float) seen.value();
    }

    /** The leader has found that these bring no heartbeats. Each of their sensors may have changed unheard, until it pushes again. */
    static void deafen(ShardState state, List<String> gateways) {
        SensorTable table = state.table;
        for (int slot = 0; !gateways.isEmpty() && slot < table.slots(); slot++) {
            if (table.has(slot, SensorTable.LISTENED) && state.owns(slot) && gateways.contains(table.gatewayId(slot))) {
                table.setFlag(slot, SensorTable.LISTENED, false);
            }
        }
    }
}
