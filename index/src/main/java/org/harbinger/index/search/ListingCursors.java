package org.harbinger.index.search;

import com.google.protobuf.CodedOutputStream;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.harbinger.api.Query;
import org.harbinger.api.Refusal;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.search.wire.Cursor;
import org.harbinger.index.search.wire.Pin;
import org.harbinger.index.search.wire.Pins;

/**
 * Issues one listing's cursors, and decides whether one that comes back is still good. A cursor carries the listing's pins, or if they
 * are many their name in the {@link PinStore}, so any server can go on. A name is given only once others have the pins, since this
 * server may just have been cut off, alone or not.
 */
record ListingCursors(PinStore store, Query query, Topology topology, QueryExecution execution) {
    private static final int MOST_PINS_IN_CURSOR = 8;
    private static final int MOST_MOVER_BYTES_IN_CURSOR = 2_000;
    /** Beyond that they are kept with the pins, and each takes a bit of the cursor. */
    private static final int MOST_MOVERS = 20_000;

    /** For when a keeper lacks the pins. As text it is still well within the 8 kB that proxies allow a URL. */
    private static final int MOST_BYTES_IN_LONG_CURSOR = 4_000;

    /** How long the other keepers are awaited if a long cursor will do, or the listing is incomplete anyway. */
    private static final Duration BRIEF_KEEPER_WAIT = Duration.ofMillis(100);

    private static final Duration FULL_KEEPER_WAIT = Duration.ofSeconds(2);

    /** The start of a listing: the totals of its first look, and the change that each shard showed. */
    static Cursor pin(ScopeSnapshot snapshot) {
        if (snapshot.repeats().size() > MOST_MOVERS) {
            throw new Refusal(
                    Refusal.Code.UNAVAILABLE,
                    "too many sensors in this area are moving to list it in pages; try again shortly");
        }
        Cursor.Builder cursor = Cursor.newBuilder()
                .setTotals(PartCodec.totals(snapshot.counts(), snapshot.expectedMatches()))
                .setIncomplete(!snapshot.complete())
                .addAllUnlistedMovers(snapshot.repeats())
                .addAllListedMovers(snapshot.staleCopies());
        for (ShardPart part : snapshot.parts().all()) {
            if (part.counts().inScope() > 0) {
                cursor.addPins(Pin.newBuilder()
                        .setFromCell(part.fromCell())
                        .setCells(part.toCell() - part.fromCell())
                        .setChange(part.change())
                        .setSensors(part.counts().inScope()));
            }
        }
        return cursor.build();
    }

    /** Passes on the cursor that an app sent, with all its pins, or throws a {@link Refusal}. */
    void open(String text, Consumer<Cursor> then) {
        Cursor cursor = held(Cursors.decode(text, query));
        boolean isForeign = cursor.getCluster() != 0
                && cursor.getCluster() != topology.cluster().getId();
        boolean kindIsNewer = cursor.getFirstGroup() != 0 && cursor.getFirstGroup() < firstGroup();
        if (isForeign || cursor.getEpoch() < topology.epoch() || kindIsNewer) {
            // The changes that it is pinned to may be lost, and their numbers given to others.
            throw Cursors.expired();
        }
        if (cursor.getEpoch() > topology.epoch()) {
            throw new Refusal(Refusal.Code.UNAVAILABLE, "this server has yet to hear of a recovery; try another");
        }
        // Each pin costs a scan. This server may not have heard of the latest splits, and shards may have merged since
        // the first page.
        int mostPins = Math.max(
                MOST_PINS_IN_CURSOR, 2 * topology.shardsOf(query.kind()).size());
        Refusal.require(
                cursor.getPinsCount() <= mostPins || cursor.getPinsCount() <= mostPins + topology.countDeletedGroups(),
                "cursor",
                "names too many shards");
        if (cursor.hasKeptPins()) {
            execution.await(
                    store.find(cursor.getKeptPins(), execution.loop()),
                    kept -> then.accept(held(Cursors.unfolded(cursor, kept))));
        } else {
            then.accept(cursor);
        }
    }

    /** Charges a cursor to its app until the query ends. */
    private Cursor held(Cursor cursor) {
        if (!execution.job().hold(Cursors.heapBytes(cursor))) {
            throw Refusal.overloaded();
        }
        return cursor;
    }

    private long firstGroup() {
        return topology.shardAt(query.kind(), 0).group();
    }

    /** Passes on the text of the next page's cursor. {@code allPins} include those that the listing has passed. */
    void issue(Cursor.Builder onward, List<Pin> allPins, Consumer<String> then) {
        Cursor whole = onward.setEpoch(topology.epoch())
                .setCluster(topology.cluster().getId())
                .setFirstGroup(firstGroup())
                .build();
        shorten(whole, allPins, next -> then.accept(Cursors.encode(next, query)));
    }

    /** Has servers keep a cursor's pins and movers, if they are many. */
    private void shorten(Cursor whole, List<Pin> allPins, Consumer<Cursor.Builder> then) {
        boolean manyMovers = Stream.concat(whole.getUnlistedMoversList().stream(), whole.getListedMoversList().stream())
                        .mapToInt(id -> CodedOutputStream.computeStringSize(1, id))
                        .sum()
                > MOST_MOVER_BYTES_IN_CURSOR;
        if (whole.getPinsCount() <= MOST_PINS_IN_CURSOR && !manyMovers) {
            then.accept(whole.toBuilder());
            return;
        }
        Cursor.Builder shortened = whole.toBuilder().clearPins();
        Pins kept = Pins.newBuilder()
                .addAllPins(allPins)
                .setApp(execution.app())
                .addAllMovers(manyMovers ? Cursors.foldMovers(shortened) : List.of())
                .build();
        boolean fits = whole.getSerializedSize() <= MOST_BYTES_IN_LONG_CURSOR;
        boolean needsKeeper = !fits && !whole.getIncomplete();
        Duration wait = needsKeeper ? FULL_KEEPER_WAIT : BRIEF_KEEPER_WAIT;
        execution.await(
                store.keep(kept, QueryShards.holdersOf(query, topology), !fits, wait, execution.loop()), receipt -> {
                    if (needsKeeper && !receipt.isSafe()) {
                        throw new Refusal(
                                Refusal.Code.UNAVAILABLE, "no other server could go on with this listing; try another");
                    }
                    then.accept(fits && !receipt.isSafe() ? whole.toBuilder() : shortened.setKeptPins(receipt.name()));
                });
    }
}
