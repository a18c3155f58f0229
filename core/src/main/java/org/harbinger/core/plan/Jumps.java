package org.harbinger.core.plan;

import java.util.BitSet;
import org.harbinger.api.Range;
import org.harbinger.core.search.ShardSearch;
import org.harbinger.core.table.SensorTable;

/**
 * Follows the sensors that have crossed an asked edge against a confident forecast. The leader's writer thread only.
 *
 * <p>Most such jumps are spikes, so the forecast soon expects the sensor to be back. If the jump lasts, answers would then be
 * wrong about it again, though its last reading was right. So the sensor is read before its forecast turns, however little it is
 * asked about, until a reading shows that it has crossed again.
 */
final class Jumps {
    /** A crossing that was given less chance than this is a jump. */
    private static final float UNFORESEEN_BELOW = 0.05f;

    /** Leaves time for a read, and a retry, before the chance that the last reading still holds falls to a half. */
    private static final float DOUBTED_BELOW = 0.7f;

    private final SensorTable table;
    private final ShardSearch search;
    private final Demand demand;
    private final BitSet followed = new BitSet();

    Jumps(SensorTable table, ShardSearch search, Demand demand) {
        this.table = table;
        this.search = search;
        this.demand = demand;
    }

    /** Call it before the table or the forecaster learns a reading. */
    void noteReading(int slot, double value, long nowMillis) {
        boolean crossed = false;
        boolean unforeseen = false;
        for (int entry = 0; entry < Demand.RANGES && table.seq(slot) != 0; entry++) {
            Range range = demand.range(slot, entry);
            if (demand.share(slot, entry) > 0 && range.contains(value) != range.contains(table.value(slot))) {
                crossed = true;
                unforeseen |= chanceOfSide(slot, range, value, nowMillis) < UNFORESEEN_BELOW;
            }
        }
        if (crossed) {
            followed.set(slot, unforeseen);
        }
    }

    /** Whether a sensor has jumped, and its forecast is about to say that it is back. */
    boolean isDoubted(int slot, long nowMillis) {
        for (int entry = 0; entry < Demand.RANGES && followed.get(slot); entry++) {
            if (demand.share(slot, entry) > 0
                    && chanceOfSide(slot, demand.range(slot, entry), table.value(slot), nowMillis) < DOUBTED_BELOW) {
                return true;
            }
        }
        return false;
    }

    /** The stated chance that a sensor is in a range if a value is, and outside it if the value is not. */
    private float chanceOfSide(int slot, Range range, double value, long nowMillis) {
        float inside = search.probability(slot, range, nowMillis);
        return range.contains(value) ? inside : 1 - inside;
    }
}
