package org.harbinger.cluster.replica;

import io.microraft.RaftEndpoint;
import org.harbinger.cluster.wire.Member;

/**
 * A member of a group, as MicroRaft names it. The id is the index of the entry that added it, or 0 for a founder, so a
 * later seat of the same server has a higher id.
 */
record Seat(String server, long id) implements RaftEndpoint {
    /**
     * A fifth voter that never answers. MicroRaft would commit on two of four, so it is shown this one beside them, and
     * then needs three for everything, but see {@link StayingPair}. Only {@link RaftModels} adds it, and it is
     * never stored or sent.
     */
    static final Seat VACANT = new Seat("", -1);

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
