package org.harbinger.index.directory;

import org.harbinger.api.Refusal;
import org.harbinger.index.directory.wire.Home;
import org.harbinger.index.directory.wire.Row;
import org.harbinger.index.metadata.ClosedParts;
import org.harbinger.index.metadata.Recoveries;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.metadata.wire.Loss;
import org.harbinger.index.metadata.wire.Repairs;
import org.jspecify.annotations.Nullable;

/**
 * Says what it means that an id has no sensor. Usually none is registered. But a recovery may have lost it, or a restore may have
 * yet to load it, and then no reply may call it unknown and no write may take it for new.
 */
record MissingSensors(Topology metadata) {
    /** The reply to a request for a row that has no sensor. */
    Refusal absenceOf(Row row) {
        return mayBeLost(row) || isRestoreUnderWay()
                ? refusal(row, "see status")
                : new Refusal(Refusal.Code.NOT_FOUND, "id", "no sensor has the id " + row.getId());
    }

    /**
     * Why a row that has no sensor must not get one at {@code target} with default values, or null. A restore replaces nothing,
     * so those would stand in place of the budget, device and marks that the backup has.
     */
    @Nullable
    Refusal refusalOfDefaults(Row row, Home target) {
        boolean wasThere = mayBeLost(row) && new ClosedParts(metadata).lossIncludes(target.getKind(), target.getCell());
        return isNamed(row) || wasThere || isRestoreUnderWay()
                ? refusal(
                        row,
                        "this write leaves out fields that a backup may have. Give every field, or first finish the restore"
                                + " of a backup, or go without one: harbinger restore --abandon")
                : null;
    }

    /** Where the directory was forced, only a removal after the recovery shows that an id has no sensor. */
    boolean mayBeLost(Row row) {
        // The first version past the floor is that of a first write, or of the recovery's own mending.
        long lastUnsure =
                Recoveries.versionFloor(metadata.epoch()) + (row.getTombstone().getLedgerLost() ? 1 : 0);
        return isNamed(row) || (loss().getUnnamed() && row.getEpoch() <= lastUnsure);
    }

    /** A recovery marks a row before it records the loss, and perhaps before this server has heard that it runs. */
    private boolean isNamed(Row row) {
        Repairs repairs = metadata.cluster().getRepairs();
        long unrecordedSinceEpoch =
                metadata.isRecovering() ? Math.max(1, repairs.getRecovery().getEpoch()) : metadata.epoch() + 1;
        return Reconciler.isMissing(row, unrecordedSinceEpoch)
                || (repairs.hasLoss() && Reconciler.isMissing(row, loss().getSinceEpoch()));
    }

    private boolean isRestoreUnderWay() {
        return new ClosedParts(metadata).isRestoreUnderWay();
    }

    private Refusal refusal(Row row, String advice) {
        String why = isNamed(row)
                ? " is missing since a recovery"
                : mayBeLost(row) ? " may be missing since a recovery" : " may be in a restore that has not finished";
        return new Refusal(Refusal.Code.CONFLICT, "id", "sensor " + row.getId() + why + "; " + advice);
    }

    private Loss loss() {
        return metadata.cluster().getRepairs().getLoss();
    }
}
