package org.harbinger.api;

/** What an answer says of one sensor. The order is part of the binary format. */
public enum Label {
    /** A reading inside the range was taken in the last five seconds. */
    VERIFIED_MATCH,
    PREDICTED_MATCH,
    UNCHECKED,
    /** Less likely than the query's {@code reject_below}. Listed apart from the candidates. */
    REJECTED
}
