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
    DRAIN,

    // Only wide seeds draw those that follow.

    /** SIGTERM. */
    STOP,
    FAILING_SYNCS,
    HUNG_DISK,
    NO_ROOM_FOR_SNAPSHOTS,
    /** Reads fail from some point of one file. */
    UNREADABLE_DISK,
    /** One disk is full, failing or hung through the next few episodes, and the cluster must do without it. */
    LASTING_DISK,
    /** One machine, or each, sends at a low rate. */
    THIN_LINK,
    /** Apps hang up on their queries. In a seed with this kind, the operator also hangs up on many writes. */
    HANG_UPS,
    /** A server starts on its folder at another address, which may be one that another has left. */
    NEW_ADDRESS,
    /** A new machine takes a server's name, and half of the time the old one boots again for a while. */
    NAMESAKE,
    /** A server that was lost starts on its folder. In a seed with this kind, some do so just after a recovery. */
    LOST_RETURNS,
    /** All lose power. The founder, whose {@code --create} was left on, has a new disk and starts first. */
    WIPED_FOUNDER,
    WRONG_CLOCK_AT_START,
    /** A backup as it begins, and a restore into the same cluster as it ends. */
    RESTORE,
    /** Several servers are lost at once, or all. It takes a recovery, or a new cluster, and a restore. */
    DISASTER,

    // Only large seeds draw those that follow. Each hits two or more voters of one group at once.

    TWO_LOSE_POWER,
    /** Two are lost for good, and new servers join. */
    TWO_REPLACED,
    TWO_WIPED,
    /** One is lost for good, and some or all of the others are killed and start again. */
    REPLACE_BESIDE_RESTARTS,
    /** The leader pauses with a write under way, and a follower comes back on an old disk. */
    OLD_DISK_BESIDE_PAUSE,

    // Only forking seeds draw those that follow. Each invites a second history.

    /** All lose power. The founder starts first, on a copy of its folder from when it was alone. */
    LONE_FOUNDER,
    /** As {@link #LOST_RETURNS}. In a seed with this kind, all the lost servers start after each recovery, and cannot reach the rest. */
    OLD_CLUSTER,

    // Only zoned seeds draw those that follow.

    ZONE_LOSES_POWER,
    /** A zone's servers reach each other, and no other machine. */
    ZONE_CUT_OFF,

    // Only uneven seeds draw those that follow.

    /** A server is stopped for a part of every 100 ms. */
    CPU_QUOTA,
    /** A server's fsyncs take up to some tens of milliseconds, as those of a network disk do. */
    REMOTE_DISK;

    /** The lowest seed that draws it. Lower ones keep the plans under which some of them once failed. */
    long firstSeed() {
        if (compareTo(CPU_QUOTA) >= 0) {
            return Plan.FIRST_UNEVEN_SEED;
        }
        if (compareTo(ZONE_LOSES_POWER) >= 0) {
            return Plan.FIRST_ZONED_SEED;
        }
        if (compareTo(LONE_FOUNDER) >= 0) {
            return Plan.FIRST_FORKING_SEED;
        }
        if (compareTo(TWO_LOSE_POWER) >= 0) {
            return Plan.FIRST_LARGE_SEED;
        }
        return compareTo(STOP) >= 0 ? Plan.FIRST_WIDE_SEED : 0;
    }
}
