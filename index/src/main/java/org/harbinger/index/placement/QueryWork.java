package org.harbinger.index.placement;

import java.util.Collection;
import java.util.List;
import java.util.function.ToDoubleFunction;

/**
 * What a shard's queries cost beside the average group's: the mean of its shares of their number, their CPU time and their
 * bytes. The number stands for what every query costs outside the shard, and damps the noise in the timings.
 */
final class QueryWork {
    /** Below this a shard's queries are noise, and should move nothing. */
    static final double NOTICEABLE_QUERIES_PER_SECOND = 20;

    private static final List<ToDoubleFunction<GroupLoad>> MEASURES =
            List.of(GroupLoad::queriesPerSecond, GroupLoad::cores, GroupLoad::bytesPerSecond);

    private final double[] averages;
    private final double queriesPerSecond;

    QueryWork(Collection<GroupLoad> loads) {
        this.queriesPerSecond =
                loads.stream().mapToDouble(GroupLoad::queriesPerSecond).sum();
        double averageRate = queriesPerSecond / Math.max(1, loads.size());
        this.averages = MEASURES.stream()
                .mapToDouble(measure -> averageRate * perQuery(loads, measure))
                .toArray();
    }

    /** Only groups that have been measured count. Otherwise the first few to be timed would seem to use all the CPU. */
    private static double perQuery(Collection<GroupLoad> loads, ToDoubleFunction<GroupLoad> measure) {
        List<GroupLoad> measured =
                loads.stream().filter(load -> measure.applyAsDouble(load) > 0).toList();
        double queries =
                measured.stream().mapToDouble(GroupLoad::queriesPerSecond).sum();
        return queries == 0 ? 0 : measured.stream().mapToDouble(measure).sum() / queries;
    }

    /** Of all groups together. */
    double queriesPerSecond() {
        return queriesPerSecond;
    }

    double of(GroupLoad load) {
        double shares = 0;
        int measured = 0;
        for (int i = 0; i < averages.length; i++) {
            if (MEASURES.get(i).applyAsDouble(load) > 0
                    && averages[i] > 0) { // A group on new servers has not been timed yet.
                shares += MEASURES.get(i).applyAsDouble(load) / averages[i];
                measured++;
            }
        }
        return shares / Math.max(1, measured) * Math.min(1, averages[0] / NOTICEABLE_QUERIES_PER_SECOND);
    }
}
