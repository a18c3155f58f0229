package org.harbinger.core.search;

import it.unimi.dsi.fastutil.doubles.DoubleList;
import org.jspecify.annotations.Nullable;

/** Picks the sensors of which another replica may have shown a later reading, because it is in the log and is not applied here. */
@FunctionalInterface
public interface Doubts {
    /**
     * What is being saved for one sensor.
     *
     * @param values in any order, with NaN for a reading that gives none
     * @param isOld whether any of them was taken more than a moment ago
     */
    record Unsaved(DoubleList values, boolean isOld) {}

    /** Null if the slot is not in doubt. */
    @Nullable
    Unsaved unsaved(int slot);

    default boolean has(int slot) {
        return unsaved(slot) != null;
    }
}
