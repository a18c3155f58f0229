package org.harbinger.core.ledger;

/**
 * One shard's view of a gateway's capacity, which it shares with shards that it never talks to.
 *
 * <p>Each of them keeps the same imaginary bucket, filled at 65% of the capacity, and takes from it both its own
 * probes and everyone else's, which it learns from the count in the gateway's reports. The bucket may go into debt,
 * so probes that crossed in flight are paid for a moment later. Whoever has more to read takes more, and a fifth of
 * the capacity stays spare over any five seconds. Not thread-safe.
 */
public final class GatewayMeter {
    private static final double SHARE = 0.65;
    private static final double DEPTH_SECONDS = 0.25;
    /** With the depth, it adds a sixth to five seconds of the share. */
    private static final double LOAN_SECONDS = 0.5;

    private static final double MOST_DEBT_SECONDS = 3;
    private static final double LOAD_MEMORY_SECONDS = 5;
    /** With older news than this, everyone's bucket may look full at once, so each takes little before it hears more. */
    private static final long STALE_MILLIS = 1_000;

    private static final int MOST_BLIND_PROBES = 3;

    private double perSecond;
    private double tokens;
    private double spilled;
    /** Others were emptying the bucket too, so here also each takes little at a time. */
    private boolean crowded;

    private double recentProbes;
    private long updatedMillis;
    private long reportedMillis;
    private long reportedOffered = -1;
    private long ownUnreported;

    public GatewayMeter(double capacityPerSecond, long nowMillis) {
        setCapacity(capacityPerSecond);
        tokens = 1;
        updatedMillis = nowMillis;
    }

    public void setCapacity(double capacityPerSecond) {
        perSecond = SHARE * capacityPerSecond;
    }

    public boolean hasRoom(long nowMillis) {
        refill(nowMillis);
        boolean blind = reportedOffered >= 0 && nowMillis - reportedMillis > STALE_MILLIS;
        return tokens >= 1 && !((blind || crowded) && ownUnreported >= MOST_BLIND_PROBES);
    }

    /** For a read that an app needs at once, which may borrow a little from those that can wait. */
    public boolean hasRoomToVerify(long nowMillis) {
        refill(nowMillis);
        boolean blind = reportedOffered >= 0 && nowMillis - reportedMillis > STALE_MILLIS;
        return hasRoom(nowMillis) || (!blind && tokens >= 1 - perSecond * LOAN_SECONDS);
    }

    /** Counts one probe of our own. */
    public void take(long nowMillis) {
        refill(nowMillis);
        tokens--;
        recentProbes++;
        ownUnreported++;
    }

    /** Takes in the gateway's count of probes from all servers. Reports must come in order, from one boot. */
    public void report(long offered, long nowMillis) {
        refill(nowMillis);
        if (reportedOffered >= 0) {
            long fresh = Math.max(0, offered - reportedOffered);
            long own = Math.min(fresh, ownUnreported);
            // After a long silence, probes still unreported were lost on the way.
            ownUnreported = nowMillis - reportedMillis > STALE_MILLIS ? 0 : ownUnreported - own;
            // What spilled over our full bucket pays for the others' probes, but the last few may be brand new.
            double seconds = Math.max(1, nowMillis - reportedMillis) / 1000.0;
            double others = (double) (fresh - own);
            double owed = Math.max(others - spilled, Math.clamp(tokens, 0, others));
            tokens = Math.max(tokens - owed, -perSecond * MOST_DEBT_SECONDS);
            crowded = others >= MOST_BLIND_PROBES && tokens < MOST_BLIND_PROBES;
            recentProbes += others * Math.min(1, LOAD_MEMORY_SECONDS / seconds);
        }
        reportedOffered = offered;
        reportedMillis = nowMillis;
        spilled = 0;
    }

    /** Starts counting afresh, because the gateway has restarted. */
    public void forgetCount() {
        ownUnreported = 0;
        reportedOffered = -1;
    }

    /** Everyone's recent probes as a share of what may be used: 0 when idle, 1 when full. */
    public double load(long nowMillis) {
        refill(nowMillis);
        return Math.min(1, recentProbes / (perSecond * LOAD_MEMORY_SECONDS));
    }

    /** What {@link #load} would be after some time in which nobody sent a probe. */
    public static double loadAfterLull(double load, double seconds) {
        return seconds == 0 ? load : load * StrictMath.exp(-seconds / LOAD_MEMORY_SECONDS);
    }

    private void refill(long nowMillis) {
        if (nowMillis > updatedMillis) {
            double seconds = (double) (nowMillis - updatedMillis) / 1000;
            double filled = tokens + perSecond * seconds;
            tokens = Math.min(Math.max(1, perSecond * DEPTH_SECONDS), filled);
            spilled += filled - tokens;
            recentProbes *= StrictMath.exp(-seconds / LOAD_MEMORY_SECONDS);
            updatedMillis = nowMillis;
        }
    }
}
