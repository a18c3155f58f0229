package org.harbinger.cluster.replica;

import io.microraft.impl.state.RaftState;
import java.util.Arrays;
import org.harbinger.cluster.wire.Position;
import org.jspecify.annotations.Nullable;

/**
 * The end of a replica's log, for any thread to see. A replica publishes it at the end of each step, and so before anyone
 * can count a new entry toward a commit.
 *
 * @param members the configuration that is in force at {@code last}
 * @param unappliedKeys what the entries that are logged and not applied touch; null for everything
 * @param testifies whether the log is known to hold all that this voter has ever helped to commit: see {@link Gate}
 * @param stuck whether the lack of a leader has outlasted an ordinary election
 */
@SuppressWarnings("ArrayRecordComponent") // Many readers share the keys, and none changes them.
record LogTail(
        Position last, Configuration members, long @Nullable [] unappliedKeys, boolean testifies, boolean stuck) {
    static final LogTail NONE = new LogTail(Position.getDefaultInstance(), Configuration.NONE, null, false, false);

    /** Looking through more than this would cost a read more than a round. */
    private static final int MOST_KEYS = 16_384;

    private static final int MOST_ENTRIES = 64;
    private static final long[] NO_KEYS = {};

    static LogTail of(Replica replica) {
        return new LogTail(
                replica.core.last(),
                replica.core.latest(),
                unappliedKeys(replica),
                replica.gate.isOpen() && !replica.gate.isDropped(),
                replica.gate.hasLongLackedLeader());
    }

    /**
     * Only a replica that is being read spends time on keys. This stops at an entry that touches everything, so a machine is
     * asked about none that follow until it is applied.
     */
    private static long @Nullable [] unappliedKeys(Replica replica) {
        RaftState state = replica.core.state;
        long waiting = replica.core.lastIndex() - state.lastApplied();
        if (waiting > (replica.lease.isWanted() ? MOST_ENTRIES : 0)) {
            return null;
        }
        long[] all = NO_KEYS;
        for (long index = state.lastApplied() + 1; index <= replica.core.lastIndex(); index++) {
            long[] keys = state.log().getLogEntry(index).getOperation() instanceof EntryHolder holder
                    ? holder.keys(replica.driver, state.lastApplied())
                    : NO_KEYS; // A change of members is nothing to the machine.
            if (keys == null || all.length + keys.length > MOST_KEYS) {
                return null;
            }
            all = Arrays.copyOf(all, all.length + keys.length);
            System.arraycopy(keys, 0, all, all.length - keys.length, keys.length);
        }
        return all;
    }
}
