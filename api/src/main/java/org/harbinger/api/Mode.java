package org.harbinger.api;

/** What a query returns. */
public enum Mode {
    /** Every sensor in scope, a page at a time. */
    RELIABLE,
    /** The nearest matches, or the likeliest when the area has no centre. */
    TOP,
    /** Totals only. */
    COUNT,
    /** The surest matches among those that are about as near as the nearest. It takes far fewer reads than {@link #TOP}. */
    ANY,
    /** For each value of an attribute, the chance that enough of its sensors match. See {@link Query#withGroupBy}. */
    GROUPS;

    /** Whether it lists only a few matches, in order. */
    public boolean isRanked() {
        return this == TOP || this == ANY;
    }
}
