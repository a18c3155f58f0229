package org.harbinger.index.shard;

import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.harbinger.core.ledger.Ledger;
import org.harbinger.core.table.SensorTable;
import org.harbinger.core.table.TimeInterval;
import org.harbinger.index.shard.old.OldRules;
import org.harbinger.index.shard.wire.Carried;
import org.harbinger.index.shard.wire.Distrust;
import org.harbinger.index.shard.wire.Registration;

/** What is assumed of a sensor whose recent past is not known: it has spent its budget, and clients have seen later numbers. */
public final class LostLedgers {
    /** More charges than a sensor could have had in entries that were lost: four years' worth, or six weeks' with arms. */
    public static final long LOST_CHARGES = 1 << 20;

    /** A floor is a time in microseconds. No sensor's own reads and pushes come near this. */
    public static final long LEAST_LEAPT_SEQ = 1L << 48;

    private LostLedgers() {}

    /** A tombstone from before the last recovery or restore may have been followed by a life that was lost. */
    public static Carried asOf(Carried tombstone, long seqFloor) {
        return tombstone.getLastSeq() >= seqFloor
                ? tombstone
                : tombstone.toBuilder()
                        .setLedgerLost(true)
                        .setLastSeq(seqFloor)
                        .clearOpenCharge()
                        .build();
    }

    /** {@code known}, with the whole budget of {@code sensor} spent. */
    public static Carried.Builder spent(Carried known, Registration sensor) {
        int cap = OldRules.withoutArms(sensor.toBuilder().setCarried(known).build())
                .getCarried()
                .getReadCap();
        int rate = ReadCaps.readsPerHour(
                sensor.getReadsPerHour(), !sensor.getDevice().isEmpty(), cap);
        return known.toBuilder()
                .clearLedgerLost()
                .clearMissingEpoch()
                .setDebtMs(Math.max(known.getDebtMs(), Ledger.spentMillis(rate, sensor.getReadsPerDay())));
    }

    static void distrust(ShardState state, Distrust command) {
        long floor = command.getSeqFloor();
        if (!command.getCautious()) {
            Accounts.distrust(state, floor, command.getKeepsReadings());
        } else if (floor > state.time.getSeqFloor() && state.writableToCell == state.contents.toCell()) {
            Map<Integer, TimeInterval> outOfService = state.saferRules() && command.getKeepsReadings()
                    ? Map.of()
                    : outOfServiceBounds(state.table, command.getRestoredAtMs());
            distrustAll(state, floor, command.getKeepsReadings(), command.getKeepsMoveDates());
            outOfService.forEach(state.table::setOutOfServiceTime);
            if (!state.hasArms()) {
                state.time = state.time.toBuilder().setRestoredSeqFloor(floor).build();
            }
            if (command.getFollowsAnotherCluster()) {
                liveSlots(state).forEach(slot -> OldRules.followAnotherCluster(state, slot));
            }
        }
    }

    /** For each slot that is out of service, what is still known of when it said so after a restore or recovery at that time. */
    static Map<Integer, TimeInterval> outOfServiceBounds(SensorTable table, long restoredMillis) {
        Map<Integer, TimeInterval> bounds = new TreeMap<>();
        for (int slot = 0; restoredMillis != 0 && slot < table.slots(); slot++) {
            if (table.isLive(slot) && table.has(slot, SensorTable.ANSWERED_OUT)) {
                TimeInterval said = table.outOfServiceTime(slot);
                long latestMillis = said.isUnknown() ? restoredMillis : Math.max(restoredMillis, said.latestMillis());
                bounds.put(slot, TimeInterval.noLaterThan(latestMillis));
            }
        }
        return bounds;
    }

    static void distrustAll(ShardState state, long seqFloor, boolean keepsReadings, boolean keepsMoveDates) {
        begin(state, seqFloor).forEach(slot -> distrust(state, slot, seqFloor, keepsReadings, keepsMoveDates));
    }

    static void distrust(ShardState state, int slot, long seqFloor, boolean keepsReadings, boolean keepsMoveDates) {
        SensorTable table = state.table;
        // With no reading, the date is that of a move, or of the restore or recovery before which the id was
        // unknown.
        long movedMillis = keepsMoveDates && table.seq(slot) == 0 ? table.takenAtMillis(slot) : 0;
        distrust(state, slot, seqFloor, keepsReadings);
        if (movedMillis != 0) {
            table.setReading(slot, Double.NaN, 0, movedMillis, 0);
        }
    }

    static void distrust(ShardState state, int slot, long seqFloor, boolean keepsReadings) {
        spend(state, slot, state.table.change());
        renumber(state, slot, seqFloor, keepsReadings);
        // Only a recovery drops the readings, since only it loses entries of this log.
        if (!keepsReadings) {
            OldRules.loseEntries(state, slot);
        }
    }

    /** The debt starts once the leader has seen {@code change}. */
    static void spend(ShardState state, int slot, long change) {
        long knownMillis = state.debtMillis(slot);
        long assumedMillis = state.hasArms()
                ? OldRules.loseLedger(state, slot)
                : Ledger.spentMillis(state.readsPerHour(slot), state.table.readsPerDay(slot));
        state.owe(slot, Math.max(knownMillis, assumedMillis), change);
        if (state.saferRules()) {
            restDevice(state, slot, change);
        }
    }

    /**
     * Keeps a sensor that has a device from being read for an hour, once the leader has seen {@code change}. An empty bucket is
     * not enough where its share may have been another sensor's, since that one's contacts are in no ledger of this one.
     */
    static void restDevice(ShardState state, int slot, long change) {
        if (!state.table.device(slot).isEmpty()) {
            long knownMillis = state.debtMillis(slot);
            state.owe(slot, Math.max(knownMillis, Ledger.afterQuietHour(0)), change);
        }
    }

    /** Whether a restore or a recovery has raised a sensor's numbers. */
    static boolean hasLeapt(ShardState state, int slot) {
        return state.table.lastSeq(slot) >= LEAST_LEAPT_SEQ;
    }

    /** Sets the floor, and gives the live slots. */
    static IntStream begin(ShardState state, long seqFloor) {
        state.table.publish();
        state.time = state.time.toBuilder().setSeqFloor(seqFloor).build();
        return liveSlots(state);
    }

    private static IntStream liveSlots(ShardState state) {
        return IntStream.range(0, state.table.slots()).filter(state.table::isLive);
    }

    static void renumber(ShardState state, int slot, long seqFloor, boolean keepsReadings) {
        SensorTable table = state.table;
        state.openCharges.remove(table.id(slot));
        table.setFlag(slot, SensorTable.CHARGED | SensorTable.LISTENED, false);
        state.setChargeSeq(slot, Math.max(state.highestSeq(slot) + LOST_CHARGES, seqFloor));
        if (!state.saferRules() || !keepsReadings) {
            table.setOutOfServiceTime(slot, TimeInterval.UNKNOWN);
        }
        if (keepsReadings && table.seq(slot) != 0) {
            table.setReading(slot, table.value(slot), table.lastSeq(slot), table.takenAtMillis(slot), 0);
        } else {
            table.setReading(slot, Double.NaN, 0, 0, 0);
        }
    }
}
