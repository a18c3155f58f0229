package org.harbinger.core.search;

import org.jspecify.annotations.Nullable;

/** Picks the sensors of which another replica may have shown a later reading, because it is in the log and is not applied here. */
@FunctionalInterface
public interface Doubts {
    /** The values that are being saved for a slot, oldest first, with NaN for "out of service". Null if it is not in doubt. */
    double @Nullable [] unsavedValues(int slot);

    default boolean has(int slot) {
        return unsavedValues(slot) != null;
    }
}
