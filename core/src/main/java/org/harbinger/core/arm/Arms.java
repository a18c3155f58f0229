package org.harbinger.core.arm;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A shard's arms, by slot. It takes no room until one is set. One thread writes; any may read. */
public final class Arms {
    private static final int MOST_SHARED_TERMS = 1_024;

    private final Map<Terms, Terms> sharedTerms = new HashMap<>();
    private volatile @Nullable HeldArm[] bySlot = {};

    public boolean isEmpty() {
        return bySlot.length == 0;
    }

    public @Nullable HeldArm get(int slot) {
        @Nullable HeldArm[] arms = bySlot;
        return slot < arms.length ? arms[slot] : null;
    }

    public void set(int slot, @Nullable HeldArm arm) {
        @Nullable HeldArm[] arms = bySlot;
        if (slot >= arms.length && arm != null) {
            arms = Arrays.copyOf(arms, slot + 1 + slot / 8);
        }
        if (slot < arms.length) {
            arms[slot] = arm;
            bySlot = arms;
        }
    }

    /** An equal object that other arms hold too. */
    public Terms shared(Terms terms) {
        if (sharedTerms.size() == MOST_SHARED_TERMS) {
            sharedTerms.clear();
        }
        return sharedTerms.computeIfAbsent(terms, _ -> terms);
    }

    /** A copy that later writes do not change. */
    public Arms copy() {
        Arms copy = new Arms();
        copy.bySlot = bySlot.clone();
        return copy;
    }
}
