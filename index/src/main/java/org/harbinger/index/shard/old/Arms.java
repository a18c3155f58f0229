package org.harbinger.index.shard.old;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A shard's arms, by slot. It takes no room until one is set. One thread writes; any may read. */
public final class Arms {
    private static final int MOST_SHARED = 1_024;

    private final Map<Terms, Terms> sharedTerms = new HashMap<>();
    private volatile @Nullable HeldArm[] bySlot = {};
    /** Only the writer may use these two. */
    private final Map<Origin, Origin> sharedOrigins = new HashMap<>();

    private @Nullable Origin[] origins = {};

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

    public Origin origin(int slot) {
        return slot < origins.length ? Objects.requireNonNullElse(origins[slot], Origin.NONE) : Origin.NONE;
    }

    public void setOrigin(int slot, Origin origin) {
        if (origin.equals(origin(slot))) {
            return;
        }
        if (slot >= origins.length) {
            origins = Arrays.copyOf(origins, slot + 1 + slot / 8);
        }
        if (sharedOrigins.size() == MOST_SHARED) {
            sharedOrigins.clear();
        }
        origins[slot] = sharedOrigins.computeIfAbsent(origin, _ -> origin);
    }

    /** An equal object that other arms hold too. */
    public Terms shared(Terms terms) {
        if (sharedTerms.size() == MOST_SHARED) {
            sharedTerms.clear();
        }
        return sharedTerms.computeIfAbsent(terms, _ -> terms);
    }

    /** A copy that later writes do not change. */
    public Arms copy() {
        Arms copy = new Arms();
        copy.bySlot = bySlot.clone();
        copy.origins = origins.clone();
        return copy;
    }
}
