package org.harbinger.index.probe;

import java.util.BitSet;
import java.util.function.Consumer;
import org.harbinger.api.Sensor;
import org.harbinger.core.arm.Origin;
import org.harbinger.core.table.SensorTable;
import org.harbinger.index.shard.ArmBudgets;
import org.harbinger.index.shard.ShardState;
import org.harbinger.index.shard.wire.ArmNews;
import org.harbinger.index.shard.wire.ArmOrigin;

/**
 * Ends the arms that a change of registration has left behind: one that a former gateway sent, one that was made for a
 * greater budget, and one whose sensor no longer reports. The gateway is told to drop each at once, and the sensor's next probe
 * cancels or replaces it. For one state of one leader.
 */
final class UnwantedArms {
    /** A request may be lost. */
    private static final long DROP_PERIOD_MILLIS = 30_000;

    private static final int MOST_NEWS_AT_ONCE = 5_000;

    /** Charges a probe that ends a slot's arm, if the ledger and that gateway allow, and says whether it did. */
    interface Ender {
        boolean end(int slot, GatewayLink through);
    }

    private final ShardState state;
    private final SensorTable table;
    private final GatewayLinks links;
    /** Only a change of the table makes an arm unwanted, so between changes no other slot needs a look. */
    private final BitSet suspects = new BitSet();

    private final BitSet dropped = new BitSet();
    private final BitSet due = new BitSet();
    /** A former gateway gets one cancel a period. One that keeps refusing it would otherwise hold every probe of the sensor. */
    private final BitSet tried = new BitSet();

    private long scannedChange = -1;
    private long droppedSinceMillis;
    private int newsLeft;

    UnwantedArms(ShardState state, GatewayLinks links) {
        this.state = state;
        this.table = state.contents().table();
        this.links = links;
    }

    /** Whether the sensor's next probe is kept for ending its arm. Under steady demand there would never be one to spare. */
    boolean isDue(int slot) {
        return due.get(slot);
    }

    void tend(long nowMillis, Consumer<ArmNews.Builder> log, Ender ender) {
        if (table.change() != scannedChange && table.mayHave(SensorTable.REPORTING)) {
            scannedChange = table.change();
            suspects.set(0, table.slots());
        }
        if (nowMillis - droppedSinceMillis >= DROP_PERIOD_MILLIS) {
            droppedSinceMillis = nowMillis;
            dropped.clear();
            tried.clear();
        }
        due.clear();
        newsLeft = MOST_NEWS_AT_ONCE;
        for (int slot = suspects.nextSetBit(0); slot >= 0; slot = suspects.nextSetBit(slot + 1)) {
            if (!table.isLive(slot) || !table.has(slot, SensorTable.REPORTING)) {
                suspects.clear(slot);
            } else if (state.owns(slot) && !table.has(slot, SensorTable.CHARGED)) {
                tend(slot, nowMillis, log, ender);
            }
        }
    }

    private void tend(int slot, long nowMillis, Consumer<ArmNews.Builder> log, Ender ender) {
        Origin origin = ArmBudgets.origin(state, slot);
        boolean stray = ArmBudgets.isStray(state, slot);
        if (!origin.isKnown()) {
            presumeOrigin(slot, links.toSensor(table, slot, nowMillis), log);
            return;
        }
        if (!stray && !ArmBudgets.isOverBudget(state, slot) && !ArmBudgets.isSwitchedOff(state, slot)) {
            suspects.clear(slot);
            return;
        }
        GatewayLink sender = links.to(origin.gateway(), nowMillis);
        if (stray && sender.isGone(nowMillis)) {
            tell(slot, origin.gateway(), true, log);
            return;
        }
        if (!dropped.get(slot) && sender.canArm()) {
            dropped.set(slot, sender.drop(table.id(slot), table.lastSeq(slot)));
        }
        boolean worthAProbe = stray
                || (sender.canArm()
                        && origin.failedTries() < ArmBudgets.MOST_TRIES
                        && table.misses(slot) < LeaderArms.MISSES_BEFORE_A_PLAIN_READ);
        if (worthAProbe && !tried.get(slot) && sender.refusal(nowMillis, false) == null) {
            boolean charged = ender.end(slot, sender);
            tried.set(slot, stray && charged);
            due.set(slot, stray);
        }
    }

    /** A lost ledger, or one from before origins were kept, can only be taken to have its arm from its present gateway. */
    private void presumeOrigin(int slot, GatewayLink own, Consumer<ArmNews.Builder> log) {
        if (own.canArm() || table.has(slot, SensorTable.REPORTS)) {
            tell(slot, own.id(), false, log);
        } else if (own.bootId() != 0 && table.seq(slot) == table.lastSeq(slot)) {
            // Reports are numbered past the last charge, so the split lasts until a charge has brought the latest
            // reading.
            tell(slot, "", false, log);
        }
    }

    private void tell(int slot, String gateway, boolean gone, Consumer<ArmNews.Builder> log) {
        if (newsLeft-- > 0) {
            // Nothing shows that the budget of one that reports was not lowered just before its ledger was lost.
            int budget = table.has(slot, SensorTable.REPORTS) ? Sensor.MAX_READS_PER_HOUR : table.readsPerHour(slot);
            log.accept(ArmNews.newBuilder()
                    .setId(table.id(slot))
                    .setOrigin(ArmOrigin.newBuilder().setGateway(gateway).setBudget(budget))
                    .setGatewayGone(gone));
        }
    }
}
