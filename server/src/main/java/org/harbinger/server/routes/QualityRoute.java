package org.harbinger.server.routes;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Map;
import org.harbinger.api.Quality;
import org.harbinger.index.IndexNode;
import org.harbinger.server.http.Route;
import org.jspecify.annotations.Nullable;

/** How right each kind's answers are, by the planners' own estimate. */
public final class QualityRoute {
    record OfKind(
            String kind,
            long sensors,
            Window day,
            Window recent,
            Quality.@Nullable Ages ageSeconds,
            @Nullable Double contactsPerSensorHour,
            boolean meetsAim,
            @Nullable String warning) {
        static OfKind of(Quality quality) {
            return new OfKind(
                    quality.kind(),
                    quality.sensors(),
                    Window.of(quality.day()),
                    Window.of(quality.recent()),
                    quality.ages(),
                    quality.contactsPerSensorHour(),
                    quality.warning() == null,
                    quality.warning());
        }
    }

    record Window(
            long seconds,
            long queries,
            @Nullable Double missed,
            @JsonProperty("false") @Nullable Double wrong,
            @Nullable Double pollerMissed,
            @Nullable Double pollerFalse,
            @Nullable Double unchecked,
            @Nullable Double calibrationError,
            @Nullable Double surprise) {
        static Window of(Quality.Window window) {
            return new Window(
                    window.seconds(),
                    window.queries(),
                    window.missed(),
                    window.wrong(),
                    window.pollerMissed(),
                    window.pollerWrong(),
                    window.unchecked(),
                    window.calibrationError(),
                    window.surprise());
        }
    }

    /** What apps may know of the last few minutes. */
    record Brief(
            String kind,
            @Nullable Double missed,
            @JsonProperty("false") @Nullable Double wrong,
            @Nullable Double pollerMissed,
            @Nullable Double pollerFalse,
            @Nullable Double unchecked,
            boolean meetsAim) {
        static Brief of(Quality quality) {
            Quality.Window recent = quality.recent();
            return new Brief(
                    quality.kind(),
                    recent.missed(),
                    recent.wrong(),
                    recent.pollerMissed(),
                    recent.pollerWrong(),
                    recent.unchecked(),
                    quality.warning() == null);
        }
    }

    private QualityRoute() {}

    public static Route of(IndexNode node) {
        return Route.of(
                "GET /v1/quality",
                Route.Access.OPERATOR,
                _ -> Map.of(
                        "kinds",
                        node.quality().everywhere().join().stream()
                                .map(OfKind::of)
                                .toList()));
    }

    /** A line for each kind that misses its aim. */
    static List<String> warnings(List<Quality> kinds) {
        return kinds.stream()
                .filter(quality -> quality.warning() != null)
                .map(quality -> quality.kind() + ": " + quality.warning())
                .toList();
    }
}
