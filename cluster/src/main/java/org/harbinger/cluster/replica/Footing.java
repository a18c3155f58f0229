package org.harbinger.cluster.replica;

import io.microraft.RaftEndpoint;
import io.microraft.impl.state.RaftState;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What {@link ReadConfirmer} needs to know of a replica, for any thread to see.
 *
 * <p>A replica publishes its footing before it applies an entry and at the end of each step, and nothing that a step
 * sends leaves before the step's end. So whoever acts on the published footing acts as if just before the step under
 * way: no vote has left that it does not show, and no entry has been seen that it does not cover.
 *
 * @param otherVoters MicroRaft's own collection, which it replaces and never changes
 * @param gateOpen whether the replica may testify to its term
 * @param readable whether it is sound, hears a leader, and has applied an entry of this term
 */
record Footing(
        int term,
        long commitIndex,
        @Nullable Seat leader,
        boolean leading,
        Collection<RaftEndpoint> otherVoters,
        boolean gateOpen,
        boolean readable) {
    static final Footing NONE = new Footing(0, 0, null, false, List.of(), false, false);

    static Footing of(Replica replica, boolean readable) {
        RaftState state = replica.core.state;
        return new Footing(
                state.term(),
                state.commitIndex(),
                (Seat) state.leader(),
                replica.isLeading(),
                state.remoteVotingMembers(),
                replica.gate.isOpen(),
                readable);
    }

    /** Whether this replica leads, and with {@code other} makes a majority. */
    boolean leadsWith(Seat other) {
        return leading && otherVoters.contains(other);
    }
}
