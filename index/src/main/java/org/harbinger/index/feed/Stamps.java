package org.harbinger.index.feed;

/**
 * A stamp is a reading's place in the feed: a hybrid logical clock, which each shard's log drives.
 *
 * <p>Its high bits follow the Unix time of the log's entries, so that shards stay near each other. Nothing rests on that time being
 * true. The next ten bits count readings, and the last ten are of the group's id, so that two shards seldom give the same stamp.
 */
final class Stamps {
    private static final int GROUP_BITS = 10;
    private static final int BITS_BELOW_MILLIS = 20;

    /** In the year 2109, and leaves a bit to spare. */
    private static final long LAST_MILLIS = 1L << 42;

    private Stamps() {}

    static long ofMillis(long unixMillis) {
        return Math.clamp(unixMillis, 0, LAST_MILLIS) << BITS_BELOW_MILLIS;
    }

    static long millisOf(long stamp) {
        return stamp >>> BITS_BELOW_MILLIS;
    }

    static long next(long clock, long group) {
        return (((clock >>> GROUP_BITS) + 1) << GROUP_BITS) | (group & ((1 << GROUP_BITS) - 1));
    }
}
