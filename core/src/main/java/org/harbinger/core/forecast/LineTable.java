package org.harbinger.core.forecast;

import org.harbinger.core.search.ForecastTime;

/** Keeps {@link ChanceLine}s for each slot of a shard. Any thread may look one up with no lock. All else needs the slot's lock. */
sealed interface LineTable permits EdgeColumns, SketchTable {
    /** Sets each {@code out[i]} to the chance that {@code slots[i]} is between some edges, or to NaN if its lines cannot say. */
    void lookUp(int[] slots, int from, int to, Edges edges, ForecastTime time, float[] out);

    /** Gives the chance for which a look-up has failed. It makes the sensor's lines for those edges, if they are worth keeping. */
    float resolve(FullForecast sensor, Edges edges, ForecastTime time);

    void forget(int slot);

    /** Whether a slot has been asked about an edge, or about so many that it is ready for any, since it was last forgotten. */
    boolean wasAsked(int slot, double edge);

    long heapBytes();
}
