package org.harbinger.core.plan;

import org.harbinger.core.plan.wire.Books;

/**
 * The contacts that we will pay to prevent one error of a sort: a usual amount, which an {@link Account} moves slowly
 * for the day's sake, times an {@link Urgency} for the hour's. Not thread-safe.
 */
final class Payment {
    private static final double FIRST = 42;
    private static final double LEAST = 0.5;
    private static final double MOST = 20_000;
    /** Urgency is for a bad spell. What lasts above this passes into the usual payment, over an hour or so. */
    private static final double LASTING_URGENCY = 2;

    private final Account day = new Account();
    private final Urgency hour = new Urgency(300, 150, 20);
    private double usual = FIRST;

    double usual() {
        return usual;
    }

    double now() {
        return usual * hour.multiplier();
    }

    /** Takes in how the errors of the last {@code seconds} compared with an hour's allowance. */
    void hurry(double excess, double seconds) {
        hour.follow(excess, seconds);
    }

    /** As for {@link Account#steer}. */
    void settle(double errors, double allowed, double queries, double seconds) {
        double urgency = hour.multiplier();
        double leastMove = urgency > 1 ? StrictMath.pow(urgency / LASTING_URGENCY, seconds / 3600) : 0;
        usual = Math.clamp(usual * Math.max(leastMove, day.steer(errors, allowed, queries, seconds)), LEAST, MOST);
    }

    void raiseTo(double least) {
        usual = Math.max(usual, least);
    }

    Books books() {
        return day.books().toBuilder().setOverspentS(hour.overspentSeconds()).build();
    }

    void adopt(double usual, Books books) {
        this.usual = usual;
        day.adopt(books);
        hour.adopt(books.getOverspentS());
    }
}
