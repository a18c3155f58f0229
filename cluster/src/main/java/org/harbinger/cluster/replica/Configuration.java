package org.harbinger.cluster.replica;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.harbinger.cluster.Replicas;
import org.harbinger.cluster.wire.Member;
import org.harbinger.cluster.wire.Membership;

/**
 * A group's members, and which sets of them may decide. Commits, elections, reads and the {@link Gate} all take their
 * quorums from here. Immutable.
 *
 * <p>A quorum is a majority of the voters. While the voters change, the configuration is <b>joint</b>, and a quorum is a
 * majority of the old voters together with a majority of the new (Ongaro's dissertation, section 4.3). So whatever
 * failures both sets survive, such as the loss of a zone, the group also survives on the way from one to the other.
 *
 * <p>One rule holds for every change, and the gate relies on it: each quorum of the next configuration contains a quorum
 * of this one, or else the next is among this one's {@link #successors}.
 */
final class Configuration {
    static final Configuration NONE = new Configuration(Membership.getDefaultInstance());

    private final Membership stored;
    private final List<Seat> voters;
    private final List<Seat> oldVoters;
    private final List<Seat> newVoters;
    private final List<Seat> learners;

    Configuration(Membership stored) {
        this.stored = stored;
        this.voters = seats(stored.getVotersList());
        this.learners = seats(stored.getLearnersList());
        boolean swapsLastTwo = stored.getFirstTwoStay();
        this.oldVoters = without(voters, swapsLastTwo ? voters.subList(3, 4) : seats(stored.getJoiningList()));
        this.newVoters = without(voters, swapsLastTwo ? voters.subList(2, 3) : seats(stored.getLeavingList()));
    }

    Membership stored() {
        return stored;
    }

    /** The entry that made it. */
    long index() {
        return stored.getIndex();
    }

    /** Old and new. */
    List<Seat> voters() {
        return voters;
    }

    List<Seat> oldVoters() {
        return oldVoters;
    }

    List<Seat> newVoters() {
        return newVoters;
    }

    List<Seat> learners() {
        return learners;
    }

    List<Seat> members() {
        return Stream.concat(voters.stream(), learners.stream()).toList();
    }

    /** How many voters the group should have. */
    int size() {
        return Math.max(Replicas.SMALLEST_SIZE, stored.getSize());
    }

    /** Whether the group has all the voters that it should, however a change that is under way ends. */
    boolean isFull() {
        return Math.min(oldVoters.size(), newVoters.size()) >= size();
    }

    boolean isJoint() {
        return oldVoters.size() < voters.size() || newVoters.size() < voters.size();
    }

    /** Whether {@code seat} was added before this configuration, and has been removed since. A seat never returns. */
    boolean hasRemoved(Seat seat) {
        return index() >= seat.id() && !voters.contains(seat) && !learners.contains(seat);
    }

    boolean isQuorum(Predicate<Seat> set) {
        return isMajority(oldVoters, set) && (!isJoint() || isMajority(newVoters, set));
    }

    /** Whether nothing can be decided without one of {@code set}. */
    boolean meetsEveryQuorum(Predicate<Seat> set) {
        return !isQuorum(set.negate());
    }

    /** The highest value that a quorum has reached. */
    long reachedByQuorum(ToLongFunction<Seat> progress) {
        long reached = reachedByMajority(oldVoters, progress);
        return isJoint() ? Math.min(reached, reachedByMajority(newVoters, progress)) : reached;
    }

    /** The configurations that may come next, and can decide without a quorum of this one. */
    List<Configuration> successors() {
        if (isJoint()) {
            return List.of(endingIn(oldVoters), endingIn(newVoters));
        }
        // A release before 0.3.0 stored no size, and added or removed any one voter directly.
        List<Configuration> next = new ArrayList<>();
        if (stored.getSize() == 0 && voters.size() > size()) {
            voters.forEach(leaver -> next.add(endingIn(without(voters, List.of(leaver)))));
        } else if (stored.getSize() == 0 && voters.size() < size() && !learners.isEmpty()) {
            next.add(endingIn(members()));
        }
        return next;
    }

    /**
     * The first step from this configuration, which is not joint, to other voters. If one joins or leaves an odd number,
     * each new majority contains an old one, so the joint step would add nothing.
     */
    Configuration toward(List<Seat> next) {
        List<Seat> joining = without(next, voters);
        List<Seat> leaving = without(voters, next);
        if (joining.size() + leaving.size() <= voters.size() % 2) {
            return endingIn(next);
        }
        return new Configuration(
                plain(Stream.concat(voters.stream(), joining.stream()).toList(), without(learners, joining))
                        .addAllJoining(stored(joining))
                        .addAllLeaving(stored(leaving))
                        .build());
    }

    /** The same learners beside these voters, with no change under way. */
    Configuration endingIn(List<Seat> next) {
        return new Configuration(plain(next, without(learners, next)).build());
    }

    /** Call only on one that is not joint. */
    Configuration withLearners(List<Seat> next) {
        return new Configuration(plain(voters, next).build());
    }

    Configuration withSize(int size) {
        return new Configuration(stored.toBuilder().setSize(size).build());
    }

    static List<Seat> without(List<Seat> seats, Collection<Seat> unwanted) {
        return seats.stream().filter(seat -> !unwanted.contains(seat)).toList();
    }

    static List<String> servers(List<Seat> seats) {
        return seats.stream().map(Seat::server).toList();
    }

    private Membership.Builder plain(List<Seat> nextVoters, List<Seat> nextLearners) {
        return Membership.newBuilder()
                .setSize(size())
                .addAllVoters(stored(nextVoters))
                .addAllLearners(stored(nextLearners));
    }

    private static boolean isMajority(List<Seat> all, Predicate<Seat> set) {
        int count = 0;
        for (Seat seat : all) {
            count += set.test(seat) ? 1 : 0;
        }
        return 2 * count > all.size();
    }

    private static long reachedByMajority(List<Seat> all, ToLongFunction<Seat> progress) {
        long[] values = new long[all.size()];
        Arrays.setAll(values, i -> progress.applyAsLong(all.get(i)));
        Arrays.sort(values);
        return values[(values.length - 1) / 2];
    }

    static List<Seat> seats(List<Member> members) {
        return members.stream().map(Seat::of).toList();
    }

    static List<Member> stored(Collection<Seat> seats) {
        return seats.stream().map(Seat::toMember).toList();
    }
}
