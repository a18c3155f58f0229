package org.harbinger.core.arm;

import org.harbinger.core.softstate.SoftState;

/** How many times oftener than stated something has lately happened. One thread writes; any may read. */
final class Correction {
    private static final float PRIOR_CASES = 5;
    private static final float REMEMBERED_CASES = 200;

    private float seen = PRIOR_CASES;
    private float stated = PRIOR_CASES;
    private volatile float factor = 1;

    float factor() {
        return factor;
    }

    /** {@code happened} is 1 or 0, or in between if another cause may be to blame. */
    void note(float chance, float happened) {
        float kept = Math.min(1, REMEMBERED_CASES / Math.max(seen, stated));
        seen = kept * seen + happened;
        stated = kept * stated + chance;
        SoftState.requireFinite(seen / stated);
        factor = seen / stated;
    }

    /** Starts from what was learnt elsewhere. */
    void start(float learnt) {
        seen = stated * learnt;
        factor = learnt;
    }
}
