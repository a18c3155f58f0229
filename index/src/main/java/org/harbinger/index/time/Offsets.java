package org.harbinger.index.time;

import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;
import org.harbinger.index.shard.wire.ClockError;

/**
 * Measures an error of this server's time that is too small for an {@link Agreement} to correct. The middle of all servers' times
 * stands for the true one, so a minority of wrong clocks casts no doubt on the others. Times are leads, as there. Thread-safe.
 */
final class Offsets {
    /** Clocks under NTP differ by less. */
    private static final long NOISE_MILLIS = 10;

    /** Far more than clocks under NTP differ by. */
    private static final long OFF_MILLIS = 100;

    /** Five rounds of questions. */
    private static final long KEPT_MILLIS = 10_000;

    /** Two servers' times part by at most 1 ms in so many, unless one steps. */
    private static final long DRIFT_PARTS = 333;

    private record Sample(long leastLead, long mostLead, long atMillis) {
        /** A slow answer says little, so it keeps the bounds of an earlier one that it does not contradict. */
        Sample within(Sample earlier) {
            long driftMillis = Math.ceilDiv(atMillis - earlier.atMillis, DRIFT_PARTS);
            long least = Math.max(leastLead, earlier.leastLead - driftMillis);
            long most = Math.min(mostLead, earlier.mostLead + driftMillis);
            return least <= most ? new Sample(least, most, atMillis) : this;
        }

        /** The most by which that server is ahead, or behind if negative. 0 if the question's journey may explain it all. */
        long from(long lead) {
            return leastLead > lead + NOISE_MILLIS
                    ? mostLead - lead
                    : mostLead < lead - NOISE_MILLIS ? leastLead - lead : 0;
        }
    }

    private final Map<String, Sample> byServer = new HashMap<>();

    /** A server had that time between two moments on the monotonic clock. */
    synchronized void note(String server, long theirMillis, long sentMillis, long nowMillis) {
        byServer.merge(
                server,
                new Sample(theirMillis - nowMillis, theirMillis - sentMillis, nowMillis),
                (earlier, now) -> now.within(earlier));
    }

    ClockError errorOf(long lead, long nowMillis) {
        long[] all = sortedFrom(lead, nowMillis);
        return ClockError.newBuilder()
                .setAheadMs((int) Math.max(0, -all[(all.length - 1) / 2]))
                .setBehindMs((int) Math.max(0, all[all.length / 2]))
                .build();
    }

    /**
     * What a time lacks to the middle of all servers' times. Those that were not heard may lie on either side, so the middle is known
     * only within bounds. The figure stays as near to {@code lastMillis} as those allow.
     */
    long toMiddleMillis(long lead, long lastMillis, int servers, long nowMillis) {
        long[] heard = sortedFrom(lead, nowMillis);
        int upper = Math.min(Math.max(servers, heard.length) / 2, heard.length - 1);
        return Math.clamp(lastMillis, heard[heard.length - 1 - upper], heard[upper]);
    }

    /** Whether a time seems far enough from the middle that all servers should be asked. */
    boolean seemsOff(long lead, long nowMillis) {
        ClockError error = errorOf(lead, nowMillis);
        return Math.max(error.getAheadMs(), error.getBehindMs()) > OFF_MILLIS;
    }

    private synchronized long[] sortedFrom(long lead, long nowMillis) {
        byServer.values().removeIf(sample -> nowMillis - sample.atMillis > KEPT_MILLIS);
        LongStream others = byServer.values().stream()
                .filter(sample -> Agreement.isNear(sample.leastLead, lead))
                .mapToLong(sample -> sample.from(lead));
        return LongStream.concat(LongStream.of(0), others).sorted().toArray();
    }
}
