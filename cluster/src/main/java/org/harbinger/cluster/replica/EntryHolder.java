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
    private long keysAsOfIndex = -1;
    private long @Nullable [] keys;

    EntryHolder(Entry entry) {
        this.entry = entry;
    }

    boolean isReleased() {
        return entry == null;
    }

    Entry entry() {
        return Objects.requireNonNull(entry, "the entry was released");
    }

    /** What the entry touches, or null for everything. The machine is asked again whenever it has applied more. */
    long @Nullable [] keys(MachineDriver machine, long appliedIndex) {
        if (keysAsOfIndex != appliedIndex) {
            keysAsOfIndex = appliedIndex;
            keys = entry().hasCommand() ? machine.keys(entry().getCommand()) : new long[0];
        }
        return keys;
    }

    /** The entry is applied. */
    void forgetKeys() {
        keys = null;
    }

    void release() {
        entry = null;
    }
}
