package org.harbinger.index.search;

import java.util.List;
import org.harbinger.api.Counts;
import org.harbinger.api.Label;
import org.harbinger.api.Rows;
import org.harbinger.index.search.wire.AskReads;
import org.harbinger.index.search.wire.Remarks;
import org.harbinger.index.search.wire.Trail;
import org.harbinger.index.shard.wire.Mover;
import org.harbinger.index.shard.wire.Successor;

/**
 * One shard's share of an answer, for exactly the cells from {@code fromCell} up to {@code toCell}.
 *
 * @param change the table change that it shows
 * @param counts the whole scope in this range, rows left out included; nothing for a later page
 * @param rowsLeft the rows after the page position that did not fit
 * @param successors who has the rest of the range that was asked for
 * @param wants the reads that the query should wait for; if there are any, its demand has not been counted
 * @param leader whom to ask for them, or empty
 * @param entry the last entry of the log that it shows in full, or 0 if that is unknown
 * @param trail for a watch; see {@link Trails}
 */
record ShardPart(
        Standing standing,
        long fromCell,
        long toCell,
        long change,
        Counts counts,
        double expectedMatches,
        Rows rows,
        int rowsLeft,
        List<Mover> movers,
        List<Successor> successors,
        AskReads wants,
        String leader,
        long entry,
        Trail trail,
        Remarks remarks) {

    /** Its id and its places are shared with the shard, unless it came from another server. */
    private static final long MOVER_BYTES = 200;

    /** A wanted or a refused read, with its places in lists and maps, but without the letters of its id. */
    static final long READ_BYTES = 128;

    /** How far a part can be trusted. The order is part of the wire format. */
    enum Standing {
        /** It holds everything committed before the query began. */
        CURRENT,
        /** From a sound replica that could not confirm that: all unchecked, and without readings. Or from a shard that is being recovered. */
        UNCONFIRMED,
        /** No replica answered. */
        MISSING,
        /** The shard no longer remembers the change that a cursor asked for, or cannot tell a watch all that has changed. */
        EXPIRED
    }

    static ShardPart without(Standing standing, long fromCell, long toCell) {
        return without(standing, fromCell, toCell, Counts.NONE);
    }

    /** It has only the size of its scope, for which the coordinator will refuse the query. */
    static ShardPart tooLarge(int sensors, long fromCell, long toCell) {
        return without(Standing.CURRENT, fromCell, toCell, Counts.NONE.plus(Label.UNCHECKED, sensors));
    }

    private static ShardPart without(Standing standing, long fromCell, long toCell, Counts counts) {
        return new ShardPart(
                standing,
                fromCell,
                toCell,
                0,
                counts,
                0,
                new Rows(0),
                0,
                List.of(),
                List.of(),
                AskReads.getDefaultInstance(),
                "",
                0,
                Trail.getDefaultInstance(),
                Remarks.getDefaultInstance());
    }

    /** With other rows, which may be those of other parts. Over all of them, as many are listed or left as before. */
    ShardPart withRows(Rows others) {
        int left = rowsLeft + rows.size() - others.size();
        return new ShardPart(
                standing,
                fromCell,
                toCell,
                change,
                counts,
                expectedMatches,
                others,
                left,
                movers,
                successors,
                wants,
                leader,
                entry,
                trail,
                remarks);
    }

    ShardPart unconfirmed() {
        return new ShardPart(
                Standing.UNCONFIRMED,
                fromCell,
                toCell,
                change,
                counts,
                expectedMatches,
                rows,
                rowsLeft,
                movers,
                successors,
                wants,
                leader,
                entry,
                trail,
                remarks);
    }

    long heapBytes() {
        return rows.heapBytes()
                + bytesOf(wants)
                + MOVER_BYTES * movers.size()
                + 2L * trail.getSerializedSize()
                + 8L * remarks.getSerializedSize();
    }

    boolean wantsReads() {
        return wants.getReadsCount() > 0;
    }

    /** What a query holds while it waits for some reads. */
    private static long bytesOf(AskReads wants) {
        return wants.getReadsCount() == 0 ? 0 : READ_BYTES * wants.getReadsCount() + wants.getSerializedSize();
    }
}
