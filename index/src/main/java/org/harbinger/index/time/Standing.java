package org.harbinger.index.time;

/** What a majority last made of a server's own time, from the least trusted to the most. It decides where no majority answers. */
enum Standing {
    /** It differed, and has not agreed with the others since. A reboot does not clear that. */
    OUTVOTED,
    UNKNOWN,
    /** It agreed, and has run on without a step or a reboot. */
    UPHELD
}
