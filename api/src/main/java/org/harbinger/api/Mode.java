package org.harbinger.api;

/** What a query returns. */
public enum Mode {
    /** Every sensor in scope, a page at a time. */
    RELIABLE,
    /** The nearest matches, or the likeliest when the area has no centre. */
    TOP,
    /** Totals only. */
    COUNT
}
