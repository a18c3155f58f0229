package org.harbinger.api;

/** Why a sensor was contacted. The order is stored, so add at the end. */
public enum Purpose {
    /** A query was waiting for it. */
    QUERY,
    /** A query asked for verified matches only, or for fresher evidence than its kind keeps. */
    VERIFY,
    /** Ahead of steady demand. */
    AHEAD,
    /** Chosen at random, to measure the forecasts. */
    AUDIT,
    /** To learn a young model, or because the last reading was too old. */
    LEARN,
    /** To measure a shift shared by a district. */
    SENTINEL,
    /** The last contact went unanswered. */
    RETRY,
    /** Answers list it, and its evidence was about to pass the kind's {@code max_age_s}. */
    RENEW,
    /** An armed sensor reported by itself. */
    REPORT
}
