package org.harbinger.index.probe;

/**
 * How long one boot's reports take to be read here, beyond the quickest of them. A report waits in a socket while this server
 * is paused, suspended or cut off, and only the gateway's clock in it shows that. This server's times are civil, since its
 * monotonic clock misses a suspend.
 */
final class Transit {
    /** Two clocks that are each true to 0.1%, and civil time's slewing. */
    static final double DRIFT = 0.003;

    private static final long LONGEST_MILLIS = 86_400_000;

    /** This server's time less the gateway's. */
    private double leadMillis = Double.POSITIVE_INFINITY;

    private long notedMillis;

    /** A report that was made at {@code clockMillis} on the gateway's clock has been read. */
    void note(long clockMillis, long arrivedMillis) {
        double drifted = leadMillis + DRIFT * (double) Math.max(0, arrivedMillis - notedMillis);
        leadMillis = Math.min(drifted, (double) arrivedMillis - (double) clockMillis);
        notedMillis = arrivedMillis;
    }

    /** That report answers a request of {@code askedMillis}, so it is no older, even if the gateway's clock once stood still. */
    void answers(long clockMillis, long askedMillis) {
        leadMillis = Math.max(leadMillis, (double) askedMillis - (double) clockMillis);
    }

    long delayMillis(long clockMillis, long arrivedMillis) {
        return Math.clamp((long) ((double) arrivedMillis - (double) clockMillis - leadMillis), 0, LONGEST_MILLIS);
    }
}
