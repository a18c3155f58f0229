package org.harbinger.index.placement;

import java.util.HashMap;
import java.util.Map;

/**
 * How fast each server's cores have been beside the others', over about twenty minutes. Timings swing within minutes, as code is compiled
 * and as a virtual machine's neighbours come and go, and moving a server's share of the data takes longer than that. See journal/region.md.
 *
 * <p>A new leader of the metadata begins with all servers alike. For one thread at a time.
 */
final class LastingPaces {
    private static final double MEMORY_SECONDS = 1_200;

    /** A round counts for no longer than this, so that one look after a long pause decides nothing. */
    private static final double LONGEST_ROUND_SECONDS = 10;

    private final Map<String, Double> logarithms = new HashMap<>();
    private long lastNanos;

    void note(PlacementDraft layout, long nowNanos) {
        double weight = Math.clamp((nowNanos - lastNanos) / 1e9, 0, LONGEST_ROUND_SECONDS) / MEMORY_SECONDS;
        lastNanos = nowNanos;
        logarithms.keySet().removeIf(server -> layout.topology().server(server) == null);
        for (String server : layout.available()) {
            double old = logarithms.getOrDefault(server, 0.0);
            logarithms.put(
                    server, old + weight * (StrictMath.log(layout.speeds().paceOf(server)) - old));
        }
    }

    /** 1 for a usual server. */
    double of(String server) {
        return StrictMath.exp(logarithms.getOrDefault(server, 0.0));
    }
}
