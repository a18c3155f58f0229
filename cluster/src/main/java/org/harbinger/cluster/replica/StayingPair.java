package org.harbinger.cluster.replica;

import io.microraft.RaftEndpoint;
import java.util.Collection;
import java.util.List;
import org.harbinger.cluster.wire.Member;
import org.harbinger.cluster.wire.Membership;

/**
 * The two voters that stay while the third is replaced within its zone. That zone then has two of four voters, and must
 * not take the group with it. So beside any three, the pair is a quorum too, as in Raft's joint consensus.
 *
 * <p>The pair meets every three of the four, and every majority of the three voters before and after, provided that it
 * does stay. Before one of it can be removed, the group must therefore commit four voters without a pair.
 *
 * <p>MicroRaft sees the pair as the seats before {@link Seat#VACANT}, which votes whenever both of them do.
 */
final class StayingPair {
    static final int SIZE = 2;

    private StayingPair() {}

    /** The pair among MicroRaft's members, or none. */
    static List<Seat> among(Collection<RaftEndpoint> members) {
        if (!members.contains(Seat.VACANT)) {
            return List.of();
        }
        List<Seat> seats = members.stream().map(Seat.class::cast).toList();
        return seats.indexOf(Seat.VACANT) == SIZE ? seats.subList(0, SIZE) : List.of();
    }

    /** Three voters, and a learner that is promoted to take the place of {@code leaver}. */
    static Membership during(Membership before, Member leaver, Member newcomer) {
        Membership.Builder four = Membership.newBuilder().setFirstTwoStay(true);
        before.getVotersList().stream().filter(voter -> !voter.equals(leaver)).forEach(four::addVoters);
        return four.addVoters(leaver).addVoters(newcomer).build();
    }
}
