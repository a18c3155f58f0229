package org.harbinger.cluster.replica;

import io.microraft.impl.state.RaftState;
import org.harbinger.cluster.Replicas;

/**
 * What must hold of a replica after every step. A breach halts the process: its peers can repair a server that is down,
 * but not one that carries on wrongly.
 */
final class Invariants {
    private final Replica replica;
    private int term;
    private long commitIndex;

    Invariants(Replica replica) {
        this.replica = replica;
    }

    void check() {
        RaftCore core = replica.core;
        RaftState state = core.state;
        require(state.term() >= term, "its term fell");
        require(state.commitIndex() >= commitIndex, "its commit index fell");
        require(state.lastApplied() <= state.commitIndex(), "it applied an entry that is not committed");
        require(state.commitIndex() <= core.lastIndex(), "it lacks a committed entry");
        require(replica.store.lastIndex() == core.lastIndex(), "its stored log differs from the one in use");
        require(core.latest().newVoters().size() <= Replicas.LARGEST_SIZE, "it has too many voters");
        require(
                core.latest().index() == state.effectiveGroupMembers().getLogIndex(),
                "it has lost track of its members");
        require(!core.isLeader() || replica.gate.isOpen(), "it leads from behind its restart gate");
        require(!core.isLeader() || state.isVotingMember(replica.seat), "it leads without being a voter");
        term = state.term();
        commitIndex = state.commitIndex();
    }

    private void require(boolean holds, String breach) {
        if (!holds) {
            replica.server
                    .host()
                    .halt("group " + replica.id() + " broke an invariant", new IllegalStateException(breach));
        }
    }
}
