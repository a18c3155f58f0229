package org.harbinger.core.search;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import org.harbinger.core.table.LostMessages;
import org.harbinger.core.table.SensorTable;
import org.harbinger.core.table.UplinkSchedules;

/** What the sensors with heartbeats that one source has in a shard show of it. Only {@link #survey} changes one, before it is shared. */
final class SourceHealth {
    /** A source of which nothing is known is taken to have lost one of this many messages, as a city's LoRaWAN does. */
    private static final float FIRST_MESSAGES = 4;

    /** A sensor's own record counts as much as its source's once it has this many messages. */
    private static final float OWN_MESSAGES = 20;

    private static final float LEAST_LOSS = 0.01f;

    /** A source is deaf once loss alone would make so many heartbeats in a row fail with no more than this chance. */
    private static final double DEAF_BY_CHANCE = 1e-4;

    private static final int LEAST_DEAF_HEARTBEATS = 3;

    private long heartbeats;
    private long missed;
    private long changes;
    private long unannounced;
    /** The sensors whose last or next heartbeat is within a period of now, and those of them for which it is overdue. */
    private int recent;

    private int overdue;
    private long lastPushMillis;

    private int gateway;
    private int source;

    /** Tells apart the programs that push, of which a gateway may have several. */
    static long keyOf(SensorTable table, UplinkSchedules pushes, int slot) {
        return (long) table.gateway(slot) << Integer.SIZE | Integer.toUnsignedLong(pushes.source(slot));
    }

    /** By {@link #keyOf}. Writer thread only. */
    static Long2ObjectMap<SourceHealth> survey(SensorTable table, UplinkSchedules pushes, long nowMillis) {
        Long2ObjectMap<SourceHealth> sources = new Long2ObjectOpenHashMap<>();
        for (int slot = 0; slot < table.slots(); slot++) {
            if (table.heartbeatSeconds(slot) > 0 && table.isLive(slot)) {
                sources.computeIfAbsent(keyOf(table, pushes, slot), _ -> new SourceHealth())
                        .add(table, pushes, slot, nowMillis);
            }
        }
        return sources;
    }

    private void add(SensorTable table, UplinkSchedules pushes, int slot, long nowMillis) {
        gateway = table.gateway(slot);
        source = pushes.source(slot);
        LostMessages own = pushes.lostMessages(slot);
        heartbeats += own.heartbeats();
        missed += own.missed();
        changes += own.changes();
        unannounced += own.unannounced();
        // A source can state a closure or a doubt by itself, so only a value shows that it hears its devices.
        if (!table.has(slot, SensorTable.ANSWERED_OUT | SensorTable.OUTDATED)) {
            lastPushMillis = Math.max(lastPushMillis, pushes.lastMillis(slot));
        }
        long periodMillis = 1000L * table.heartbeatSeconds(slot);
        long lateMillis = nowMillis - pushes.lastMillis(slot) - periodMillis - SilenceOdds.graceMillis(periodMillis);
        if (table.has(slot, SensorTable.LISTENED) && lateMillis < periodMillis) {
            recent++;
            overdue += lateMillis > 0 ? 1 : 0;
        }
    }

    int gateway() {
        return gateway;
    }

    int source() {
        return source;
    }

    long lastPushMillis() {
        return lastPushMillis;
    }

    /**
     * The share of a sensor's changes that go unheard. Heartbeats show the radio's loss. Unannounced changes also show a device that does
     * not do as it was registered, and those that are overdue now show a source that has only just got worse.
     *
     * @param counted the loss that the source has seen in its devices' counters
     */
    float loss(LostMessages own, float counted) {
        float radio = Math.max(Math.max(radioLoss(), counted), overdue / (recent + FIRST_MESSAGES));
        float unheard = (float) unannounced / ((float) changes + FIRST_MESSAGES);
        return Math.max(
                LEAST_LOSS,
                Math.max(
                        (own.missed() + OWN_MESSAGES * radio) / (own.heartbeats() + OWN_MESSAGES),
                        (own.unannounced() + OWN_MESSAGES * unheard) / (own.changes() + OWN_MESSAGES)));
    }

    private float radioLoss() {
        return (float) (missed + 1) / ((float) heartbeats + FIRST_MESSAGES);
    }

    /** Whether so many heartbeats in a row, with no other push between them, cannot just have been lost. */
    boolean isDeafAfter(int missedInARow) {
        return missedInARow >= LEAST_DEAF_HEARTBEATS && StrictMath.pow(radioLoss(), missedInARow) <= DEAF_BY_CHANCE;
    }
}
