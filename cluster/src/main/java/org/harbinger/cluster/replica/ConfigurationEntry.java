package org.harbinger.cluster.replica;

import io.microraft.MembershipChangeMode;
import io.microraft.RaftEndpoint;
import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import java.util.Collection;
import java.util.List;

/**
 * A change of members in MicroRaft's log. MicroRaft reads only who the members and voters are, and keeps the rest of the
 * {@link Configuration} for us. It looks at the mode and the endpoint only to end a replica that applies its own removal,
 * and no replica is sent that entry.
 */
record ConfigurationEntry(Configuration result) implements UpdateRaftGroupMembersOp {
    @Override
    public Collection<RaftEndpoint> getMembers() {
        return List.copyOf(result.members());
    }

    @Override
    public Collection<RaftEndpoint> getVotingMembers() {
        return List.copyOf(result.voters());
    }

    @Override
    public RaftEndpoint getEndpoint() {
        return result.voters().getFirst();
    }

    @Override
    public MembershipChangeMode getMode() {
        return MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER;
    }
}
