package org.harbinger.lab.savings;

import it.unimi.dsi.fastutil.HashCommon;

/** Reads every sensor once a period, each at a phase of its own, and answers with the last value. */
public record Poller(long periodSeconds, Mistakes mistakes) {
    /** The share of reads that the radio loses, for it and for Harbinger. */
    static final double LOSS = 0.03;

    public double contactsPerHour() {
        return 3600.0 / (double) periodSeconds;
    }

    double value(int slot, Recording recording, long nowMillis) {
        long periodMillis = 1000 * periodSeconds;
        long polledMillis =
                nowMillis - Math.floorMod(nowMillis - (HashCommon.murmurHash3(slot + 1L) >>> 8), periodMillis);
        while ((double) (HashCommon.murmurHash3(polledMillis + slot) >>> 11) * 0x1p-53 < LOSS) {
            polledMillis -= periodMillis;
        }
        return recording.lastValue(polledMillis);
    }
}
