package org.harbinger.gateway.mqtt;

/**
 * The share of LoRaWAN uplinks that never arrived, by the gaps in each device's frame counter. Every uplink shows that, where a lost
 * heartbeat shows it once in a period.
 */
final class FrameLoss {
    /** So that one device which was out of reach for a week does not speak for the fleet. */
    private static final int LONGEST_GAP = 10;

    /** Both counts are halved here, so that the old fades. */
    private static final int MOST_FRAMES = 2_000;

    private double sent;
    private double lost;

    /** An uplink has come, after so many of its device's that did not. */
    void note(long missedBefore) {
        long gap = Math.min(missedBefore, LONGEST_GAP);
        double kept = sent >= MOST_FRAMES ? 0.5 : 1;
        sent = kept * sent + gap + 1;
        lost = kept * lost + gap;
    }

    double share() {
        return sent == 0 ? 0 : lost / sent;
    }
}
