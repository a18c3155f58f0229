package org.harbinger.core.plan;

import org.harbinger.core.plan.Tally.Figure;

/** One way in which answers fall short, and how much of that the {@link Aim} allows. */
enum Measure {
    MISSED(Figure.MISSED, Figure.POLLER_MISSED, Figure.MATCHES, Figure.QUERIES),
    FALSE(Figure.FALSE, Figure.POLLER_FALSE, Figure.CLAIMS, Figure.QUERIES),
    COUNT_ERROR(Figure.COUNT_ERROR, Figure.POLLER_COUNT_ERROR, Figure.COUNTED_SECONDS, Figure.COUNTED_SECONDS),
    UNCHECKED(Figure.UNCHECKED, Figure.UNCHECKED, Figure.QUERIES, Figure.QUERIES);

    /** When fewer sensors than this match, errors as a share of the matches would be chased without end. */
    static final double FEWEST_SHARE = 0.015;

    private final Figure ours;
    private final Figure pollers;
    private final Figure base;
    private final Figure cases;

    Measure(Figure ours, Figure pollers, Figure base, Figure cases) {
        this.ours = ours;
        this.pollers = pollers;
        this.base = base;
        this.cases = cases;
    }

    double ours(Tally tally) {
        return tally.get(ours);
    }

    double pollers(Tally tally) {
        return this == UNCHECKED ? 0 : tally.get(pollers);
    }

    /** What the errors are a share of. */
    double base(Tally tally) {
        return tally.get(base);
    }

    double cases(Tally tally) {
        return tally.get(cases);
    }

    /** What is allowed beyond the poller's errors. */
    double tolerance(Tally tally, double pollSeconds) {
        double slower = pollSeconds / Aim.LEGAL_POLL_SECONDS;
        return this == UNCHECKED
                ? Aim.UNCHECKED * slower * slower * base(tally)
                : Aim.OF_POLLER * pollers(tally) + Aim.OF_ANSWERS * Math.max(base(tally), FEWEST_SHARE * cases(tally));
    }
}
