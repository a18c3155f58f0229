package org.harbinger.core.search;

import org.harbinger.api.Range;
import org.harbinger.core.table.SensorTable;

/** Forecasts in which a sensor that is out of service matches nothing, whatever its value. */
public record ServiceOdds(SensorTable table, ShardSearch.Odds values) implements ShardSearch.Odds {
    @Override
    public void probabilities(int[] slots, int from, int to, Range range, long nowMillis, float[] out) {
        values.probabilities(slots, from, to, range, nowMillis, out);
        if (table.mayHave(SensorTable.OUT_OF_SERVICE)) {
            for (int i = from; i < to; i++) {
                out[i] = table.has(slots[i], SensorTable.OUT_OF_SERVICE) ? 0 : out[i];
            }
        }
    }

    @Override
    public long lastReadMillis(int slot) {
        return values.lastReadMillis(slot);
    }

    @Override
    public void lastReads(int[] slots, int from, int to, long[] readMillis, boolean[] stuck) {
        values.lastReads(slots, from, to, readMillis, stuck);
    }

    @Override
    public boolean isStuck(int slot) {
        return values.isStuck(slot);
    }
}
