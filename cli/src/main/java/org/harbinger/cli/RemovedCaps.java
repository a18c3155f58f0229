package org.harbinger.cli;

import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Gatherers;
import org.harbinger.client.Operator;
import org.harbinger.transfer.Pipeline;
import org.harbinger.wire.Json;
import org.harbinger.wire.Url;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.util.RawValue;

/** Takes the read caps of removed sensors through a backup, since their devices may be registered again. From cluster version 11. */
final class RemovedCaps {
    private static final int AT_ONCE = 2_000;

    private RemovedCaps() {}

    /** By id. */
    static Map<String, Integer> of(Operator operator) {
        Map<String, Integer> caps = new TreeMap<>();
        try (Pipeline steps = new Pipeline()) {
            String cursor = "";
            do {
                String target = "/v1/restores/removed-caps" + (cursor.isEmpty() ? "" : "?cursor=" + Url.encode(cursor));
                JsonNode page =
                        steps.run(() -> operator.call("GET", target, null).join());
                page.path("caps").forEachEntry((id, cap) -> caps.put(id, cap.asInt()));
                cursor = page.path("next_cursor").asString("");
            } while (!cursor.isEmpty());
        }
        return caps;
    }

    static void restore(Operator operator, Map<String, Integer> caps, Pipeline steps) {
        caps.entrySet().stream()
                .map(cap -> Map.of("id", cap.getKey(), "read_cap", cap.getValue()))
                .gather(Gatherers.windowFixed(AT_ONCE))
                .map(some -> new RawValue(new String(Json.lines(some), StandardCharsets.UTF_8)))
                .forEach(lines -> steps.run(() -> operator.call("POST", "/v1/restores/current/removed-caps", lines)
                        .join()));
    }
}
