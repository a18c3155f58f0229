package org.harbinger.gateway.mqtt;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The share of LoRaWAN uplinks that never arrived, by the gaps in each device's frame counter. Every uplink shows that, where a lost
 * heartbeat shows it once in a period. Thread-safe.
 */
final class FrameLoss {
    /** About 30 MB. */
    private static final int MOST_DEVICES = 200_000;

    /** So that one device which was out of reach for a week does not speak for the fleet. */
    private static final int LONGEST_GAP = 10;

    /** Both counts are halved here, so that the old fades. */
    private static final int MOST_FRAMES = 2_000;

    /** {@code count} is of the device's uplinks since it joined at {@code address}. */
    record Frame(String address, long count) {}

    private final SequencedMap<String, Frame> newest = new LinkedHashMap<>();
    private double sent;
    private double lost;

    /** Call it for every uplink, whether or not it has a measurement. */
    synchronized void note(String device, Frame frame) {
        Frame last = newest.putLast(device, frame);
        if (newest.size() > MOST_DEVICES) {
            newest.pollFirstEntry();
        }
        if (last == null || !last.address.equals(frame.address) || frame.count <= last.count) {
            return; // A repeat, or a count that has begun again.
        }
        long gap = Math.min(frame.count - last.count - 1, LONGEST_GAP);
        double kept = sent >= MOST_FRAMES ? 0.5 : 1;
        sent = kept * sent + gap + 1;
        lost = kept * lost + gap;
    }

    synchronized double share() {
        return sent == 0 ? 0 : lost / sent;
    }
}
