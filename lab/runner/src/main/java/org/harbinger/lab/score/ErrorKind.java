package org.harbinger.lab.score;

/** The errors in which a policy is compared with the poller. */
enum ErrorKind {
    MISSED("missed"),
    FALSE("false"),
    COUNT("count error"),
    LISTING("listing error");

    private static final int LEAST_QUERIES = 200;
    private static final int LEAST_COUNTS = 5;

    final String title;

    ErrorKind(String title) {
        this.title = title;
    }

    double of(ErrorSums errors) {
        return switch (this) {
            case MISSED -> errors.missedShare();
            case FALSE -> errors.falseShare();
            case COUNT -> errors.totals().fraction();
            case LISTING -> errors.listings().fraction();
        };
    }

    /** How many answers stand behind the figure. */
    double cases(ErrorSums errors) {
        return switch (this) {
            case MISSED, FALSE -> errors.weight();
            case COUNT -> errors.totals().whole();
            case LISTING -> errors.listings().whole();
        };
    }

    boolean canJudge(ErrorSums errors) {
        return cases(errors) >= (isOfCounts() ? LEAST_COUNTS : LEAST_QUERIES);
    }

    /** Listings only sharpen the judgement of counts, so a run may have too few. */
    boolean isRequired() {
        return this != LISTING;
    }

    double qualityAllowance(ErrorSums poll) {
        return 1.1 * of(poll) + 0.002;
    }

    double sliceAllowance(ErrorSums poll) {
        return 1.2 * of(poll) + (isOfCounts() ? 0.02 : 0.004);
    }

    private boolean isOfCounts() {
        return this == COUNT || this == LISTING;
    }
}
