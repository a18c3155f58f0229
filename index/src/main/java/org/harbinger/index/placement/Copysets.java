package org.harbinger.index.placement;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The sets of servers that hold a group together. Two failures can strand a group only if they share one, so the fewer
 * there are, the safer a large cluster is (Cidon et al., "Copysets: Reducing the Frequency of Data Loss in Cloud
 * Storage", ATC 2013). They are not stored: a copyset exists while a group is on it.
 */
final class Copysets {
    private final Map<String, Map<List<String>, Integer>> groupsByServer = new HashMap<>();

    void count(List<String> servers, int change) {
        List<String> copyset = servers.stream().sorted().toList();
        for (String server : copyset) {
            groupsByServer
                    .computeIfAbsent(server, _ -> new LinkedHashMap<>())
                    .merge(copyset, change, (old, more) -> old + more == 0 ? null : old + more);
        }
    }

    List<List<String>> of(String server) {
        return List.copyOf(groupsByServer.getOrDefault(server, Map.of()).keySet());
    }

    /** Whether {@code server} is in a copyset with all of {@code others}. */
    boolean joins(String server, List<String> others) {
        return groupsByServer.getOrDefault(server, Map.of()).keySet().stream()
                .anyMatch(copyset -> copyset.containsAll(others));
    }
}
