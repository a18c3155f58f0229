package org.harbinger.cluster.replica;

import io.microraft.MembershipChangeMode;
import io.microraft.RaftNodeStatus;
import io.microraft.impl.state.RaftState;
import java.util.List;
import java.util.Optional;
import org.harbinger.cluster.Replicas;
import org.harbinger.cluster.wire.Membership;
import org.harbinger.cluster.wire.PlacementStep;
import org.jspecify.annotations.Nullable;

/**
 * Changes a group's membership, on its leader, one step for each request: add a learner, let it catch up, remove a
 * voter, promote the learner. Removing first means that there are never four voters, with which MicroRaft would commit
 * on two. A leader keeps no goal of its own, so a new one needs to be told nothing.
 */
final class Placement {
    /** A dead learner would hold up a restart of the whole group, so one that is silent this long is removed. */
    private static final int ABANDON_LEARNER_TICKS = 50;

    private static final int PROOF_TICKS = 15;

    /** A change that waits until {@code needed} have stored the entry at {@code index}. */
    private record Unproven(Seat seat, MembershipChangeMode mode, List<Seat> needed, int term, long index, long tick) {}

    private final Replica replica;
    private @Nullable Unproven unproven;

    Placement(Replica replica) {
        this.replica = replica;
    }

    /** Whether exactly these servers are the members, and all vote. */
    boolean isInPlace(List<String> servers) {
        Membership members = Models.membership(replica.core.state.committedGroupMembers());
        return isSettled()
                && members.getLearnersCount() == 0
                && members.getVotersCount() == servers.size()
                && servers.containsAll(Models.servers(members.getVotersList()));
    }

    /** Takes the next step toward these voters, if one is possible now. */
    void step(PlacementStep goal) {
        Membership members = Models.membership(replica.core.state.committedGroupMembers());
        if (!isSettled() || goal.getMembershipIndex() != members.getIndex()) {
            return;
        }
        List<String> servers = goal.getServersList();
        List<String> voters = Models.servers(members.getVotersList());
        Optional<String> newcomer =
                servers.stream().filter(server -> !voters.contains(server)).findFirst();
        if (members.getLearnersCount() > 0) {
            advanceLearner(Seat.of(members.getLearners(0)), servers);
        } else if (newcomer.isPresent()) {
            change(new Seat(newcomer.get(), replica.core.lastIndex() + 1), MembershipChangeMode.ADD_LEARNER);
        } else {
            removeVoterOutside(servers);
        }
    }

    /** Finishes what a caller that has gone away may have left half done. Call on a leader's tick. */
    void tidy() {
        RaftState state = replica.core.state;
        if (!isSettled() || state.memberCount() == state.votingMemberCount()) {
            return;
        }
        Seat learner = Seat.of(Models.membership(state.committedGroupMembers()).getLearners(0));
        if (replica.followers.silentTicks(learner) > ABANDON_LEARNER_TICKS) {
            change(learner, MembershipChangeMode.REMOVE_MEMBER);
        } else if (state.votingMemberCount() == Replicas.MAX_VOTERS - 1 && replica.followers.isCaughtUp(learner)) {
            change(learner, MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER);
        }
    }

    /** Makes or abandons a change that waits for its proof. Call after each step. */
    void advance() {
        Unproven next = unproven;
        if (next == null) {
            return;
        }
        if (!replica.isLeading()
                || replica.core.state.term() != next.term
                || replica.lane.tick() - next.tick > PROOF_TICKS) {
            unproven = null;
        } else if (next.needed.stream().allMatch(seat -> replica.followers.holds(seat, next.index))) {
            unproven = null;
            if (isSettled()) {
                change(next.seat, next.mode);
            }
        }
    }

    /**
     * Two voters need each other for everything, the change that makes them two included. So the other must first store
     * a fresh entry, which leaves it one round trip in which to die and strand the group.
     */
    private void changeOnceProven(Seat seat, MembershipChangeMode mode, List<Seat> needed) {
        replica.core.node.replicate(replica.driver.getNewTermOperation());
        unproven = new Unproven(
                seat, mode, needed, replica.core.state.term(), replica.core.lastIndex(), replica.lane.tick());
    }

    private boolean isSettled() {
        return unproven == null
                && replica.isLeading()
                && replica.core.node.getStatus() == RaftNodeStatus.ACTIVE
                && !replica.elections.isHandingOver()
                && !replica.server.log().isBackedUp();
    }

    private void advanceLearner(Seat learner, List<String> servers) {
        if (!servers.contains(learner.server())) {
            change(learner, MembershipChangeMode.REMOVE_MEMBER);
        } else if (replica.followers.isCaughtUp(learner)) {
            int voters = replica.core.state.votingMemberCount();
            if (voters == 1) {
                changeOnceProven(learner, MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER, List.of(learner));
            } else if (voters < Replicas.MAX_VOTERS) {
                change(learner, MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER);
            } else {
                removeVoterOutside(servers);
            }
        }
    }

    /** A voter goes only if all that stay are in good health. */
    private void removeVoterOutside(List<String> servers) {
        List<Seat> others = replica.core.state.remoteVotingMembers().stream()
                .map(Seat.class::cast)
                .toList();
        for (Seat leaver : others) {
            List<Seat> staying =
                    others.stream().filter(other -> !other.equals(leaver)).toList();
            if (!servers.contains(leaver.server()) && staying.stream().allMatch(replica.followers::isCaughtUp)) {
                changeOnceProven(leaver, MembershipChangeMode.REMOVE_MEMBER, staying);
                return;
            }
        }
        if (!servers.contains(replica.seat.server()) && others.stream().allMatch(replica.followers::isCaughtUp)) {
            replica.elections.handOverToAny(voter -> servers.contains(voter.server()));
        }
    }

    private void change(Seat seat, MembershipChangeMode mode) {
        long from = replica.core.state.committedGroupMembers().getLogIndex();
        replica.core
                .node
                .changeMembership(seat, mode, from)
                .thenRun(() -> replica.loop().execute(() -> replica.step(() -> changed(seat, mode))));
    }

    private void changed(Seat seat, MembershipChangeMode mode) {
        switch (mode) {
            case ADD_LEARNER -> replica.followers.onMissing(seat);
            case ADD_OR_PROMOTE_TO_FOLLOWER -> {}
            case REMOVE_MEMBER -> {
                replica.gate.inform(seat);
                tidy();
            }
        }
    }
}
