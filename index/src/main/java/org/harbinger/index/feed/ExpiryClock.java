package org.harbinger.index.feed;

import org.harbinger.index.feed.wire.Limits;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.time.ServerClock;

/**
 * Decides how far a server's time may be trusted for deleting readings. Elsewhere the latest guess at the time is the safe one, but here it
 * is the earliest, since nothing brings a deleted reading back. Thread-safe.
 */
final class ExpiryClock {
    /** A lone server's clock may be wrong from its boot, until NTP or the operator puts it right. */
    private static final long LONE_WAIT_MILLIS = 3_600_000;

    /** A step that is no larger is followed at once. */
    private static final long SMALL_STEP_MILLIS = 60_000;

    /** Longer than any clock can be wrong by. */
    private static final long FOR_EVER_MILLIS = 1L << 60;

    private final ServerClock clock;
    private final long startedMillis;

    /** The time's lead over the monotonic clock before it leapt ahead, and when it last had that lead. */
    private long trustedLeadMillis = Long.MAX_VALUE;

    private long trustedAtMillis;

    ExpiryClock(ServerClock clock) {
        this.clock = clock;
        this.startedMillis = clock.monotonicNanos() / 1_000_000;
    }

    /** The stated limits of a shard, with its readings kept longer by as much as the time may be ahead. */
    synchronized Limits limits(Topology metadata, int sensors) {
        long nowMillis = clock.wallMillis();
        Limits stated = Retention.stated(metadata.settings(), sensors, nowMillis);
        long doubtMillis = mayBeAheadMillis(nowMillis, metadata.servers().size() == 1, stated.getKeepMs());
        return stated.toBuilder().setKeepMs(stated.getKeepMs() + doubtMillis).build();
    }

    /** A leap counts once it has stood for as long as readings are kept. By then the readings from before it are due anyway. */
    private long mayBeAheadMillis(long nowMillis, boolean isAlone, long keepMillis) {
        if (!clock.givesAges() || !(isAlone || clock.isConfirmed())) {
            return FOR_EVER_MILLIS;
        }
        long monotonicMillis = clock.monotonicNanos() / 1_000_000;
        long leadMillis = nowMillis - monotonicMillis;
        if (leadMillis - SMALL_STEP_MILLIS <= trustedLeadMillis || monotonicMillis - trustedAtMillis >= keepMillis) {
            trustedLeadMillis = leadMillis;
            trustedAtMillis = monotonicMillis;
        }
        return isAlone && monotonicMillis - startedMillis < LONE_WAIT_MILLIS
                ? FOR_EVER_MILLIS
                : leadMillis - trustedLeadMillis;
    }
}
