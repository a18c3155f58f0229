package org.harbinger.server.http;

import io.netty.handler.codec.http.HttpMethod;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.harbinger.api.Refusal;
import org.harbinger.wire.Url;
import org.jspecify.annotations.Nullable;

/** Finds the routes of a path. Immutable. */
final class Router {
    /** The routes of one path, and what stood in its placeholder. */
    record Match(List<Route> routes, String pathValue) {
        @Nullable
        Route routeFor(HttpMethod method) {
            HttpMethod wanted = method.equals(HttpMethod.HEAD) ? HttpMethod.GET : method;
            for (Route route : routes) {
                // HAProxy checks health with OPTIONS, unless it is told otherwise.
                if (route.method().equals(wanted) || (method.equals(HttpMethod.OPTIONS) && route.isHealthCheck())) {
                    return route;
                }
            }
            return null;
        }

        String methods() {
            return routes.stream().map(route -> route.method().name()).collect(Collectors.joining(", "));
        }
    }

    private record Template(List<String> segments, List<Route> routes) {}

    private final Map<String, Match> fixed = new HashMap<>();
    private final List<Template> templates = new ArrayList<>();

    Router(List<Route> routes) {
        routes.stream()
                .collect(Collectors.groupingBy(Route::path, LinkedHashMap::new, Collectors.toList()))
                .forEach((path, ofPath) -> {
                    if (path.contains("{") || path.endsWith("*")) {
                        templates.add(new Template(new Url(path, "").segments(), ofPath));
                    } else {
                        fixed.put(path, new Match(ofPath, ""));
                    }
                });
    }

    /** A fixed path wins; then the first template that fits. Refuses a path that has no route. */
    Match match(Url url) {
        Match match = fixed.get(url.path());
        if (match != null) {
            return match;
        }
        List<String> segments = url.segments();
        for (Template template : templates) {
            String value = valueIn(template.segments(), segments);
            if (value != null) {
                return new Match(template.routes(), value);
            }
        }
        throw new Refusal(Refusal.Code.NOT_FOUND, "there is no such path; /docs.html lists them");
    }

    private static @Nullable String valueIn(List<String> template, List<String> segments) {
        String value = null;
        for (int i = 0; i < Math.min(template.size(), segments.size()); i++) {
            if (template.get(i).equals("*")) {
                // What lies under /v1 is the API, where a wrong path should not look like a missing file.
                return segments.getFirst().equals("v1") ? null : String.join("/", segments.subList(i, segments.size()));
            } else if (template.get(i).startsWith("{") && !segments.get(i).isEmpty()) {
                value = value == null ? segments.get(i) : value + "/" + segments.get(i);
            } else if (!template.get(i).equals(segments.get(i))) {
                return null;
            }
        }
        return template.size() == segments.size() ? value : null;
    }
}
