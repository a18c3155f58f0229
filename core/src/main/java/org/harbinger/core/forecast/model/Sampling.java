package org.harbinger.core.forecast.model;

import org.harbinger.api.Family;
import org.jspecify.annotations.Nullable;

/**
 * Works out how one kind's history was recorded, from its {@link RowEvidence}. Rows may be samples, taken whatever the value
 * did, or a log with a row for each change and perhaps a heartbeat. A log taken for samples teaches that every reading
 * differs from the last. With two states that inverts the forecast, so for them nothing is guessed, and the operator must say.
 * Otherwise a sensor whose own rows leave it open goes with its kind.
 */
public final class Sampling {
    /** How rows were recorded. */
    public enum Rows {
        SAMPLES,
        CHANGES
    }

    /** A log's value is taken to have been seen again this often. */
    private static final long HELD_PERIOD_MILLIS = 60_000;

    private final boolean twoStates;
    private final @Nullable Rows declared;
    private RowEvidence all = RowEvidence.NONE;
    /** Of the sensors whose own rows leave it open. */
    private RowEvidence open = RowEvidence.NONE;

    /** What the operator has declared, if anything, overrules the rows. */
    public Sampling(Family family, @Nullable Rows declared) {
        twoStates = family == Family.TWO_STATE;
        this.declared = declared;
    }

    /** Takes in one sensor's rows, from {@link History#ofSamples}. Every sensor is noted before any is interpreted. */
    public void note(History rows) {
        RowEvidence own = RowEvidence.of(rows);
        all = all.plus(own);
        open = shownBy(own) == null ? open.plus(own) : open;
    }

    /** Whether the kind's rows as a whole are a log of changes. */
    public boolean isLog() {
        return shownBy(all) == Rows.CHANGES;
    }

    /** Whether the operator must say: the rows are of two states, or some could be either. */
    public boolean isAmbiguous() {
        return twoStates ? declared == null : ofOpenSensors() == null && open.mayBeLog();
    }

    /**
     * Samples as they are. A log's values hold until the next row, but the last does not: a sensor that has died writes
     * no more rows than one that has not changed. Any thread.
     */
    public History interpret(History rows) {
        RowEvidence own = RowEvidence.of(rows);
        Rows shown = shownBy(own);
        if ((shown == null ? ofOpenSensors() : shown) == Rows.CHANGES) {
            return rows.held(HELD_PERIOD_MILLIS);
        }
        // Samples that mostly differ say nothing of when a state flips, and would teach that it does so at once.
        boolean flips = twoStates
                && (own.changes().isSurelyOver(0.5)
                        || (own.changes().isOver(0.5) && all.changes().isSurelyOver(0.5)));
        return flips ? rows.withGuessedChanges().held(HELD_PERIOD_MILLIS) : rows;
    }

    private @Nullable Rows ofOpenSensors() {
        Rows shown = shownBy(open);
        return shown == null && isLog() ? Rows.CHANGES : shown;
    }

    private @Nullable Rows shownBy(RowEvidence evidence) {
        if (declared != null) {
            return declared;
        }
        if (evidence.showsLog()) {
            return Rows.CHANGES;
        }
        return evidence.showsSamples() ? Rows.SAMPLES : null;
    }
}
