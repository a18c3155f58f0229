package org.harbinger.lab.savings;

import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import org.harbinger.api.Kind;
import org.harbinger.core.search.Scope;

/**
 * Forecasts nothing, and reads each sensor that a search lists, unless its budget has no read yet. Where searches are few, this beats any
 * poller, as Harbinger does, and for the same reason.
 */
final class OnDemand {
    private final List<Recording> recordings;
    private final RandomGenerator radio;
    private final long[] readAtMillis;
    private final double[] values;
    private long contacts;

    /** It starts with each sensor's last value, as a poller does. */
    OnDemand(Fleet fleet, RandomGenerator radio) {
        this.radio = radio;
        recordings = fleet.sensors();
        readAtMillis = new long[recordings.size()];
        values = new double[recordings.size()];
        long startMillis = fleet.splitMillis();
        Arrays.setAll(values, slot -> recordings.get(slot).lastValue(startMillis));
    }

    void read(Scope listed, long nowMillis) {
        for (int row = 0; row < listed.size(); row++) {
            int slot = listed.slots()[row];
            if (nowMillis - readAtMillis[slot] >= 1000 * Kind.FASTEST_POLL_SECONDS) {
                readAtMillis[slot] = nowMillis;
                contacts++;
                double value = recordings.get(slot).value(nowMillis);
                if (!Double.isNaN(value) && radio.nextDouble() >= Poller.LOSS) {
                    values[slot] = value;
                }
            }
        }
    }

    double value(int slot) {
        return values[slot];
    }

    long contacts() {
        return contacts;
    }
}
