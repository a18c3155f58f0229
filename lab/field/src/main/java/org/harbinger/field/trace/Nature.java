package org.harbinger.field.trace;

/** What sort of quantity a kind measures. It decides how copies of a trace differ, and what a storm does to them. */
public enum Nature {
    /** 0 or 1, like a parking bay. */
    TWO_STATE,
    /** A whole number from zero, like the bikes at a dock. */
    COUNT,
    /** Continuous and never negative, like PM2.5. */
    CONCENTRATION,
    /** Continuous around an arbitrary zero, like a river's level. */
    LEVEL;

    public boolean isContinuous() {
        return this == CONCENTRATION || this == LEVEL;
    }

    /** The most specific nature that allows this value. Natures are declared from most to least specific. */
    static Nature allowing(double value) {
        if (value < 0) {
            return LEVEL;
        }
        if (value != Math.rint(value)) {
            return CONCENTRATION;
        }
        return value > 1 ? COUNT : TWO_STATE;
    }
}
