package org.harbinger.index.directory;

import java.util.Optional;
import org.harbinger.api.ClusterVersion;
import org.harbinger.api.Kind;
import org.harbinger.api.Sensor;
import org.harbinger.index.directory.Registry.Registered;
import org.harbinger.index.directory.Resolver.Found;
import org.harbinger.index.directory.wire.Intent;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.shard.LostLedgers;
import org.harbinger.index.shard.SavedEvidence;
import org.harbinger.index.shard.old.ArmLiabilities;
import org.harbinger.index.shard.wire.Carried;
import org.harbinger.index.shard.wire.SavedOrder;
import org.jspecify.annotations.Nullable;

/**
 * What a restore writes for one line of a backup. A sensor that is not registered arrives whole. One that is registered keeps the
 * fields that were given here, and its shard joins the same whole row with what it has.
 *
 * @param own whether the backup is of this very cluster. It then fills in no field, and can know of other contacts and readings
 *     only if a recovery has lost writes.
 */
record RestoredRow(BackedUp line, Found found, boolean own, long seqFloor, Topology metadata, Assumptions assumptions) {
    /** Null if the row needs no change. */
    @Nullable
    Intent intent() {
        BackedUp saved = hasArms() ? line : line.withoutArms(isHistoryLost());
        Registered present = found.sensor();
        return present == null ? arriving(saved) : completing(saved, present);
    }

    /** The first backup that has the sensor says what its writes left out. Another may be older, and must undo nothing of it. */
    Found withAssumptionsSettled() {
        Found dated = Assumptions.hasUnknownPast(found.row(), metadata) ? Assumptions.withKnownPast(found) : found;
        return own ? dated : Assumptions.giving(dated, DefaultedField.ALL);
    }

    /** Whether the backup's cluster reads it through a gateway that it was not imported behind here. An earlier restore may know better. */
    boolean hasAnotherGatewayHere() {
        Registered present = found.sensor();
        return !own
                && present != null
                && found.row().getAssumed().getRegisteredAtMs() != 0
                && !present.sensor().gateway().equals(line.sensor().gateway());
    }

    private Intent arriving(BackedUp saved) {
        Intent.Builder intent =
                saved.intent(found.row().getTombstone(), seqFloor, restoredMillis(), hasArms()).toBuilder();
        joinedWithTombstone(saved).ifPresent(intent.getSensorBuilder()::setCarried);
        if (hasArms() && isHistoryLost()) {
            intent.getSensorBuilder().setOwed(ArmLiabilities.UNSEEN_ARM);
        } else if (!hasArms() && saved.liabilities().debtSeconds() > 0) {
            // A shard bounds the debt that a sensor carries, and not this one.
            intent.getSensorBuilder().setOwed(saved.owing(Carried.getDefaultInstance()));
        }
        return intent.build();
    }

    private @Nullable Intent completing(BackedUp saved, Registered present) {
        long untilMillis = saved.elsewhereUntilMillis(
                present, restoredMillis(), metadata.cluster().getId() != 0);
        Sensor completed = own ? present.sensor() : Assumptions.completed(found, present.sensor(), saved.sensor());
        Optional<Carried> owed = liabilitiesBeyond(saved, present);
        Optional<Carried> evidence = evidenceBeyond(saved, completed);
        if (untilMillis == 0 && owed.isEmpty() && evidence.isEmpty() && completed.equals(present.sensor())) {
            return null;
        }
        Intent.Builder intent = Registrations.intentFor(completed).toBuilder();
        intent.getSensorBuilder().setElsewhereUntilMs(untilMillis);
        if (hasArms()) {
            owed.ifPresent(intent.getSensorBuilder()::setOwed);
        } else {
            // The restore has counted its budget as spent already, but by the limits that it had then.
            Carried known = owed.orElse(Carried.getDefaultInstance());
            intent.getSensorBuilder()
                    .setOwed(LostLedgers.spent(
                            evidence.orElse(known).toBuilder()
                                    .setDebtMs(known.getDebtMs())
                                    .setReadCap(known.getReadCap())
                                    .build(),
                            intent.getSensor()))
                    .setRestsAnHour(!completed.device().equals(present.sensor().device()));
        }
        return intent.build();
    }

    private Optional<Carried> liabilitiesBeyond(BackedUp saved, Registered present) {
        if (!isHistoryLost()) {
            return Optional.empty();
        }
        return hasArms()
                ? saved.armsBeyond(present, ArmLiabilities.mayLackArm(found.carried(), own))
                : saved.owedBeyond(present);
    }

    /** The row with which the sensor would arrive, if joining that would change what its shard has. */
    private Optional<Carried> evidenceBeyond(BackedUp saved, Sensor completed) {
        Kind kind = metadata.kind(completed.kind());
        if (kind == null
                || !assumptions.versions().has(ClusterVersion.RELEASE_0_6)
                || !saved.isWhere(completed)
                || (!isHistoryLost() && !SavedEvidence.isBlank(kind, found.carried()))) {
            return Optional.empty();
        }
        Carried.Builder whole = wholeRow(saved, Carried.getDefaultInstance(), kind);
        if (saved.sensor().capacity() != completed.capacity()) {
            // Its habits are those of another size. What it last said still orders what it says next.
            whole.clearModel()
                    .clearModelVersion()
                    .clearReading()
                    .getPushedBuilder()
                    .clearWaiting();
        }
        Carried row = whole.build();
        Carried joined = new SavedEvidence(
                        kind, found.carried(), row, assumptions.clock().wallMillis())
                .joined();
        return joined.equals(found.carried()) ? Optional.empty() : Optional.of(row);
    }

    private Carried.Builder wholeRow(BackedUp saved, Carried tombstone, Kind kind) {
        Carried.Builder whole =
                saved.intent(tombstone, seqFloor, restoredMillis(), false).getSensor().getCarried().toBuilder();
        SavedOrder order = saved.orderOfModel(kind);
        return !whole.hasNewest() && order.hasNewest() ? whole.setNewest(order.getNewest()) : whole;
    }

    /** The row of a sensor that said more at the same place before it was removed. The backup's evidence must not undo that. */
    private Optional<Carried> joinedWithTombstone(BackedUp saved) {
        Carried left = found.row().getTombstone();
        Kind kind = metadata.kind(saved.sensor().kind());
        if (kind == null
                || !assumptions.versions().has(ClusterVersion.RELEASE_0_6)
                || !left.hasNewest()
                || left.getNewest().equals(saved.order().getNewest())
                || saved.isElsewhereThan(left)) {
            return Optional.empty();
        }
        Carried.Builder here = wholeRow(saved.withoutEvidence(), left, kind).setNewest(left.getNewest());
        if (left.hasPushed()) {
            here.setPushed(left.getPushed());
        }
        Carried row = wholeRow(saved, left, kind).build();
        return Optional.of(
                new SavedEvidence(kind, here.build(), row, assumptions.clock().wallMillis()).joined());
    }

    private boolean isHistoryLost() {
        return !own || metadata.epoch() != 0;
    }

    private boolean hasArms() {
        return !assumptions.versions().has(ClusterVersion.RELEASE_0_5);
    }

    private long restoredMillis() {
        return metadata.cluster().getRepairs().getRestoredAtMs();
    }
}
