package org.harbinger.core.forecast.model;

/** What a reading teaches. An old log entry is learnt by the rules of its day, since some replicas hold it in their snapshots. */
public enum LearningRules {
    /** As {@link #FORGETFUL}, and a count at its record is taken for a full one. */
    RELEASED,
    /** A change of scale drops every move, second readings can shrink a move or put off its time, and a doubtful slope is news. */
    FORGETFUL,
    /** Only a district's own hypotheses hold its moves, and an early reading is learnt as if values jumped. */
    UNGUARDED,
    /** A reading's date is taken for the present, and moves that cancel out between a sensor's readings are never questioned. */
    CREDULOUS,
    /** The stored state does not say which sensors have confirmed a turn. */
    UNCORROBORATED,
    /**
     * A sensor's own jump is forgotten at its next reading, nothing records when sensors were seen to move, and a new sensor's swing is a fixed
     * guess.
     */
    SHORT_SIGHTED,
    CURRENT;

    public boolean keepsMoves() {
        return compareTo(UNGUARDED) >= 0;
    }

    boolean learnsOnset() {
        return compareTo(CREDULOUS) >= 0;
    }

    public boolean doubtsToldSlopes() {
        return compareTo(CREDULOUS) >= 0;
    }

    /** Whether a reading from before its district's newest is a late one, and no sign of a clock that was set back. */
    public boolean expectsLateReadings() {
        return compareTo(UNCORROBORATED) >= 0;
    }

    /** Whether a hypothesis must beat a plainer account of the time between a sensor's readings. */
    public boolean questionsUnseenTurns() {
        return compareTo(UNCORROBORATED) >= 0;
    }

    /** Whether the end of a move of two states gives back just what that took, here and in the districts that hear of it. */
    public boolean tiesEndsToMoves() {
        return compareTo(UNCORROBORATED) >= 0;
    }

    /** Whether a district has a greatest width. */
    public boolean boundsDistricts() {
        return compareTo(UNCORROBORATED) >= 0;
    }

    /** Whether a stuck sensor stays so until it moves, whatever its neighbours do and however seldom it is read. */
    public boolean keepsStuck() {
        return compareTo(UNCORROBORATED) >= 0;
    }

    public boolean storesOutlooks() {
        return compareTo(UNCORROBORATED) >= 0;
    }

    /** Whether a hypothesis stores its {@code Corroboration}, in the place of an {@code Extent}. */
    public boolean storesCorroboration() {
        return compareTo(SHORT_SIGHTED) >= 0;
    }

    /** Whether a turn is told as soon as it is confirmed, and those who hear of it allow for a swift front. */
    public boolean expectsSwiftFronts() {
        return compareTo(SHORT_SIGHTED) >= 0;
    }

    /** Whether moves that cancel out say nothing of how far a sensor follows the next. */
    public boolean dropsUndoneMoves() {
        return compareTo(SHORT_SIGHTED) >= 0;
    }

    /** Whether a sensor keeps its anchor after a jump that its district has not shown yet. */
    public boolean remembersOwnJumps() {
        return compareTo(CURRENT) >= 0;
    }

    /** Whether a district learns and stores its {@code SeenChanges}. */
    public boolean recordsSeenChanges() {
        return compareTo(CURRENT) >= 0;
    }

    /** Whether a sensor can show a turn soon after evidence that taught its district nothing, such as a history. */
    public boolean datesTurnsAfterEvidence() {
        return compareTo(CURRENT) >= 0;
    }

    /** Whether a shard learns and stores its {@link KindSwing}. */
    public boolean learnsKindSwing() {
        return compareTo(CURRENT) >= 0;
    }

    /** Whether readings teach anything of moves besides their own district's hypotheses. */
    public boolean guardsMoves() {
        return compareTo(CREDULOUS) >= 0;
    }
}
