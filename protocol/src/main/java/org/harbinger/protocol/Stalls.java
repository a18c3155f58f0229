package org.harbinger.protocol;

/** Notices when a gateway has stood still. Reports wait for it meanwhile, and nothing in them says for how long. For one thread. */
public final class Stalls {
    /** Call {@link #awake} at least this often. */
    public static final long PERIOD_MILLIS = 2_000;

    private static final long LEAST_STALL_MILLIS = 3_000;
    /** What waited has been read by then, even from the slowest radio, if that was suspended too. */
    private static final long CATCH_UP_MILLIS = 12_000;

    private long awakeMillis;
    private long stalledMillis;
    private long caughtUpMillis;

    public Stalls(long nowMillis) {
        awakeMillis = nowMillis;
    }

    public void awake(long nowMillis) {
        if (nowMillis - awakeMillis > LEAST_STALL_MILLIS) {
            stalledMillis = awakeMillis < caughtUpMillis ? stalledMillis : awakeMillis;
            caughtUpMillis = nowMillis + CATCH_UP_MILLIS;
        }
        awakeMillis = nowMillis;
    }

    /** The longest that a report which is heard now may have waited. */
    public long longestWaitMillis(long nowMillis) {
        awake(nowMillis);
        return nowMillis < caughtUpMillis ? nowMillis - stalledMillis : 0;
    }
}
