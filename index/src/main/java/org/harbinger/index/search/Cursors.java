package org.harbinger.index.search;

import com.google.protobuf.ByteString;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Refusal;
import org.harbinger.core.geo.Cells;
import org.harbinger.index.search.wire.Cursor;
import org.harbinger.index.search.wire.Pin;
import org.harbinger.index.search.wire.Pins;
import org.harbinger.runtime.Checksum;
import org.jspecify.annotations.Nullable;

/** Turns a {@link Cursor} into text for apps, and back. Apps can send anything, so decoding checks it all. */
final class Cursors {
    private static final int FORMAT = 1;

    /** {@link ListingCursors} issues none of over 6,500. */
    private static final int MOST_CHARACTERS = 8_000;

    /** A pin or a name, with its places in the lists and sets of a listing, but without its letters. */
    private static final long ITEM_BYTES = 100;

    private static final Parser<Cursor> PARSER = DiscardUnknownFieldsParser.wrap(Cursor.parser());

    private Cursors() {}

    static String encode(Cursor.Builder cursor, Query query) {
        byte[] body =
                cursor.setFormat(FORMAT).setQuery(fingerprint(query)).build().toByteArray();
        return Base64.getUrlEncoder()
                .withoutPadding()
                .encodeToString(ByteBuffer.allocate(body.length + 4)
                        .put(body)
                        .putInt(Checksum.crc32c(body))
                        .array());
    }

    static Cursor decode(String text, Query query) {
        Refusal.require(
                text.length() <= MOST_CHARACTERS,
                "cursor",
                "is damaged: it has over " + MOST_CHARACTERS + " characters");
        Cursor cursor = parse(text);
        if (cursor == null || cursor.getFormat() != FORMAT || !pinsAreInOrder(cursor)) {
            throw Refusal.invalid("cursor", "is damaged: use the `next` link of the page before as it is");
        }
        Refusal.require(
                cursor.getQuery() == fingerprint(query),
                "cursor",
                "belongs to a query with another kind, area, range or where");
        Refusal.require(
                cursor.hasForecastForMs() == (query.later() != null),
                "cursor",
                "belongs to a query about another time");
        return cursor;
    }

    /** Takes the movers out of a cursor but for a bit each, and gives them in an order that is the same on every page. */
    static List<String> foldMovers(Cursor.Builder cursor) {
        List<String> movers = Stream.concat(
                        cursor.getListedMoversList().stream(), cursor.getUnlistedMoversList().stream())
                .sorted()
                .toList();
        BitSet listed = new BitSet();
        cursor.getListedMoversList().forEach(id -> listed.set(Collections.binarySearch(movers, id)));
        cursor.clearListedMovers().clearUnlistedMovers().setKeptMoversListed(ByteString.copyFrom(listed.toByteArray()));
        return movers;
    }

    /** A cursor with what servers have kept for it put back. */
    static Cursor unfolded(Cursor cursor, Pins kept) {
        Cursor.Builder whole = cursor.toBuilder().clearPins().addAllPins(kept.getPinsList());
        BitSet listed = BitSet.valueOf(cursor.getKeptMoversListed().toByteArray());
        for (int i = 0; i < kept.getMoversCount(); i++) {
            if (listed.get(i)) {
                whole.addListedMovers(kept.getMovers(i));
            } else {
                whole.addUnlistedMovers(kept.getMovers(i));
            }
        }
        return whole.build();
    }

    /** What a listing holds for a cursor, which can be twenty times its text. */
    static long heapBytes(Cursor cursor) {
        int items = cursor.getPinsCount()
                + cursor.getListedMoversCount()
                + cursor.getUnlistedMoversCount()
                + cursor.getKeptPins().getKeepersCount();
        return cursor.getSerializedSize() + ITEM_BYTES * items;
    }

    static Refusal expired() {
        return new Refusal(Refusal.Code.EXPIRED, "cursor", "cursor has expired: start again from the first page");
    }

    private static @Nullable Cursor parse(String text) {
        try {
            byte[] bytes = Base64.getUrlDecoder().decode(text);
            if (bytes.length < 4) {
                return null;
            }
            byte[] body = Arrays.copyOf(bytes, bytes.length - 4);
            return Checksum.crc32c(body) == ByteBuffer.wrap(bytes).getInt(body.length) ? PARSER.parseFrom(body) : null;
        } catch (IllegalArgumentException | InvalidProtocolBufferException _) {
            return null;
        }
    }

    private static boolean pinsAreInOrder(Cursor cursor) {
        long end = 0;
        for (Pin pin : cursor.getPinsList()) {
            if (pin.getFromCell() < end
                    || pin.getCells() <= 0
                    || pin.getCells() > Cells.END - pin.getFromCell()
                    || pin.getChange() < 0) {
                return false;
            }
            end = pin.getFromCell() + pin.getCells();
        }
        return true;
    }

    private static int fingerprint(Query query) {
        return Checksum.crc32c(PartCodec.encode(Query.of(query.kind(), query.area(), query.range(), Mode.RELIABLE)
                        .withWhere(query.where())
                        .withWhereIn(query.whereIn().byKey())
                        .withOwnBounds(query.ownBounds()))
                .toByteArray());
    }
}
