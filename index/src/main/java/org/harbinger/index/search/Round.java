package org.harbinger.index.search;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/**
 * Collects the parts of one look at some shards, and goes on with the query in the call that brings the last. Confined to
 * the query's loop.
 */
final class Round {
    private static final Comparator<ShardPart> BY_CELL = Comparator.comparingLong(ShardPart::fromCell);

    private final Gathering gathering;
    private final Consumer<List<ShardPart>> then;
    private final List<ShardPart> parts = new ArrayList<>(2);
    /** Whoever opens the round counts as one, so that it cannot end before all has been asked for. */
    private int awaited = 1;

    /** {@code then} gets the parts in order of cell, once {@link #done} has been called for each who was awaited. */
    Round(Gathering gathering, Consumer<List<ShardPart>> then) {
        this.gathering = gathering;
        this.then = then;
    }

    Gathering gathering() {
        return gathering;
    }

    void awaitOneMore() {
        awaited++;
    }

    void add(ShardPart part) {
        parts.add(part);
    }

    void done() {
        if (--awaited == 0) {
            parts.sort(BY_CELL);
            gathering.resume(then, parts);
        }
    }
}
