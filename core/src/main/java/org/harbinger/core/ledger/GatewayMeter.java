package org.harbinger.core.ledger;

/**
 * One shard's view of a gateway's capacity, which it shares with shards that it never talks to.
 *
 * <p>Each of them keeps the same imaginary bucket, filled at 70% of the capacity, and takes from it both its own
 * probes and everyone else's, which it learns from the count in the gateway's reports. The bucket may go into debt,
 * so probes that crossed in flight are paid for a moment later. Whoever has more to read takes more, and a fifth of
 * the capacity stays spare over any five seconds. Not thread-safe.
 */
public final class GatewayMeter {
    private static final double SHARE = 0.7;
    private static final double DEPTH_SECONDS = 0.25;
    private static final double MOST_DEBT_SECONDS = 3;
    private static final double LOAD_MEMORY_SECONDS = 5;

    private double perSecond;
    private double tokens;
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
        return tokens >= 1;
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
            ownUnreported -= own;
            // The others' probes were spread over the time since the last report, and only the latest still count.
            double seconds = Math.max(1, nowMillis - reportedMillis) / 1000.0;
            double others = (double) (fresh - own);
            double beyondRefill = others - perSecond * Math.max(0, seconds - DEPTH_SECONDS);
            tokens = Math.max(tokens - Math.max(0, beyondRefill), -perSecond * MOST_DEBT_SECONDS);
            recentProbes += others * Math.min(1, LOAD_MEMORY_SECONDS / seconds);
        }
        reportedOffered = offered;
        reportedMillis = nowMillis;
    }

    /** Starts counting afresh: the gateway restarted, or none of our probes is in flight. */
    public void forgetCount(boolean restarted) {
        ownUnreported = 0;
        if (restarted) {
            reportedOffered = -1;
        }
    }

    /** Everyone's recent probes as a share of what may be used: 0 when idle, 1 when full. */
    public double load(long nowMillis) {
        refill(nowMillis);
        return Math.min(1, recentProbes / (perSecond * LOAD_MEMORY_SECONDS));
    }

    private void refill(long nowMillis) {
        if (nowMillis > updatedMillis) {
            double seconds = (double) (nowMillis - updatedMillis) / 1000;
            tokens = Math.min(Math.max(1, perSecond * DEPTH_SECONDS), tokens + perSecond * seconds);
            recentProbes *= StrictMath.exp(-seconds / LOAD_MEMORY_SECONDS);
            updatedMillis = nowMillis;
        }
    }
}
