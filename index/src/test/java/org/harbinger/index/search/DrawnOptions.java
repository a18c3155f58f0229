package org.harbinger.index.search;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.BiFunction;
import org.harbinger.api.Area;
import org.harbinger.api.AskedSensor;
import org.harbinger.api.Field;
import org.harbinger.api.LaterTime;
import org.harbinger.api.Mode;
import org.harbinger.api.OwnBounds;
import org.harbinger.api.Projection;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Refusal;

/** Draws the options of a {@link Query} for {@link BruteForceTest}, which checks that every one is named here. */
final class DrawnOptions {
    /** The test draws these itself, or turns the pages. */
    static final Set<String> DRAWN_ELSEWHERE = Set.of(
            "kind",
            "area",
            "range",
            "mode",
            "waitMillis",
            "confidence",
            "rejectBelow",
            "limit",
            "cursor",
            "maxAgeSeconds",
            "where");

    /** Each refuses a query that it does not go with. */
    static final Map<String, BiFunction<Query, Random, Query>> BY_NAME = Map.of(
            "projection",
            (query, random) -> query.withProjection(new Projection(random.nextInt(1 << Field.values().length), true)),
            "slackMeters",
            (query, random) -> query.mode() == Mode.ANY ? query.withSlackMeters(random.nextDouble(2_000)) : query,
            "later",
            (query, random) -> query.withLater(LaterTime.in(Duration.ofSeconds(random.nextInt(900)))),
            "whereIn",
            (query, random) -> query.withWhereIn(Map.of("eleventh", List.of("4", "" + random.nextInt(11)))),
            "makesDemand",
            (query, _) -> query.withoutDemand(),
            "groupBy",
            (query, random) -> query.withGroupBy(random.nextBoolean() ? "level" : "eleventh"),
            "atLeast",
            (query, random) -> query.withAtLeast(1 + random.nextInt(random.nextBoolean() ? 3 : 60)),
            "ownBounds",
            (query, _) -> query.withOwnBounds(OwnBounds.atMost("level")),
            "sensors",
            (query, random) -> query.mode() != Mode.RELIABLE
                    ? query
                    : query.withArea(Area.EVERYWHERE)
                            .withLimit(Query.MAX_LIMIT)
                            .withSensors(random.ints(30, 0, BruteForceTest.SENSORS)
                                    .distinct()
                                    .mapToObj(n -> AskedSensor.of("d" + n, Range.UNBOUNDED))
                                    .toList()));

    private DrawnOptions() {}

    /** The query in any mode, with about half of the options that go with that. */
    static Query addTo(Query plain, Random random) {
        Mode mode = Mode.values()[random.nextInt(Mode.values().length)];
        Query query = plain.withThresholds(Math.min(plain.confidence(), 0.99), Math.min(plain.rejectBelow(), 0.99))
                .withMode(mode);
        query = mode == Mode.GROUPS ? query.withGroupBy("pair") : query;
        for (String name : BY_NAME.keySet().stream().sorted().toList()) {
            try {
                query = random.nextBoolean() ? BY_NAME.get(name).apply(query, random) : query;
            } catch (Refusal _) {
                // It does not go with the others.
            }
        }
        return query;
    }
}
