package org.harbinger.core.forecast;

/** What a reading teaches. An old log entry is learnt by the rules of its day, since some replicas hold it in their snapshots. */
public enum LearningRules {
    /** As {@link #FORGETFUL}, and a count at its record is taken for a full one. */
    RELEASED,
    /** A change of scale drops every move, second readings can shrink a move or put off its time, and a doubtful slope is news. */
    FORGETFUL,
    CURRENT;

    boolean keepsMoves() {
        return this == CURRENT;
    }
}
