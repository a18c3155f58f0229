package org.harbinger.cluster.rpc;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.harbinger.cluster.Holder;
import org.harbinger.runtime.Clock;

/** For each name that a second process asks for, how long its holder has left this server's calls unanswered. Thread-safe. */
final class Contests {
    private static final long CALL_GAP_NANOS = Duration.ofMillis(100).toNanos();

    /** Nobody has called the holder for this long, so its silence says nothing. */
    private static final long LAPSE_NANOS = Duration.ofSeconds(2).toNanos();

    /** @param callIsDue whether to call the holder now */
    record Finding(long silentNanos, boolean callIsDue) {}

    private record Contest(Holder holder, long heardNanos, long calledNanos) {}

    private final Clock clock;
    private final Map<String, Contest> byServer = new ConcurrentHashMap<>();

    Contests(Clock clock) {
        this.clock = clock;
    }

    void heard(String server) {
        byServer.remove(server);
    }

    synchronized Finding challenge(Holder holder) {
        long nowNanos = clock.monotonicNanos();
        Contest last = byServer.get(holder.server());
        boolean goesOn = last != null && last.holder.equals(holder) && nowNanos - last.calledNanos < LAPSE_NANOS;
        if (last == null || !goesOn) {
            byServer.put(holder.server(), new Contest(holder, nowNanos, nowNanos));
            return new Finding(0, true);
        }
        boolean due = nowNanos - last.calledNanos >= CALL_GAP_NANOS;
        if (due) {
            byServer.replace(holder.server(), last, new Contest(holder, last.heardNanos, nowNanos));
        }
        return new Finding(nowNanos - last.heardNanos, due);
    }
}
