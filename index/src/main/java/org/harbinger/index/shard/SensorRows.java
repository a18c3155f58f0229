package org.harbinger.index.shard;

import com.google.protobuf.UnsafeByteOperations;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.harbinger.core.table.NarrowColumn;
import org.harbinger.core.table.SensorTable;
import org.harbinger.core.table.TimeInterval;
import org.harbinger.core.table.UplinkSchedules;
import org.harbinger.core.table.UplinkSchedules.Schedule;
import org.harbinger.index.shard.old.Arms;
import org.harbinger.index.shard.old.OldRules;
import org.harbinger.index.shard.wire.Carried;
import org.harbinger.index.shard.wire.LastReading;
import org.harbinger.index.shard.wire.LastReport;
import org.harbinger.index.shard.wire.LatestPush;
import org.harbinger.index.shard.wire.OpenCharge;
import org.harbinger.index.shard.wire.Registration;
import org.harbinger.index.shard.wire.StoredSensor;

/** Reads a shard's columns out as whole sensors. */
public record SensorRows(
        String kind,
        long tickMillis,
        SensorTable table,
        NarrowColumn modelVersions,
        NarrowColumn readCaps,
        Map<String, OpenCharge> openCharges,
        Map<String, ShardState.Unanchored> unanchored,
        Arms arms,
        LocationEpochs locationEpochs,
        PushNumbers pushNumbers,
        UplinkSchedules uplinks,
        LatestPushes latestPushes,
        RecentPushes recentPushes,
        NewestColumn newest,
        IntFunction<byte[]> models) {

    /** A slot as it would be placed anywhere else. Its debt counts from the last tick, so it errs on the high side. */
    public Registration.Builder registration(int slot, boolean withModel) {
        String id = table.id(slot);
        Registration.Builder row = Registration.newBuilder()
                .setId(id)
                .setVersion(table.version(slot))
                .setGateway(table.gatewayId(slot))
                .setLat(table.lat(slot))
                .setLon(table.lon(slot))
                .setName(table.name(slot))
                .setCapacity(table.capacity(slot))
                .setReadsPerHour(table.readsPerHour(slot))
                .setPaused(table.has(slot, SensorTable.MARKED_PAUSED))
                .setOutOfService(table.has(slot, SensorTable.MARKED_OUT))
                .setReports(table.has(slot, SensorTable.REPORTS))
                .setDevice(table.device(slot))
                .setHeartbeatS(table.heartbeatSeconds(slot))
                .setOnWake(table.has(slot, SensorTable.ON_WAKE))
                .setReadsPerDay(table.readsPerDay(slot))
                .setAttributes(
                        UnsafeByteOperations.unsafeWrap(table.attributes(slot).packed()));
        if (!table.isLive(slot)) {
            return row;
        }
        Carried.Builder carried = Carried.newBuilder()
                .setDebtMs(debtMillis(slot))
                .setReadCap((int) readCaps.get(slot))
                .setLastSeq(table.lastSeq(slot) + pushNumbers.taken(slot))
                .setKind(kind)
                .setModelVersion((int) modelVersions.get(slot))
                .setMisses(table.misses(slot))
                .setAnsweredOut(table.has(slot, SensorTable.ANSWERED_OUT))
                .setMissedSinceOut(
                        table.has(slot, SensorTable.ANSWERED_OUT) && table.has(slot, SensorTable.MISSED_SINCE_OUT))
                .setModelOutdated(table.has(slot, SensorTable.OUTDATED));
        OpenCharge open = openCharges.get(id);
        if (open != null) {
            carried.setOpenCharge(open);
        }
        if (table.seq(slot) != 0) {
            carried.setReading(LastReading.newBuilder()
                    .setValue(table.value(slot))
                    .setSeq(table.seq(slot))
                    .setTakenAtMs(table.takenAtMillis(slot)));
        } else {
            carried.setMovedAtMs(table.takenAtMillis(slot));
        }
        TimeInterval outOfService = table.outOfServiceTime(slot);
        if (!outOfService.isUnknown()) {
            carried.setOutOfServiceAt(StoredIntervals.of(outOfService));
        }
        Schedule schedule = uplinks.get(slot);
        List<LatestPush> latest = latestPushes.stored(slot);
        if (schedule.lastMillis() != 0
                || !latest.isEmpty()
                || schedule.asOfMillis() != 0
                || pushNumbers.taken(slot) != 0
                || pushNumbers.isWaiting(slot)) {
            carried.getPushedBuilder()
                    .setNumbers(pushNumbers.taken(slot))
                    .setWaiting(pushNumbers.isWaiting(slot))
                    .setWaitingHasHadALine(pushNumbers.hasWaitingHadALine(slot))
                    .addAllLatest(latest)
                    .setLastMs(schedule.lastMillis())
                    .setPeriodMs(schedule.periodMillis())
                    .setTrust(schedule.trust())
                    .setAsOfMs(schedule.asOfMillis())
                    .setSecondTaken(schedule.secondTaken())
                    .setSource(uplinks.source(slot))
                    .setUntilMs(uplinks.untilMillis(slot))
                    .setLostMessages(uplinks.lostMessages(slot).packed());
        }
        LastReport report = pushNumbers.lastReport(slot);
        if (report != null) {
            carried.getPushedBuilder().setReport(report);
        }
        NewestObservation said = newest.get(slot);
        if (said != null) {
            carried.setNewest(said.stored());
        }
        if (locationEpochs.has(slot)) {
            carried.setStay(locationEpochs.get(slot));
        }
        OldRules.saveArms(table, arms, slot, carried);
        if (withModel) {
            carried.setModel(UnsafeByteOperations.unsafeWrap(models.apply(slot)));
        }
        if (withModel && recentPushes.has(slot)) {
            carried.setRecentPushes(recentPushes.stored(slot));
        }
        return row.setCarried(carried);
    }

    /**
     * The sensors in a range, in cell order, with the departure records that listings since a change still need. Each
     * is made as it is read, so a snapshot never holds them all.
     */
    List<StoredSensor> stored(long fromCell, long toCell, long oldestChange) {
        int[] slots = table.slotsInCellOrder();
        int[] kept = Arrays.stream(slots, firstFrom(fromCell, slots), firstFrom(toCell, slots))
                .filter(slot -> table.isLive(slot) || table.removedChange(slot) > oldestChange)
                .toArray();
        return new AbstractList<>() {
            @Override
            public StoredSensor get(int row) {
                return stored(kept[row]);
            }

            @Override
            public int size() {
                return kept.length;
            }
        };
    }

    long debtMillis(int slot) {
        ShardState.Unanchored waiting = unanchored.isEmpty() ? null : unanchored.get(table.id(slot));
        return waiting != null ? waiting.debtMillis() : Math.max(0, table.fullAtMillis(slot) - tickMillis);
    }

    private int firstFrom(long cell, int[] slots) {
        int low = 0;
        int high = slots.length;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (table.cell(slots[middle]) < cell) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private StoredSensor stored(int slot) {
        Registration registration = registration(slot, true).build();
        ShardState.Unanchored waiting = unanchored.get(registration.getId());
        return StoredSensor.newBuilder()
                .setRegistration(registration)
                .setPlacedChange(table.placedChange(slot))
                .setRemovedChange(table.isLive(slot) ? 0 : table.removedChange(slot))
                .setFrozen(table.has(slot, SensorTable.FROZEN))
                .setUnanchoredChange(waiting == null || !table.isLive(slot) ? 0 : waiting.change())
                .setListened(table.isLive(slot) && table.has(slot, SensorTable.LISTENED))
                .setSentTickMs(table.sentTickMillis(slot))
                .build();
    }
}
