package org.harbinger.lab.harness;

import org.harbinger.api.Label;

/** The answer to one query, as a policy builds it. */
public interface PolicyAnswer {
    /** Only a sample of the answers is scored. The others need no rows, but must cause the same reads. */
    boolean isScored();

    /**
     * Adds a row: each sensor in scope for a listing or a count, and each one returned for {@code top}.
     *
     * @param probability the chance of a match, NaN if unknown; 0 or 1 for a policy that trusts its last value
     */
    void add(int sensor, Label label, float probability);

    /** Sends the answer at the current time. */
    void send();
}
