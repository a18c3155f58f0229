package org.harbinger.api;

/** How many sensors carry each label. */
public record Counts(int verifiedMatch, int predictedMatch, int unchecked, int rejected) {
    public static final Counts NONE = new Counts(0, 0, 0, 0);

    public int inScope() {
        return verifiedMatch + predictedMatch + unchecked + rejected;
    }

    public int of(Label label) {
        return switch (label) {
            case VERIFIED_MATCH -> verifiedMatch;
            case PREDICTED_MATCH -> predictedMatch;
            case UNCHECKED -> unchecked;
            case REJECTED -> rejected;
        };
    }

    public Counts plus(Counts other) {
        return new Counts(
                verifiedMatch + other.verifiedMatch,
                predictedMatch + other.predictedMatch,
                unchecked + other.unchecked,
                rejected + other.rejected);
    }

    /** These counts with {@code change} more sensors under {@code label}. */
    public Counts plus(Label label, int change) {
        return switch (label) {
            case VERIFIED_MATCH -> new Counts(verifiedMatch + change, predictedMatch, unchecked, rejected);
            case PREDICTED_MATCH -> new Counts(verifiedMatch, predictedMatch + change, unchecked, rejected);
            case UNCHECKED -> new Counts(verifiedMatch, predictedMatch, unchecked + change, rejected);
            case REJECTED -> new Counts(verifiedMatch, predictedMatch, unchecked, rejected + change);
        };
    }
}
