package org.harbinger.cluster.replica;

import com.google.protobuf.ByteString;
import io.microraft.RaftEndpoint;
import io.microraft.impl.state.RaftState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.harbinger.cluster.GroupStatus;
import org.jspecify.annotations.Nullable;

/** Describes a replica, and says why it waits. */
final class Statuses {
    private Statuses() {}

    static GroupStatus of(Replica replica) {
        RaftState state = replica.core.state;
        List<String> voters = new ArrayList<>(state.votingMemberCount());
        List<String> learners = new ArrayList<>(0);
        List<String> lagging = new ArrayList<>(0);
        List<String> slow = new ArrayList<>(0);
        for (RaftEndpoint member : state.members()) {
            Seat seat = (Seat) member;
            (state.isVotingMember(seat) ? voters : learners).add(seat.server());
            if (replica.core.isLeader() && !seat.equals(replica.seat) && !replica.followers.isCaughtUp(seat)) {
                lagging.add(seat.server());
                if (replica.followers.isDependable(seat)) {
                    slow.add(seat.server());
                }
            }
        }
        return new GroupStatus(
                replica.id(),
                replica.leader(),
                replica.isSound(),
                state.term(),
                state.lastApplied(),
                Collections.unmodifiableList(voters),
                Collections.unmodifiableList(learners),
                Collections.unmodifiableList(lagging),
                Collections.unmodifiableList(slow),
                replica.store.tailBytes(),
                replica.store.snapshot().getSizeBytes(),
                waiting(replica),
                replica.store.isSuperseded() ? replica.generations.isOrphaned() : replica.gate.findsDataLost(),
                !replica.cannotStore() && replica.gate.awaitsWitnesses(),
                replica.store.hasOnlyAPart(),
                replica.generation(),
                replica.hearsLeader()
                        ? ByteString.EMPTY
                        : Electorate.outlookOf(replica).toByteString());
    }

    private static @Nullable String waiting(Replica replica) {
        if (replica.cannotStore()) {
            return "the disk is full or failing";
        }
        if (replica.store.isOnlyStopped()) {
            return "a forced recovery has stopped it, and has not finished";
        }
        if (replica.store.isSuperseded()) {
            return "kept until the recovered group has a second copy";
        }
        if (replica.gate.isDropped()) {
            return "waiting to be taken back into its group";
        }
        String obstacle = replica.gate.obstacle();
        if (obstacle != null) {
            return "no leader: " + obstacle;
        }
        if (!replica.hearsLeader()) {
            return "electing a leader";
        }
        if (replica.following.isFetching()) {
            return "copying a snapshot from " + replica.leader();
        }
        if (!replica.gate.hasCaughtUp()) {
            return "catching up with " + replica.leader();
        }
        if (!replica.isVoter()) {
            return "waiting to be made a voter";
        }
        return replica.reads.published().readable() ? null : "waiting for the new leader's first entry";
    }
}
