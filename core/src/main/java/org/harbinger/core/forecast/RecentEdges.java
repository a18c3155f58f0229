package org.harbinger.core.forecast;

import java.util.Arrays;

/** The last few edges that a shard was asked about, exactly as they were asked. Any thread; a race may lose one until it is asked again. */
final class RecentEdges {
    private static final int MOST = 8;

    private volatile double[] edges = {};

    void note(Edges asked) {
        note(asked.first());
        note(asked.last());
    }

    private void note(double edge) {
        double[] known = edges;
        for (double other : known) {
            if (other == edge) {
                return;
            }
        }
        double[] next = Arrays.copyOfRange(known, known.length < MOST ? 0 : 1, known.length + 1);
        next[next.length - 1] = edge;
        edges = next;
    }

    /** The caller must not change it. */
    double[] all() {
        return edges;
    }
}
