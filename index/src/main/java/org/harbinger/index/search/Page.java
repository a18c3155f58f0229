package org.harbinger.index.search;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import org.harbinger.api.Rows;
import org.harbinger.index.search.wire.PagePosition;
import org.jspecify.annotations.Nullable;

/** The rows that come first in {@link PageOrder}, the position of the last of them, and how many did not fit. */
record Page(Rows rows, @Nullable PagePosition last, int left) {
    static Page first(Rows all, int limit) {
        long[] keys = new long[all.size()];
        Arrays.setAll(keys, row -> PageOrder.key(all.distanceMeters(row), all.lat(row), all.lon(row)));
        PageOrder.Selection selection = PageOrder.select(keys, all::idUtf8, null, limit);
        int[] chosen = selection.chosen();
        Rows rows = new Rows(chosen.length);
        for (int row : chosen) {
            rows.add(all, row);
        }
        if (chosen.length == 0) {
            return new Page(rows, null, selection.left());
        }
        int last = chosen[chosen.length - 1];
        PagePosition position = PagePosition.newBuilder()
                .setKey(keys[last])
                .setId(ByteString.copyFrom(all.idUtf8(last)))
                .build();
        return new Page(rows, position, selection.left());
    }
}
