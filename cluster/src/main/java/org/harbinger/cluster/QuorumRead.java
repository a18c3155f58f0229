package org.harbinger.cluster;

import org.jspecify.annotations.Nullable;

/** What a replica has found out about its log without the help of a leader. See {@link Group#readByQuorum}. */
public sealed interface QuorumRead {
    /**
     * The log holds every entry that was committed before the read began. Those that this replica has yet to apply may have
     * been shown by another, or may never be committed, so the reader must show nothing that they change.
     *
     * @param unappliedKeys the {@link StateMachine#keys} of those entries; null for everything
     * @param lastPoint the last read that a leader confirmed, however long ago, unless this machine has been suspended since
     * @param stuck whether the group has lacked a leader for so long that those entries are not worth waiting for
     */
    @SuppressWarnings("ArrayRecordComponent") // Many readers share the keys, and none changes them.
    record Proof(long @Nullable [] unappliedKeys, @Nullable ReadPoint lastPoint, boolean stuck) implements QuorumRead {}

    /** The replica on {@code server} has entries that this one lacks, and is not about to get. Read there. */
    record Behind(String server) implements QuorumRead {}
}
