package org.harbinger.core.forecast;

/** What a reading teaches. An old log entry is learnt by the rules of its day, since some replicas hold it in their snapshots. */
public enum LearningRules {
    /** As {@link #FORGETFUL}, and a count at its record is taken for a full one. */
    RELEASED,
    /** A change of scale drops every move, second readings can shrink a move or put off its time, and a doubtful slope is news. */
    FORGETFUL,
    /** Only a district's own hypotheses hold its moves, and an early reading is learnt as if values jumped. */
    UNGUARDED,
    CURRENT;

    boolean keepsMoves() {
        return compareTo(UNGUARDED) >= 0;
    }

    boolean learnsOnset() {
        return this == CURRENT;
    }

    boolean doubtsToldSlopes() {
        return this == CURRENT;
    }

    /** Whether readings teach anything of moves besides their own district's hypotheses. */
    boolean guardsMoves() {
        return this == CURRENT;
    }
}
