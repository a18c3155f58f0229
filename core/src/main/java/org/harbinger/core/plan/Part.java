package org.harbinger.core.plan;

/** Some of a shard's answers, which one price for all would neglect. */
enum Part {
    /** All but the last two. */
    ALL,
    /** At places whose queries are too few to pay for many reads. */
    QUIET,
    /** At places that have lately had a herd, most of whose queries did not count. */
    CROWDED,
    /** About sensors that a shared shift has moved. The {@link StormBudget} buys their reads, so they are shown but move no price. */
    DISTURBED,
    /** To apps that are over their quota. They are meant to be worse, so they are shown but move no price. */
    RATIONED
}
