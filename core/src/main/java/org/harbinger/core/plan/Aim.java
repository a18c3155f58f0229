package org.harbinger.core.plan;

/** What "as good as a poller" means. These define the operator's setting, and are not tuned. */
final class Aim {
    /** The fastest poll that the legal budget allows. */
    static final double LEGAL_POLL_SECONDS = 121;

    static final double HOUR_SECONDS = 3600;
    static final double DAY_SECONDS = 24 * HOUR_SECONDS;
    /** A herd is judged over this long. */
    static final double EVENT_SECONDS = 900;

    /** The tolerance: this part of the poller's errors, plus this share of the answers. */
    static final double OF_POLLER = 0.1;

    static final double OF_ANSWERS = 0.002;
    static final double TOLERANCES_FOR_A_PART = 2;
    /** At the legal poll. It grows with the square of a slower one: readings are older, and more of them pass into doubt. */
    static final double UNCHECKED = 0.03;

    /** Stated chances come true to within this, on average over ten bins. */
    static final double CALIBRATION = 0.03;

    private Aim() {}
}
