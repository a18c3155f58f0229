package org.harbinger.core.search;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.harbinger.api.Choices;

/** Carries a query's {@link Choices} between servers, as a list in which each value follows its key. */
public final class ChoicesCodec {
    private ChoicesCodec() {}

    public static List<String> encode(Choices choices) {
        if (choices.isEmpty()) {
            return List.of();
        }
        List<String> pairs = new ArrayList<>();
        choices.byKey().forEach((key, values) -> values.forEach(value -> Collections.addAll(pairs, key, value)));
        return pairs;
    }

    public static Map<String, List<String>> decode(List<String> pairs) {
        Map<String, List<String>> byKey = new TreeMap<>();
        for (int i = 0; i < pairs.size(); i += 2) {
            byKey.computeIfAbsent(pairs.get(i), _ -> new ArrayList<>()).add(pairs.get(i + 1));
        }
        return byKey;
    }
}
