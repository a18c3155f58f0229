package org.harbinger.index.shard;

import java.util.function.Consumer;
import org.harbinger.index.shard.wire.Command;
import org.harbinger.runtime.Loop;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds a replica's state once many sensors have come or gone. Slots in cell order make a search read memory in
 * order, and a new table has no dead slots and no room to spare.
 *
 * <p>Any command but contacts abandons the attempt. For the group's loop.
 */
final class Tidying {
    /** A departure record, and so a cursor, lasts at least this long. */
    private static final long DEPARTURE_LIFE_NANOS = 300_000_000_000L;

    private static final long QUIET_NANOS = 3_000_000_000L;
    private static final int LEAST_NEW_SLOTS = 500;

    private final Shards shards;
    private final Loop loop;
    private final Consumer<ShardState> takeOver;
    private @Nullable Rebuild rebuild;
    private int slotsWhenBuilt;
    private long changedNanos;
    private long ageingSinceNanos;
    private long ageingChange;
    /** Departure records up to this change have outlived every cursor. */
    private long expiredChange;

    Tidying(Shards shards, Loop loop, Consumer<ShardState> takeOver) {
        this.shards = shards;
        this.loop = loop;
        this.takeOver = takeOver;
        this.changedNanos = shards.clock().monotonicNanos();
        this.ageingSinceNanos = changedNanos;
    }

    void applied(Command command) {
        if (!command.hasContacts()) {
            changedNanos = shards.clock().monotonicNanos();
            abandon();
        } else if (rebuild != null) {
            rebuild.follow(command.getContacts());
        }
    }

    void builtFrom(ShardState state) {
        slotsWhenBuilt = state.table.slots();
        abandon();
    }

    void abandon() {
        rebuild = null;
    }

    void tend(ShardState state) {
        long nowNanos = shards.clock().monotonicNanos();
        if (nowNanos - ageingSinceNanos > DEPARTURE_LIFE_NANOS) {
            expiredChange = ageingChange;
            ageingChange = state.table.change();
            ageingSinceNanos = nowNanos;
        }
        if (nowNanos - changedNanos < QUIET_NANOS) {
            return;
        }
        state.table.indexAll();
        boolean untidy = state.table.slots() - slotsWhenBuilt > Math.max(LEAST_NEW_SLOTS, slotsWhenBuilt / 8);
        if (untidy && rebuild == null && shards.mayTidy()) {
            start(state);
        }
    }

    private void start(ShardState state) {
        long oldestChange = Math.max(expiredChange, state.contents.oldestChange());
        rebuild = new Rebuild(shards, loop, ShardImage.capture(state, state.info(), oldestChange), done -> {
            ShardState tidy = done.built();
            if (done.equals(rebuild) && tidy != null) {
                takeOver.accept(tidy);
            }
        });
    }
}
