package org.harbinger.core.plan;

/** How much a place is asked about. One price for all would neglect both extremes, so each has a boost of its own. */
enum Standing {
    /** Its queries are too few to pay for many reads. */
    QUIET,
    USUAL,
    /** It has lately had a herd, most of whose queries did not count. */
    CROWDED
}
