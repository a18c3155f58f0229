package org.harbinger.core.ledger;

import org.harbinger.api.Purpose;
import org.harbinger.api.Reason;
import org.jspecify.annotations.Nullable;

/** What a shard's leader offers its planner. The hard limits are enforced behind it. Writer thread only. */
public interface Reads {
    /** Why the sensor cannot be read now (its ledger, a pause, a move, or its gateway), or null if it can. */
    @Nullable
    Reason refusal(int slot);

    /** Whether a probe is already on its way. */
    boolean inFlight(int slot);

    /** The reads in its bucket, from 0 to {@link Ledger#BURST}. */
    double available(int slot);

    /** How busy its gateway is, from 0 to 1. */
    double gatewayLoad(int slot);

    /** The app whose query wants the read that is being weighed. Empty for the planner's own reads. */
    default String askingApp() {
        return "";
    }

    /** Charges and sends one probe. False, and nothing happens, if it is refused or one is in flight. */
    boolean read(int slot, Purpose purpose);
}
