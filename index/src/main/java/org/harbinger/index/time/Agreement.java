package org.harbinger.index.time;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * What follows from one round of other servers' answers. Only a time that matches counts, for or against: a server that is far
 * from every time in question proves none of them. Where no time has a majority, the one that last had it stands. Failing that, the clocks
 * with the best {@link Standing} decide, and of theirs the latest, by which evidence is oldest. Only a server's own time is a vote, so a wrong one
 * cannot outlast the clocks that kept it. See journal/agreed-time.md.
 *
 * <p>A time is given as its <em>lead</em> over this server's monotonic clock, in milliseconds.
 *
 * @param others how many other servers there are. One that was not asked counts as silent.
 */
record Agreement(int others, List<Answer> answers) {
    /** Slewing soon takes up a smaller difference. */
    static final long APART_MILLIS = 2_000;

    /** A time that follows its wall clock is nearer to it than this. */
    private static final long LEAST_SLEW_MILLIS = 100;

    /** See time.proto. */
    record Answer(
            long own,
            long wall,
            boolean inDoubt,
            boolean mayBeBehind,
            long lostTracks,
            OptionalLong confirmed,
            Standing standing,
            boolean undecided) {
        boolean keeps(long lead) {
            return !mayBeBehind && isNear(own, lead);
        }

        /** Its wall clock has stepped back, perhaps while it was stopped, and no majority has since said that this hid no suspend. */
        boolean mayLackASuspend() {
            return standing != Standing.UPHELD && own - wall >= APART_MILLIS;
        }

        /** Whether its wall clock has left its own time for this one. */
        boolean wasSetTo(long lead) {
            return isNear(wall, lead) && !isNear(wall, own);
        }
    }

    /** {@code confirmed} if most servers keep it, or did when they last answered. A server that is alone may be about to join others, and confirms nothing. */
    record Choice(long lead, boolean confirmed) {}

    /** One server's own time. */
    record Vote(long lead, Standing standing) {}

    static boolean isNear(long oneMillis, long otherMillis) {
        return Math.abs(oneMillis - otherMillis) < APART_MILLIS;
    }

    /** Without those who are in doubt, whose time is a guess that they may be about to drop. */
    Agreement ofTheSure() {
        return new Agreement(
                others, answers.stream().filter(answer -> !answer.inDoubt).toList());
    }

    /** Whether any can say how much time has passed since this server had counted {@code lostTracks}. */
    boolean hasWitness(long lostTracks) {
        return count(answer -> !answer.mayBeBehind && answer.lostTracks <= lostTracks) > 0;
    }

    long mostLostTracks() {
        return answers.stream().mapToLong(Answer::lostTracks).max().orElse(0);
    }

    /** Whether a gain of the wall clock was no suspend: more servers keep the time without it than with it. */
    boolean deniesSuspend(long own, long gainMillis) {
        return count(answer -> answer.keeps(own) && !answer.mayLackASuspend())
                > count(answer -> answer.keeps(own + gainMillis));
    }

    /**
     * Whether to take the wall clock's time. More must show it than hold to ours. To go ahead it is enough that most wall clocks
     * show it, as when they are set one by one. Going back makes evidence younger, so one server must have kept that time itself.
     */
    boolean confirmsWall(long own, long wall) {
        Predicate<Answer> keptIt = answer -> isNear(answer.own, wall);
        Predicate<Answer> shows = keptIt.or(answer -> isNear(answer.wall, wall));
        return count(shows) > count(shows.negate().and(answer -> answer.keeps(own)))
                && (count(keptIt) > 0 || (wall > own && isMost(1 + count(shows))));
    }

    /** Whether a time has no majority, and another server kept a later one, which may have been the true one. */
    boolean disputes(Vote own, Choice time) {
        return !time.confirmed && contenders(own).stream().anyMatch(vote -> vote.lead - time.lead >= APART_MILLIS);
    }

    boolean anyDiffersFrom(long lead) {
        return count(answer -> !isNear(answer.own, lead)) > 0;
    }

    /** Whether a server that answered knows this time to have had a majority. */
    boolean confirms(long lead) {
        return confirmedLeads().anyMatch(confirmed -> isNear(confirmed, lead));
    }

    /**
     * The time to go by. One that a majority has confirmed stands while those who said nothing could still give it a majority.
     * That holds whether it was confirmed to this server or to another, since a server that has just started remembers no time.
     */
    Choice choose(Vote own, Choice before) {
        List<Long> leads = leads(own);
        return Stream.concat(Stream.of(own.lead), leads.stream())
                .filter(lead -> isMost(near(lead, leads)))
                .findFirst()
                .or(() -> Stream.concat(before.confirmed ? Stream.of(before.lead) : Stream.empty(), confirmedLeads())
                        .filter(lead -> mayHaveMajority(lead, leads))
                        .findFirst())
                .map(lead -> new Choice(lead, others > 0))
                .orElseGet(() -> new Choice(hearsOnlyOutvoted(own) ? before.lead : latestLasting(own), false));
    }

    /** Whether every time that it hears is known to be wrong, and the silent servers are enough to keep the true one. */
    boolean hearsOnlyOutvoted(Vote own) {
        return contenders(own).isEmpty();
    }

    /** Whether a time without a majority would be a guess that silent servers could overturn, and that nobody has acted on yet. */
    boolean isWorthWaiting(Vote own) {
        List<Long> leads = leads(own);
        List<Vote> lasting = lasting(own).toList();
        long latest = latestLasting(own);
        boolean contested = lasting.stream().anyMatch(vote -> !isNear(vote.lead, latest));
        boolean allMayBeWrong =
                isMost(silent(leads)) && lasting.stream().noneMatch(vote -> vote.standing == Standing.UPHELD);
        return (contested || allMayBeWrong)
                && mayHaveMajority(latest, leads)
                && answers.stream().allMatch(Answer::undecided);
    }

    /** How far a time without a majority is ahead of the earliest that contends with it. */
    long guessedAheadMillis(Vote own, Choice time) {
        long earliest = lasting(own).mapToLong(Vote::lead).reduce(time.lead, Math::min);
        return time.confirmed || isNear(earliest, time.lead) ? 0 : time.lead - earliest;
    }

    /**
     * How far a time is ahead of half of the wall clocks, as while servers keep it after those were set back. A slow answer could feign a
     * small difference, so for that only our own wall clock counts.
     */
    long aheadOfWallsMillis(long ownWall, Choice time) {
        long[] walls = LongStream.concat(
                        LongStream.of(ownWall), answers.stream().mapToLong(Answer::wall))
                .sorted()
                .toArray();
        long middle = walls[(walls.length - 1) / 2];
        if (!isNear(middle, time.lead)) {
            return Math.max(0, time.lead - middle);
        }
        boolean slewsBack = isNear(ownWall, time.lead) && time.lead - ownWall > LEAST_SLEW_MILLIS;
        return slewsBack ? time.lead - ownWall : 0;
    }

    private long latestLasting(Vote own) {
        return lasting(own).mapToLong(Vote::lead).max().orElse(own.lead);
    }

    /**
     * The contenders that are not about to be dropped. A server whose wall clock shows our time {@linkplain #confirmsWall takes that}
     * when it hears us, and we would be left alone with its old one. See journal/bugs/restart-revives-wrong-time.md.
     */
    private Stream<Vote> lasting(Vote own) {
        return contenders(own).stream()
                .filter(vote -> count(answer -> answer.own == vote.lead && answer.wasSetTo(own.lead)) == 0);
    }

    /** Of the times that may have a majority, those with the best standing. If none may, the wrong clocks are no minority, and all contend. */
    private List<Vote> contenders(Vote own) {
        List<Long> leads = leads(own);
        List<Vote> possible =
                votes(own).filter(vote -> mayHaveMajority(vote.lead, leads)).toList();
        if (possible.isEmpty()) {
            return votes(own).toList();
        }
        Standing best = Collections.max(possible, Comparator.comparing(Vote::standing)).standing;
        return best == Standing.OUTVOTED && isMost(silent(leads))
                ? List.of()
                : possible.stream().filter(vote -> vote.standing == best).toList();
    }

    private Stream<Vote> votes(Vote own) {
        return Stream.concat(
                Stream.of(own),
                answers.stream()
                        .filter(answer -> !answer.mayBeBehind)
                        .map(answer -> new Vote(answer.own, answer.standing)));
    }

    /** Latest first. */
    private List<Long> leads(Vote own) {
        return votes(own).map(Vote::lead).sorted(Comparator.reverseOrder()).toList();
    }

    /** Latest first. */
    private Stream<Long> confirmedLeads() {
        return answers.stream()
                .flatMap(answer -> answer.confirmed.stream().boxed())
                .sorted(Comparator.reverseOrder());
    }

    private boolean mayHaveMajority(long lead, List<Long> leads) {
        return isMost(near(lead, leads) + silent(leads));
    }

    private long silent(List<Long> leads) {
        return others + 1L - leads.size();
    }

    private static long near(long lead, List<Long> leads) {
        return leads.stream().filter(other -> isNear(lead, other)).count();
    }

    private long count(Predicate<Answer> which) {
        return answers.stream().filter(which).count();
    }

    /** Of all servers. */
    private boolean isMost(long servers) {
        return 2 * servers > others + 1;
    }
}
