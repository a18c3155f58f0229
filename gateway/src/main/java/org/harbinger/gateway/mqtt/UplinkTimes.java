package org.harbinger.gateway.mqtt;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Dates the uplinks that have a radio gateway's time beside the network server's. If the first is far earlier, that gateway's clock is slow,
 * or it has held the uplink back. The two look alike, so the later time cannot be used. But an uplink is no older than the one that its
 * device sent before it. Thread-safe.
 */
final class UplinkTimes {
    private static final Logger LOG = LoggerFactory.getLogger(UplinkTimes.class);

    /** About 30 MB. */
    private static final int MOST_SENSORS = 200_000;

    private static final long USUAL_DELAY_MILLIS = 5_000;

    /** {@code frame} is the device's count of its uplinks, or 0. */
    record Uplink(long heardMillis, long receivedMillis, long frame) {
        boolean isLate() {
            return receivedMillis - heardMillis > USUAL_DELAY_MILLIS;
        }
    }

    private final SequencedMap<String, Uplink> newest = new LinkedHashMap<>();
    private long late;

    /** The earliest time at which it can have been sent. */
    synchronized long dateMillis(String sensor, Uplink uplink) {
        if (uplink.isLate() && Long.bitCount(++late) == 1) {
            LOG.warn(
                    "{} uplinks so far have a time long before their nsTime, the last by {} s; check the radio gateways' clocks",
                    late,
                    (uplink.receivedMillis - uplink.heardMillis) / 1000);
        }
        Uplink last = newest.get(sensor);
        if (last != null && uplink.receivedMillis <= last.receivedMillis) {
            return uplink.receivedMillis == last.receivedMillis && uplink.frame == last.frame
                    ? Math.max(uplink.heardMillis, last.heardMillis)
                    : uplink.heardMillis;
        }
        long dateMillis = last != null && uplink.frame >= last.frame
                ? Math.max(uplink.heardMillis, last.heardMillis + 1)
                : uplink.heardMillis;
        if (last == null || dateMillis > last.heardMillis) {
            newest.putLast(sensor, new Uplink(dateMillis, uplink.receivedMillis, uplink.frame));
        }
        if (newest.size() > MOST_SENSORS) {
            newest.pollFirstEntry();
        }
        return dateMillis;
    }
}
