package org.harbinger.lab.traffic;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.harbinger.api.Area;
import org.harbinger.api.AskedSensor;
import org.harbinger.api.LaterTime;
import org.harbinger.api.Mode;
import org.harbinger.api.OwnBounds;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.WireNames;
import org.harbinger.field.scenario.Scenario.QuerySpec;
import org.harbinger.field.world.City;
import org.harbinger.lab.evidence.Blocks;
import org.harbinger.lab.evidence.Levels;
import org.jspecify.annotations.Nullable;

/** Draws queries from a scenario's mix. */
final class Mix {
    private static final double JITTER_METERS = 100;
    private static final int VERIFICATION_LIMIT = 5;

    private final List<QuerySpec> lines;
    private final List<Mode> modes;
    private final double[] cumulativeShares;
    private final QueryPlaces places;
    private final City city;
    /** Only the kinds that are asked about by id. */
    private final Map<String, int[]> sensorsByKind = new HashMap<>();

    Mix(List<QuerySpec> lines, QueryPlaces places, City city) {
        this.city = city;
        this.lines = lines;
        this.places = places;
        modes = lines.stream()
                .map(line -> WireNames.parse(Mode.class, "mode", line.mode()))
                .toList();
        cumulativeShares = lines.stream().mapToDouble(QuerySpec::share).toArray();
        for (int line = 1; line < cumulativeShares.length; line++) {
            cumulativeShares[line] += cumulativeShares[line - 1];
        }
    }

    /** A query, and the app that sends it if its line names one. */
    record Drawn(Query query, @Nullable String app) {}

    Drawn draw(int place, RandomGenerator random) {
        int index = QueryPlaces.drawIndex(cumulativeShares, random);
        QuerySpec line = lines.get(index);
        Area area = line.radiusMeters().isEmpty()
                ? Area.EVERYWHERE
                : Shapes.draw(
                        line,
                        places.circleNear(place, JITTER_METERS, pick(line.radiusMeters(), 0, random), random),
                        random);
        Range range = new Range(
                pick(line.min(), Double.NEGATIVE_INFINITY, random), pick(line.max(), Double.POSITIVE_INFINITY, random));
        Query plain = Query.of(line.kind(), area, range, modes.get(index));
        double confidence = line.confidence().orElse(plain.confidence());
        Query query = plain.withWaitMillis(line.waitMillis().orElse(plain.waitMillis()))
                .withLimit(line.limit().orElse(plain.limit()))
                .withThresholds(confidence, Math.min(confidence, plain.rejectBelow()))
                .withSlackMeters(line.slackMeters().orElse(plain.slackMeters()))
                .withMaxAgeSeconds(
                        line.maxAgeSeconds().isPresent() ? line.maxAgeSeconds().getAsInt() : null);
        if (query.mode() == Mode.GROUPS) {
            query = query.withGroupBy(Blocks.KEY);
        }
        if (line.hasOwnMin()) {
            query = query.withOwnBounds(OwnBounds.atLeast(Levels.KEY));
        }
        if (line.ids().isPresent()) {
            query = query.withSensors(trip(line, range, place));
        }
        if (!line.leadSeconds().isEmpty()) {
            query = query.withLater(new LaterTime(true, Math.round(1000 * pick(line.leadSeconds(), 0, random))));
        }
        return new Drawn(query, line.app().orElse(null));
    }

    /** Each place always names the same sensors. They lie all over the city, which is the most work. */
    private List<AskedSensor> trip(QuerySpec line, Range range, int place) {
        int[] all = sensorsByKind.computeIfAbsent(
                line.kind(),
                kind -> IntStream.range(0, city.initialSensors())
                        .filter(sensor -> city.kindName(sensor).equals(kind))
                        .toArray());
        return new SplittableRandom(place)
                .ints(0, all.length)
                .distinct()
                .limit(Math.min(all.length, line.ids().getAsInt()))
                .mapToObj(n -> AskedSensor.of(city.id(all[n]), range))
                .toList();
    }

    /** Asks for the nearest five verified matches, with the kind, area and range of {@code model}. */
    static Query verification(Query model) {
        return Query.of(model.kind(), model.area(), model.range(), Mode.TOP)
                .withOwnBounds(model.ownBounds())
                .withLimit(VERIFICATION_LIMIT)
                .withThresholds(1, Query.DEFAULT_REJECT_BELOW);
    }

    private static double pick(List<Double> choices, double otherwise, RandomGenerator random) {
        return choices.isEmpty() ? otherwise : choices.get(random.nextInt(choices.size()));
    }
}
