package org.harbinger.index.shard;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.harbinger.api.Sensor;
import org.harbinger.core.ledger.Ledger;
import org.harbinger.core.table.SensorTable;
import org.harbinger.index.shard.old.OldRules;
import org.harbinger.index.shard.wire.Charge;
import org.harbinger.index.shard.wire.Close;
import org.harbinger.index.shard.wire.Contacts;
import org.harbinger.index.shard.wire.Crossing;
import org.harbinger.index.shard.wire.Ending;
import org.harbinger.index.shard.wire.OpenCharge;
import org.harbinger.index.shard.wire.ShardTime;

/**
 * Applies the commands that spend budgets and bring readings. Every replica checks each charge against the ledger as
 * it applies it, so no mistake by a leader or its planner can break the budget.
 */
public final class Accounts {
    /** Hears of each charge as it closes, on the group's loop. */
    public interface Listener {
        void closed(Close close, OpenCharge charge);

        /** Only before cluster version 10. */
        default void reported(Crossing crossing) {}
    }

    private Accounts() {}

    /** Returns the number of each charge, or 0 where it was refused; nothing at all for an entry of a past term. */
    static List<Long> apply(ShardState state, Contacts entry, Listener listener) {
        if (!entry.getOpensTerm() && entry.getTerm() != state.time.getTerm()) {
            return List.of();
        }
        ShardTime.Builder time = state.time.toBuilder();
        if (entry.getTerm() != state.time.getTerm()) {
            time.setTerm(entry.getTerm()).setTermStartMs(time.getTickMs() + 1).setTickMs(time.getTickMs() + 1);
            state.time = time.build();
            return List.of();
        }
        if (state.saferRules()) {
            time.setWallMs(entry.getAtMs());
            if (entry.hasClockError()) {
                time.setClockError(entry.getClockError());
            } else {
                time.clearClockError();
            }
        }
        state.time =
                time.setTickMs(Math.max(time.getTickMs(), entry.getTickMs())).build();
        if (!state.time.getRecovering()) {
            anchor(state, entry.getSeenChange());
        }
        UnrecordedMoves.date(state, entry.getMovesWereRecorded());
        if (entry.getUndates()) {
            Misdating.undate(state, state.saferRules() && entry.getSparesPushes());
        }
        if (state.saferRules() && entry.getGainedMs() > 0) {
            Misdating.allowForGain(state, entry.getGainedMs());
        }
        if (state.saferRules() && entry.getGatewayClocksCount() > 0) {
            Misdating.keepWitnesses(state, entry.getGatewayClocksList());
        }
        if (entry.getOutdatesAfterMs() != 0) {
            FutureModels.outdate(state, entry.getOutdatesAfterMs());
        }
        entry.getClosesList().forEach(close -> close(state, close, listener));
        OldRules.takeReports(state, entry, listener);
        entry.getGatewaysList().forEach(news -> GatewayConditions.follow(state, news));
        OldRules.takeNewsOfArms(state, entry);
        return entry.getChargesList().stream()
                .map(charge -> charge(state, charge))
                .toList();
    }

    /** A {@code Distrust} that is not cautious. Every replica must get from an older log what its author got. */
    static void distrust(ShardState state, long seqFloor, boolean keepsReadings) {
        if (seqFloor != state.time.getSeqFloor()) {
            LostLedgers.begin(state, seqFloor).forEach(slot -> {
                state.loseLedger(slot, 0, state.table.change());
                LostLedgers.renumber(state, slot, seqFloor, keepsReadings);
            });
        }
    }

    /** The sensors whose ledgers have just arrived, soon allow a read, and owe enough to have paid for one within that time. */
    public static Stream<String> arrivedJustAfterAContact(ShardState state, long withinMillis) {
        long leastMillis = Ledger.afterContact(0, 0, Sensor.MAX_READS_PER_HOUR) - withinMillis;
        return state.unanchored.entrySet().stream()
                .filter(waiting -> waiting.getValue().debtMillis() > leastMillis
                        && Ledger.allows(waiting.getValue().debtMillis(), withinMillis))
                .map(Map.Entry::getKey);
    }

    private static void anchor(ShardState state, long seenChange) {
        state.unanchored.entrySet().removeIf(waiting -> {
            boolean seen = waiting.getValue().change() <= seenChange;
            if (seen) {
                state.owe(
                        state.table.slotOf(waiting.getKey()), waiting.getValue().debtMillis(), 0);
            }
            return seen;
        });
    }

    private static long charge(ShardState state, Charge charge) {
        SensorTable table = state.table;
        int slot = table.slotOf(charge.getId());
        long nowMillis = state.time.getTickMs();
        if (!state.owns(slot)
                || table.has(slot, SensorTable.CHARGED | SensorTable.PAUSED)
                || !Ledger.allows(table.fullAtMillis(slot), nowMillis)
                || !isAllowed(state, slot, charge.getCharge())) {
            return 0;
        }
        int skipped = OldRules.open(state, slot, charge.getCharge());
        state.openCharges.put(
                charge.getId(),
                charge.getCharge().toBuilder()
                        .setTickMs(nowMillis)
                        .setSkipped(skipped)
                        .setPushed(state.pushNumbers.taken(slot))
                        .build());
        table.setFlag(slot, SensorTable.CHARGED, true);
        state.setChargeSeq(slot, state.highestSeq(slot) + skipped + 1);
        return table.lastSeq(slot);
    }

    private static boolean isAllowed(ShardState state, int slot, OpenCharge charge) {
        return state.hasArms()
                ? OldRules.allows(state, slot, charge)
                : !charge.hasArm() && charge.getGateway().equals(state.table.gatewayId(slot));
    }

    private static void close(ShardState state, Close close, Listener listener) {
        SensorTable table = state.table;
        int slot = table.slotOf(close.getId());
        OpenCharge charge = state.openCharges.get(close.getId());
        if (charge == null
                || !state.owns(slot)
                || close.getSeq() != table.lastSeq(slot)
                || state.unanchored.containsKey(close.getId())) {
            return;
        }
        state.openCharges.remove(close.getId());
        table.setFlag(slot, SensorTable.CHARGED, false);
        boolean mayHaveBeenSent = close.getEnding() != Ending.ENDING_NOT_SENT;
        if (mayHaveBeenSent) {
            table.setFullAtMillis(
                    slot,
                    Ledger.afterContact(
                            table.fullAtMillis(slot),
                            state.time.getTickMs(),
                            state.readsPerHour(slot),
                            table.readsPerDay(slot)));
        }
        OldRules.settleArm(state, slot, close, charge);
        // A sensor that its gateway does not know counts as silent, so that it is asked for less and less often.
        if (mayHaveBeenSent || close.getUnknownSensor()) {
            if (close.getEnding() == Ending.ENDING_UNKNOWN || charge.getSuperseded()) {
                state.contents.planner().onLostOutcome(slot, charge.getChargedAtMs());
            } else {
                Readings.learnAnswer(state, slot, close, charge);
            }
            OldRules.noteArm(state, slot, close, charge);
        }
        Pushes.showIfDue(state, slot, charge.getChargedAtMs());
        listener.closed(close, charge);
    }
}
