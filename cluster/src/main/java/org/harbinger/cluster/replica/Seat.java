package org.harbinger.cluster.replica;

import io.microraft.RaftEndpoint;
import org.harbinger.cluster.wire.Member;

/**
 * A member of a group, as MicroRaft names it. The id is the index of the entry that added it, or 0 for a founder, so a
 * later seat of the same server has a higher id.
 */
record Seat(String server, long id) implements RaftEndpoint {
    static Seat of(Member member) {
        return new Seat(member.getServer(), member.getId());
    }

    Member toMember() {
        return Member.newBuilder().setServer(server).setId(id).build();
    }

    @Override
    public Object getId() {
        return server + "#" + id;
    }
}
