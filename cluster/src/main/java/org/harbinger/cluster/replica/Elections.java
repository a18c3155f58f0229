package org.harbinger.cluster.replica;

import io.microraft.RaftRole;
import io.microraft.impl.state.CandidateState;
import io.microraft.impl.state.RaftState;
import io.microraft.model.message.RaftMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.harbinger.cluster.wire.Ballot;
import org.harbinger.cluster.wire.Candidacy;
import org.harbinger.cluster.wire.Envelope;
import org.jspecify.annotations.Nullable;

/**
 * Who may vote and stand, who goes first, and how a leader hands over.
 *
 * <p>A leader whose frames queue up is never silent, and yet confirms no read in time. Followers that find so agree by a
 * pre-vote, and once they are a quorum one takes over as if it had been asked to. Until then they go on following.
 *
 * <p>A vote waits for two disks, which may take any time, so no timer ends an election. Only a pre-vote does, even for the
 * candidate, and a replica takes no part in one until its own vote is durable and sent.
 */
final class Elections {
    /** Between the turns of voters that would otherwise stand at the same instant, and split the vote. */
    private static final long TURN_NANOS = Duration.ofMillis(100).toNanos();

    private static final long FIRST_TURN_NANOS = Duration.ofMillis(5).toNanos();
    private static final int TURNS_AFTER_START = 3;
    private static final int HEARD_TICKS = 2;

    /** A vote waits for up to four fsyncs, so past this it can outlast a turn. */
    private static final long SLOW_SYNC_NANOS = TURN_NANOS / 4;

    private static final int MUCH_SLOWER = 8;

    private final Replica replica;
    private long quietUntilNanos;
    private @Nullable Seat successor;
    private long handoverTick;

    /** Who has granted the vote or pre-vote that MicroRaft keeps in {@link #tallied}. */
    private final Set<Seat> supporters = new HashSet<>();

    private @Nullable CandidateState tallied;

    /** Who has found the present leader late too, or would vote for this candidate in another term. */
    private final Set<Seat> seconders = new HashSet<>();

    Elections(Replica replica) {
        this.replica = replica;
        this.quietUntilNanos = replica.server.nowNanos();
    }

    void send(Seat to, Envelope.Builder vote) {
        boolean preVote = vote.hasCandidacy() && vote.getCandidacy().getPreVote();
        if (vote.hasBallot() && vote.getBallot().getPreVote()) {
            if (replica.store.isVoteDurable()) {
                replica.send(to, vote);
            }
        } else if (!preVote || mayStand()) {
            replica.sendWhenDurable(to, vote);
            announceSlowCandidacy(to);
        }
    }

    /** Where all disks are slow, each voter would stand before it had heard of another's candidacy, and split every vote. */
    private void announceSlowCandidacy(Seat to) {
        long syncNanos = replica.server.log().syncNanos();
        if (isStoringCandidacy()
                && syncNanos > SLOW_SYNC_NANOS
                && !replica.server.log().isStalled()) {
            replica.send(to, replica.envelope().setAboutToStand(syncNanos));
        }
    }

    private boolean isStoringCandidacy() {
        return replica.core.state.role() == RaftRole.CANDIDATE && !replica.store.isVoteDurable();
    }

    /** Voters with much quicker disks do not wait, since they may be able to elect one of their own first. */
    void onAboutToStand(Envelope in) {
        if (in.getTerm() > replica.core.state.term()
                && in.getAboutToStand() < MUCH_SLOWER * replica.server.log().syncNanos()) {
            quietUntilNanos = replica.server.nowNanos() + RaftCore.ELECTION_TICKS * ReplicaLane.TICK_NANOS;
        }
    }

    private boolean mayStand() {
        return replica.gate.isOpen()
                && replica.isVoter()
                && replica.store.isVoteDurable()
                && !replica.server.log().isStalled()
                && replica.server.nowNanos() - quietUntilNanos >= 0;
    }

    void onCandidacy(Seat candidate, Envelope in) {
        if (replica.gate.allowsVote(in.getTerm(), in.getCandidacy())
                && !replica.server.log().isStalled()) {
            if (!in.getCandidacy().getPreVote() || !supportsAgainstLateLeader(candidate, in)) {
                replica.core.node.handle(Messages.candidacy(candidate, in));
            }
        }
    }

    void tick() {
        if (isStoringCandidacy()) {
            replica.core.otherVoters().forEach(this::announceSlowCandidacy);
        } else if (replica.core.state.role() != RaftRole.CANDIDATE) {
            askWhetherLeaderIsLate();
        }
    }

    private void askWhetherLeaderIsLate() {
        Seat leader = lateLeader();
        if (leader == null) {
            seconders.clear();
            return;
        }
        replica.server.rounds().slowServers.note(leader.server());
        if (isOnlySlowVoter(leader)) {
            othersThan(leader).forEach(this::askForPreVote);
        }
    }

    /** A candidate asks for pre-votes, and goes on counting the ballots of its term until a quorum has granted one. */
    void askWhetherLost() {
        seconders.clear();
        replica.core.otherVoters().forEach(this::askForPreVote);
    }

    private void askForPreVote(Seat voter) {
        send(
                voter,
                ofNextTerm()
                        .setCandidacy(Candidacy.newBuilder().setPreVote(true).setLast(replica.core.last())));
    }

    private boolean supportsAgainstLateLeader(Seat candidate, Envelope in) {
        Seat leader = lateLeader();
        if (leader == null && replica.following.hearsLeader()) {
            var _ = replica.reads.confirm(); // One that nobody reads has yet to find out.
        }
        boolean supports = leader != null
                && isOnlySlowVoter(leader)
                && in.getTerm() == replica.core.state.term() + 1
                && RaftModels.COMPLETENESS.compare(in.getCandidacy().getLast(), replica.core.last()) >= 0;
        if (supports) {
            send(
                    candidate,
                    ofNextTerm().setBallot(Ballot.newBuilder().setPreVote(true).setGranted(true)));
        }
        return supports;
    }

    private @Nullable Seat lateLeader() {
        return replica.reads.isLeaderLate() && replica.core.state.role() == RaftRole.FOLLOWER
                ? (Seat) replica.core.state.leader()
                : null;
    }

    /** If another is slow too, the fault is this server's or the network's, and elections would only add to it. */
    private boolean isOnlySlowVoter(Seat leader) {
        return othersThan(leader).map(Seat::server).noneMatch(replica.server.rounds().slowServers::contains);
    }

    private Stream<Seat> othersThan(Seat leader) {
        return replica.core.otherVoters().stream().filter(voter -> !voter.equals(leader));
    }

    private Envelope.Builder ofNextTerm() {
        return replica.envelope().setTerm(replica.core.state.term() + 1);
    }

    void onBallot(Seat voter, Envelope in) {
        Seat late = lateLeader();
        boolean seconded = in.getBallot().getPreVote()
                && in.getBallot().getGranted()
                && in.getTerm() == replica.core.state.term() + 1;
        // MicroRaft ignores the term in a refused pre-vote, and would go on asking for one that is already past.
        if (in.getBallot().getPreVote() && in.getTerm() > replica.core.state.term() + 1) {
            replica.core.node.toFollower(in.getTerm());
        } else if (late != null && seconded) {
            seconders.add(voter);
            // Slow servers are found one by one, so others may have been since this replica asked.
            if (isQuorumWith(seconders) && isOnlySlowVoter(late)) {
                onSupport(Messages.takeOver(
                        late, replica.address(late, replica.envelope().setTakeOver(replica.core.last()))));
            }
        } else if (seconded && replica.core.state.role() == RaftRole.CANDIDATE) {
            seconders.add(voter);
            if (isQuorumWith(seconders) && mayStand()) {
                replica.core.node.toCandidate(true);
            }
        } else if (in.getBallot().getGranted()) {
            tally(voter, in);
        } else {
            onSupport(Messages.ballot(voter, in));
        }
    }

    /** MicroRaft sees no granted ballot until a quorum has given one, and then it sees one from every voter. */
    private void tally(Seat voter, Envelope in) {
        RaftState state = replica.core.state;
        boolean preVote = in.getBallot().getPreVote();
        CandidateState candidacy = preVote ? state.preCandidateState() : state.candidateState();
        if (candidacy == null || in.getTerm() != state.term() + (preVote ? 1 : 0)) {
            return;
        }
        if (!candidacy.equals(tallied)) {
            tallied = candidacy;
            supporters.clear();
        }
        supporters.add(voter);
        if (isQuorumWith(supporters)) {
            replica.core.otherVoters().forEach(each -> onSupport(Messages.ballot(each, in)));
        }
    }

    private boolean isQuorumWith(Set<Seat> others) {
        return replica.core.latest().isQuorum(voter -> voter.equals(replica.seat) || others.contains(voter));
    }

    /** A ballot or a leader's request to take over, either of which can make this replica a candidate or a leader. */
    void onSupport(RaftMessage message) {
        if (replica.gate.isOpen() && replica.isVoter()) {
            replica.core.node.handle(message);
        }
    }

    /** Voters that open together stand in the order of the membership, which spreads the leaders as it was planned. */
    void gateOpened(Predicate<Seat> ruledOut) {
        if (replica.core.state.votingMemberCount() == 1) {
            replica.store.whenDurable(() -> replica.loop().execute(() -> replica.step(replica::heartbeat)));
        } else if (replica.core.state.leader() == null) {
            standInTurn(TURNS_AFTER_START
                    * turnAmong(voters().stream().filter(ruledOut.negate()).toList()));
        }
    }

    /** The connection to a server broke. If it was the leader's, there is no need to wait out the timeout. */
    void suspect(String server) {
        if (replica.core.state.leader() instanceof Seat leader
                && leader.server().equals(server)
                && replica.core.state.role() == RaftRole.FOLLOWER) {
            List<Seat> survivors = new ArrayList<>(voters());
            survivors.remove(leader);
            Collections.rotate(survivors, Long.hashCode(replica.id() / voters().size()));
            replica.core.forgetLeader();
            standInTurn(turnAmong(survivors));
        }
    }

    /** Stops taking proposals, and passes the lead on as soon as {@code voter} holds the whole log. */
    void handOver(Seat voter) {
        if (successor == null && replica.followers.isCaughtUp(voter)) {
            successor = voter;
            handoverTick = replica.lane.tick();
        }
    }

    /** Hands over to any voter that is caught up and passes the test. */
    void handOverToAny(Predicate<Seat> suitable) {
        for (Seat voter : replica.core.otherVoters()) {
            if (suitable.test(voter)) {
                handOver(voter);
            }
        }
    }

    /**
     * For a handover that can wait. A new leader must sit out the lease that a silent member might hold, and reads stall
     * meanwhile; this leader will drop that member within seconds.
     */
    void handOverIfHarmless(String server) {
        boolean allHeard = replica.core.state.remoteMembers().stream()
                .allMatch(member -> replica.followers.silentTicks((Seat) member) <= HEARD_TICKS);
        if (allHeard && !replica.server.rounds().slowServers.contains(server)) {
            handOverToAny(voter -> voter.server().equals(server));
        }
    }

    boolean isHandingOver() {
        return successor != null;
    }

    /** Finishes or abandons a handover. Call after each step. */
    void advance() {
        if (successor == null) {
            return;
        }
        RaftCore core = replica.core;
        if (!core.isLeader() || replica.lane.tick() - handoverTick > RaftCore.ELECTION_TICKS) {
            successor = null;
        } else if (core.state.commitIndex() == core.lastIndex()
                && replica.followers.holds(successor, core.lastIndex())) {
            replica.send(successor, replica.envelope().setTakeOver(core.last()));
            successor = null;
            core.node.toFollower(core.state.term());
            standInTurn(TURNS_AFTER_START);
        }
    }

    private List<Seat> voters() {
        return replica.core.latest().voters();
    }

    private int turnAmong(List<Seat> voters) {
        return Math.max(0, voters.indexOf(replica.seat));
    }

    private void standInTurn(int turn) {
        long delayNanos = FIRST_TURN_NANOS + turn * TURN_NANOS;
        quietUntilNanos = replica.server.nowNanos() + delayNanos;
        replica.core.campaignAfter(delayNanos);
    }
}
