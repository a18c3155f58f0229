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

    /** About 40 MB. */
    private static final int MOST_SENSORS = 200_000;

    private static final long USUAL_DELAY_MILLIS = 5_000;

    /** A device listens for this long after each uplink. */
    private static final long SHORTEST_FRAME_MILLIS = 2_000;

    /** {@code frame} is the device's count of its uplinks since it joined at {@code address}, or 0. */
    record Uplink(long heardMillis, long receivedMillis, String address, long frame) {
        private boolean continues(Uplink last) {
            return address.equals(last.address) && frame >= last.frame;
        }

        boolean isLate() {
            return receivedMillis - heardMillis > USUAL_DELAY_MILLIS;
        }
    }

    private final SequencedMap<String, Uplink> newest = new LinkedHashMap<>();
    private long late;

    /** Whether it comes too soon after another for its count to have begun again, and does not continue that one's. */
    synchronized boolean isSurelyOvertaken(String sensor, Uplink uplink) {
        Uplink last = newest.get(sensor);
        return last != null
                && !uplink.continues(last)
                && uplink.frame > (uplink.receivedMillis - last.heardMillis) / SHORTEST_FRAME_MILLIS;
    }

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
        long dateMillis = last != null && uplink.continues(last)
                ? Math.max(uplink.heardMillis, last.heardMillis + 1)
                : uplink.heardMillis;
        if (last == null || dateMillis > last.heardMillis) {
            newest.putLast(sensor, new Uplink(dateMillis, uplink.receivedMillis, uplink.address, uplink.frame));
        }
        if (newest.size() > MOST_SENSORS) {
            newest.pollFirstEntry();
        }
        return dateMillis;
    }
}
