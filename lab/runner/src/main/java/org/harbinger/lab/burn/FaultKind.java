package org.harbinger.lab.burn;

/** The kinds of fault that a burn injects. */
enum FaultKind {
    CRASH,
    POWER_LOSS,
    PAUSE,
    /** A pause between a check and the send that rests on it. */
    PAUSE_AT_SEND,
    /** A pause that the monotonic clock does not see. */
    SUSPEND,
    /** Every server together, and half of the time every gateway too. */
    SUSPEND_ALL,
    CUT_OFF,
    /** The machines fall into two sides. */
    PARTITION,
    /** Some links fail, each in one direction. */
    ONE_WAY_CUTS,
    /** Delay, loss, duplication and reordering, on one machine's frames or on all. */
    ROUGH_NETWORK,
    CLOCK_JUMP,
    BUSY_CPU,
    SLOW_DISK,
    /** Always followed by {@link #POWER_LOSS_ALL}, which then finds much unsynced. */
    SLOW_DISKS_ALL,
    FULL_DISK,
    CRASH_ALL,
    POWER_LOSS_ALL,
    WIPE,
    OLD_DISK,
    DAMAGED_DISK,
    /** A server is lost for good, and a new one joins. */
    REPLACE,
    /** The operator drains a server, then calls it off. */
    DRAIN
}
