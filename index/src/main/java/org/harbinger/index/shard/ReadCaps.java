package org.harbinger.index.shard;

import org.harbinger.api.Liabilities;
import org.harbinger.api.Sensor;
import org.harbinger.core.ledger.Ledger;
import org.harbinger.index.shard.wire.Carried;

/**
 * A read cap leaves room in a sensor's 30 contacts for the reports of an arm that an earlier release may have sent it. Nothing can
 * cancel such an arm, and old gateways keep it alive, so only the operator ends a cap. {@code old.RetiredArms} sets them.
 */
public final class ReadCaps {
    public static final int NONE = 0;

    /** For a sensor that may have been armed in a history which was lost. One with an arm on record has a lower cap. */
    public static final int PRESUMED_ARM = Liabilities.MOST_READ_CAP;

    private ReadCaps() {}

    public static boolean isForRecordedArm(int cap) {
        return cap != NONE && cap < PRESUMED_ARM;
    }

    public static int lower(int cap, int other) {
        return cap == NONE || other == NONE ? Math.max(cap, other) : Math.min(cap, other);
    }

    /** The rate at which a ledger earns. A presumed arm may be any sensor's of a device, so each gives up its part. */
    static int readsPerHour(int budget, boolean sharesDevice, int cap) {
        int most = cap == PRESUMED_ARM && sharesDevice ? budget * cap / Sensor.MAX_READS_PER_HOUR : cap;
        return Math.max(1, cap == NONE ? budget : Math.min(budget, most));
    }

    /** Adds the cap and the debt that a backup shows to a sensor that is registered. */
    static void inherit(ShardState state, int slot, Carried owed, long change) {
        state.readCaps.set(slot, lower(state.readCap(slot), owed.getReadCap()));
        if (owed.getDebtMs() > state.debtMillis(slot)) {
            state.owe(slot, owed.getDebtMs(), change);
        }
    }

    /** The arm may have used all its room just before the device was restarted, so the ledger pays for that. */
    static void clear(ShardState state, int slot, long change) {
        int cap = state.readCap(slot);
        if (cap != NONE) {
            long roomMillis = (Sensor.MAX_READS_PER_HOUR - cap) * Ledger.afterContact(0, 0, Sensor.MAX_READS_PER_HOUR);
            state.readCaps.set(slot, NONE);
            state.owe(slot, state.debtMillis(slot) + roomMillis, change);
        }
    }
}
