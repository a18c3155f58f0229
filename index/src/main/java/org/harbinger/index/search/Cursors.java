package org.harbinger.index.search;

import com.google.protobuf.InvalidProtocolBufferException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Refusal;
import org.harbinger.core.geo.Cells;
import org.harbinger.index.search.wire.Cursor;
import org.harbinger.index.search.wire.Pin;
import org.harbinger.runtime.Checksum;
import org.jspecify.annotations.Nullable;

/** Turns a {@link Cursor} into text for apps, and back. Apps can send anything, so decoding checks it all. */
final class Cursors {
    private static final int FORMAT = 1;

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
        Cursor cursor = parse(text);
        if (cursor == null || cursor.getFormat() != FORMAT || !pinsAreInOrder(cursor)) {
            throw Refusal.invalid("cursor", "is damaged: use the `next` link of the page before as it is");
        }
        Refusal.require(
                cursor.getQuery() == fingerprint(query),
                "cursor",
                "belongs to a query with another kind, area, range or where");
        return cursor;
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
            return Checksum.crc32c(body) == ByteBuffer.wrap(bytes).getInt(body.length) ? Cursor.parseFrom(body) : null;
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
                        .withWhere(query.where()))
                .toByteArray());
    }
}
