package org.harbinger.cluster.replica;

import java.util.Objects;
import org.harbinger.cluster.wire.Entry;
import org.jspecify.annotations.Nullable;

/**
 * An entry in MicroRaft's log. That log can be cut only at the moment of a snapshot, so it gets this holder, which can
 * let go of the bytes later.
 */
final class EntryHolder {
    private @Nullable Entry entry;

    EntryHolder(Entry entry) {
        this.entry = entry;
    }

    boolean isReleased() {
        return entry == null;
    }

    Entry entry() {
        return Objects.requireNonNull(entry, "the entry was released");
    }

    void release() {
        entry = null;
    }
}
