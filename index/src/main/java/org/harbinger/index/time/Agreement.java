package org.harbinger.index.time;

import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * What follows from one round of other servers' answers. Only a time that matches counts, for or against: a server that is far
 * from every time in question proves none of them. Where no time has a majority the latest stands, by which evidence is oldest.
 * Servers tell only their own time, so a wrong one cannot outlast the clocks that kept it.
 *
 * <p>A time is given as its <em>lead</em> over this server's monotonic clock, in milliseconds.
 */
record Agreement(int asked, List<Answer> answers) {
    /** Slewing soon takes up a smaller difference. */
    static final long APART_MILLIS = 2_000;

    /** See time.proto. */
    record Answer(long own, long wall, boolean inDoubt, boolean mayBeBehind, long lostTracks, boolean confirmed) {
        boolean keeps(long lead) {
            return !mayBeBehind && isNear(own, lead);
        }

        /** Whether its wall clock has left its own time for this one. */
        boolean wasSetTo(long lead) {
            return isNear(wall, lead) && !isNear(wall, own);
        }
    }

    /** {@code confirmed} if most servers keep it, or did when they last answered. */
    record Choice(long lead, boolean confirmed) {}

    static boolean isNear(long oneMillis, long otherMillis) {
        return Math.abs(oneMillis - otherMillis) < APART_MILLIS;
    }

    /** Without those who are in doubt, whose time is a guess that they may be about to drop. */
    Agreement ofTheSure() {
        return new Agreement(
                asked, answers.stream().filter(answer -> !answer.inDoubt).toList());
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
        return count(answer -> answer.keeps(own)) > count(answer -> answer.keeps(own + gainMillis));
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
    boolean disputes(Choice time) {
        return !time.confirmed && count(answer -> !answer.mayBeBehind && answer.own - time.lead >= APART_MILLIS) > 0;
    }

    boolean anyDiffersFrom(long lead) {
        return count(answer -> !isNear(answer.own, lead)) > 0;
    }

    /** Whether every server that answered keeps this time. */
    boolean allKeep(long lead) {
        return answers.stream().allMatch(answer -> answer.keeps(lead));
    }

    /**
     * The time to go by. One that a majority has confirmed stands while those who said nothing could still give it a majority.
     * That holds whether it was confirmed to this server or to another, since a server that has just started remembers nothing.
     */
    Choice choose(long own, Choice before) {
        List<Long> leads = Stream.concat(
                        Stream.of(own),
                        answers.stream().filter(answer -> !answer.mayBeBehind).map(Answer::own))
                .sorted(Comparator.reverseOrder())
                .toList();
        if (isMost(near(own, leads))) {
            return new Choice(own, true);
        }
        for (long lead : leads) {
            if (isMost(near(lead, leads))) {
                return new Choice(lead, true);
            }
        }
        long silent = asked + 1L - leads.size();
        Stream<Choice> theirs = answers.stream()
                .filter(answer -> !answer.mayBeBehind)
                .map(answer -> new Choice(answer.own, answer.confirmed))
                .sorted(Comparator.comparingLong(Choice::lead).reversed());
        return Stream.concat(Stream.of(before), theirs)
                .filter(time -> time.confirmed && isMost(near(time.lead, leads) + silent))
                .findFirst()
                .orElse(new Choice(latestLasting(own), false));
    }

    /**
     * The latest time that is not about to be dropped. A server whose wall clock shows our time {@linkplain #confirmsWall takes that}
     * when it hears us, and we would be left alone with its old one. See journal/bugs/restart-revives-wrong-time.md.
     */
    private long latestLasting(long own) {
        return answers.stream()
                .filter(answer -> !answer.mayBeBehind && !answer.wasSetTo(own))
                .mapToLong(Answer::own)
                .reduce(own, Math::max);
    }

    private static long near(long lead, List<Long> leads) {
        return leads.stream().filter(other -> isNear(lead, other)).count();
    }

    private long count(Predicate<Answer> which) {
        return answers.stream().filter(which).count();
    }

    /** Of those asked, and this one. */
    private boolean isMost(long servers) {
        return 2 * servers > asked + 1;
    }
}
