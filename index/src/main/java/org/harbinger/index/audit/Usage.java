package org.harbinger.index.audit;

import java.util.Collection;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.harbinger.index.audit.wire.UsageCount;
import org.harbinger.index.audit.wire.UsageCount.Figure;

/** Counts of usage, added up by figure and name. Immutable. */
public final class Usage {
    private final Map<Figure, SortedMap<String, UsageCount>> sums = new EnumMap<>(Figure.class);
    private final boolean complete;
    private final int servers;

    Usage(List<UsageCount> counts, boolean complete, int servers) {
        this.complete = complete;
        this.servers = servers;
        for (UsageCount count : counts) {
            sums.computeIfAbsent(count.getFigure(), _ -> new TreeMap<>()).merge(count.getName(), count, Usage::sum);
        }
    }

    private static UsageCount sum(UsageCount one, UsageCount other) {
        return one.toBuilder()
                .setTotal(one.getTotal() + other.getTotal())
                .setPerS(one.getPerS() + other.getPerS())
                .build();
    }

    /** False if a server did not answer, so that its counts are missing. */
    public boolean isComplete() {
        return complete;
    }

    /** False if the totals of the past hour may be too low, because a server is silent, or has started or left in that hour. */
    public boolean coversWholeHour() {
        return complete && ofAll(Figure.SERVER_WHOLE_HOUR).getTotal() >= servers;
    }

    /** In order of name. */
    public Collection<UsageCount> each(Figure figure) {
        return Collections.unmodifiableCollection(byName(figure).values());
    }

    /** Zero if nothing was counted. */
    public UsageCount of(Figure figure, String name) {
        return byName(figure).getOrDefault(name, UsageCount.getDefaultInstance());
    }

    public UsageCount ofAll(Figure figure) {
        return each(figure).stream().reduce(UsageCount.getDefaultInstance(), Usage::sum);
    }

    List<UsageCount> counts() {
        return sums.values().stream().flatMap(named -> named.values().stream()).toList();
    }

    private SortedMap<String, UsageCount> byName(Figure figure) {
        return sums.getOrDefault(figure, Collections.emptySortedMap());
    }
}
