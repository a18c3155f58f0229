package org.harbinger.index.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.harbinger.index.TestCluster.KIND;
import static org.harbinger.index.TestCluster.everything;
import static org.harbinger.index.TestCluster.ids;

import com.google.protobuf.ByteString;
import java.lang.reflect.RecordComponent;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.harbinger.api.Answer;
import org.harbinger.api.Area;
import org.harbinger.api.Attributes;
import org.harbinger.api.Counts;
import org.harbinger.api.DrawnArea;
import org.harbinger.api.Field;
import org.harbinger.api.Kind;
import org.harbinger.api.Label;
import org.harbinger.api.Mode;
import org.harbinger.api.Projection;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Reason;
import org.harbinger.api.Rows;
import org.harbinger.api.Sensor;
import org.harbinger.api.SensorGroup;
import org.harbinger.core.forecast.model.Fitter;
import org.harbinger.core.forecast.model.History;
import org.harbinger.index.TestCluster;
import org.harbinger.index.directory.Registry.ModelUpload;
import org.harbinger.protocol.Radio;

/**
 * Every mode, with every parameter drawn from a seed, against a plain scan of what is known of each sensor. That is read
 * before and after each query, and the query is judged only if nothing that it depends on has changed between.
 */
class BruteForceTest {
    static final int SENSORS = 240;
    private static final int QUERIES = 150;

    /** {@code trusted} is whether its forecast may be gone by, and {@code spent} whether a budget forbids a read. */
    private record Known(
            Sensor sensor, float probability, boolean fresh, boolean verified, boolean trusted, boolean spent) {}

    /** For {@code top}, only the sensors that it lists, and in order. */
    private record Expected(List<String> ids, List<Label> labels) {}

    private TestCluster cluster;
    private Random random;
    private List<Sensor> sensors;
    /** It has a replica of every shard. Another's forecasts may have been made a moment apart, and differ a little. */
    private String server;

    /** While it is, no answer is complete. */
    private boolean isRestoring;

    private Fitter fitter;

    @Property(seed = "27", tries = 4, shrinking = ShrinkingMode.OFF)
    void topCountsAndListingsAgreeWithAPlainScan(@ForAll long seed) {
        judgeAll(seed, this::query);
    }

    @Property(seed = "28", tries = 4, shrinking = ShrinkingMode.OFF)
    void soDoThoseThatWaitForVerifiedMatchesOrTakeOnlyTheNewestReadings(@ForAll long seed) {
        judgeAll(seed, () -> readFor(strictQuery()));
    }

    @Property(seed = "29", tries = 2, shrinking = ShrinkingMode.OFF)
    void soDoThoseWithAThresholdJustUnderASensorsProbability(@ForAll long seed) {
        judgeAll(seed, this::borderlineQuery);
    }

    /** In each of these, a shard has more late matches than the limit, and after them one that belongs in the answer. */
    @Example
    void soDoThoseWhoseLateMatchesGiveWayAcrossShards() {
        for (long seed : List.of(1018L, 1069L, 1137L, 2129L)) {
            judgeAll(seed, () -> readFor(strictQuery()));
        }
    }

    @Property(seed = "30", tries = 4, shrinking = ShrinkingMode.OFF)
    void soDoesTopBesidePushesSplitsSlowRepliesAndSpentAllowances(@ForAll long seed) {
        judgeAll(seed, this::troubledTop);
    }

    @Example
    void soDoesTopWhenTheLeaderOfSpentSensorsCannotBeReached() {
        judgeAll(50_313, this::troubledTop);
    }

    @Example
    void everyOptionOfAQueryIsDrawn() {
        assertThat(Stream.concat(DrawnOptions.DRAWN_ELSEWHERE.stream(), DrawnOptions.BY_NAME.keySet().stream()))
                .containsExactlyInAnyOrderElementsOf(Arrays.stream(Query.class.getRecordComponents())
                        .map(RecordComponent::getName)
                        .toList());
    }

    @Property(seed = "31", tries = 4, shrinking = ShrinkingMode.OFF)
    void soDoesEveryModeWithEveryOptionBesideBrokenSensorsEditsAndRestores(@ForAll long seed) {
        judgeAll(seed, this::anyForm);
    }

    private Query anyForm() {
        Sensor one = sensors.get(random.nextInt(SENSORS));
        switch (random.nextInt(12)) {
            case 0, 1 -> cluster.await(cluster.registry().putModel(new ModelUpload(one.id(), stuckModel())));
            case 2 -> {
                cluster.reply = Radio.Reply.NONE;
                IntStream.range(0, 3).forEach(_ -> cluster.demand(one));
            }
            case 3 -> {
                Map<String, String> attributes = new HashMap<>(one.attributes());
                attributes.put("level", oneOf("2,0", "" + random.nextInt(14)));
                sensors.set(sensors.indexOf(one), one.withAttributes(attributes));
                cluster.await(cluster.registry().put(one.withAttributes(attributes)));
            }
            case 4 -> {
                isRestoring = random.nextInt(3) == 0;
                cluster.await(cluster.admin().markRestore(isRestoring));
                cluster.runSeconds(2);
            }
            default -> {}
        }
        Query plain = query().withWaitMillis(0);
        return DrawnOptions.addTo(plain, random);
    }

    /** Of a dock that has had four bikes for days, up to now. */
    private ByteString stuckModel() {
        long nowMillis = cluster.sim.nowMillis();
        History history = History.ofSamples(
                LongStream.range(0, 5000)
                        .map(i -> nowMillis - (5000 - i) * 121_000 + 120_000)
                        .toArray(),
                IntStream.range(0, 5000)
                        .mapToDouble(i -> i < 2000 ? i / 3 % 11 : 4)
                        .toArray());
        if (fitter == null) {
            fitter = Fitter.train(Kind.BIKE_DOCK, List.of(history), Fitter.Effort.QUICK, 1);
        }
        return ByteString.copyFrom(fitter.fitSensor(history));
    }

    /** A split is left running, so the query may meet it, and may go by metadata from before it. */
    private Query troubledTop() {
        cluster.await(cluster.registry()
                .push(
                        random.ints(20, 0, SENSORS)
                                .distinct()
                                .mapToObj(n -> PushedReading.of("d" + n, random.nextInt(30), cluster.sim.nowMillis()))
                                .toList(),
                        ""));
        cluster.replyDelay = Duration.ofMillis(100);
        Query drawn = query();
        if (random.nextInt(20) == 0) {
            readFor(everything().withThresholds(1, 0).withWaitMillis(1_000));
        }
        random.ints(random.nextInt(12), 0, SENSORS)
                .mapToObj(n -> cluster.startSearch("s0", TestCluster.verifying(sensors.get(n))))
                .toList()
                .forEach(cluster::await);
        cluster.replyDelay = Duration.ofMillis(oneOf(100, 3_000));
        Query top = readFor(Query.of(KIND, drawn.area(), drawn.range(), Mode.TOP)
                .withThresholds(1, 0.1)
                .withWaitMillis(1 + random.nextInt(600))
                .withLimit(1 + random.nextInt(12)));
        if (random.nextInt(10) == 0) {
            var _ = cluster.admin().splitBusiest(1);
            cluster.sim.runFor(Duration.ofMillis(random.nextInt(1_000)));
        }
        return top;
    }

    private void judgeAll(long seed, Supplier<Query> queries) {
        cluster = new TestCluster(seed, 3);
        random = new Random(seed);
        isRestoring = false;
        sensors = new ArrayList<>(
                IntStream.range(0, SENSORS).mapToObj(this::sensor).toList());
        cluster.await(cluster.registry().putAll(sensors));
        cluster.settle();
        int judged = 0;
        for (int n = 0; n < QUERIES; n++) {
            cluster.reply = Radio.Reply.fresh(random.nextInt(12));
            cluster.demand(sensors.get(random.nextInt(SENSORS)));
            cluster.sim.runFor(Duration.ofMillis(random.nextInt(2_000)));
            judged += judge(queries.get()) ? 1 : 0;
        }
        assertThat(judged).isGreaterThan(QUERIES / 2);
    }

    /** Some share a place, and some are paused, and so never read. */
    private Sensor sensor(int n) {
        Sensor placed = TestCluster.sensor("d" + n, n % 10 == 0 ? new Random(0) : random);
        return new Sensor(
                        placed.id(),
                        KIND,
                        placed.gateway(),
                        placed.lat(),
                        placed.lon(),
                        n % 2 == 0 ? "" : "Dock " + n,
                        0,
                        30,
                        n % 7 == 0)
                .withAttributes(Map.of(
                        "third",
                        "" + n % 3,
                        "eleventh",
                        "" + n % 11,
                        "pair",
                        "" + n / 2,
                        "level",
                        n % 3 == 1 ? "" : "" + n % 13));
    }

    private Query query() {
        Sensor middle = random.nextBoolean() ? sensors.get(random.nextInt(SENSORS)) : sensor(1);
        double degrees = random.nextDouble(0.08);
        Area area = oneOf(
                new Area.Circle(middle.lat(), middle.lon(), oneOf(0.0, 1e308, random.nextDouble(9_000))),
                new Area.Circle(middle.lat(), middle.lon(), random.nextDouble(5_000)),
                new Area.Circle(-middle.lat(), middle.lon() + 170, 2.1e7),
                new Area.Box(middle.lon() - degrees, middle.lat() - degrees, middle.lon(), middle.lat() + degrees),
                new Area.Box(middle.lon(), -90, middle.lon() - degrees, 90),
                Area.EVERYWHERE);
        int edge = random.nextInt(14);
        Range range = oneOf(Range.atLeast(edge), new Range(0, edge), new Range(edge, edge + random.nextInt(5)));
        double confidence = oneOf(0.9, 1.0, 0.01 + random.nextDouble(0.99));
        return Query.of(KIND, area, range, oneOf(Mode.TOP, Mode.TOP, Mode.RELIABLE, Mode.COUNT))
                .withThresholds(confidence, oneOf(0.0, confidence, random.nextDouble(confidence)))
                // Those for verified matches that wait are drawn by strictQuery.
                .withWaitMillis(confidence == 1 ? 0 : oneOf(0, 0, random.nextInt(4_001)))
                .withLimit(oneOf(1 + random.nextInt(12), 1 + random.nextInt(100), 10_000))
                .withMaxAgeSeconds(random.nextBoolean() ? null : 5 + random.nextInt(300))
                .withWhere(oneOf(Map.of(), Map.of(), Map.of("third", "1"), Map.of("third", "2", "eleventh", "4")));
    }

    private Query borderlineQuery() {
        Query query = query().withWaitMillis(0);
        server = "s" + random.nextInt(3);
        double[] chances = known(query).stream()
                .mapToDouble(Known::probability)
                .filter(p -> p > 0)
                .toArray();
        if (chances.length == 0) {
            return query;
        }
        double threshold = chances[random.nextInt(chances.length)] - 1e-6;
        return query.withThresholds(threshold, oneOf(0.0, threshold));
    }

    private Query strictQuery() {
        Query query = query().withProjection(new Projection(random.nextInt(1 << Field.values().length), true));
        if (random.nextBoolean()) {
            query = query.withMaxAgeSeconds(1 + random.nextInt(4));
        }
        return random.nextBoolean()
                ? query.withThresholds(1, query.rejectBelow()).withWaitMillis(1 + random.nextInt(4_000))
                : query;
    }

    /**
     * A scan cannot know what a query will read. So the query is asked once for its reads, and that answer is held to
     * what the gateways sent. Sensors rest after a read, which lets a scan judge its next answer.
     */
    private Query readFor(Query query) {
        Answer answer = cluster.search("s" + random.nextInt(3), query);
        assertThat(answer.complete()).as("%s", query).isTrue();
        assertRowsAreTrue(query, answer.rows());
        return query;
    }

    private void assertRowsAreTrue(Query query, Rows rows) {
        long lifeNanos = Math.min(5, Objects.requireNonNullElse(query.maxAgeSeconds(), 5)) * 1_000_000_000L;
        for (int row = 0; row < rows.size(); row++) {
            Sensor sensor = sensors.get(Integer.parseInt(rows.id(row).substring(1)));
            String what = sensor.id() + " in " + query;
            assertThat(isInScope(query, sensor)).as(what).isTrue();
            if (rows.label(row) == Label.REJECTED) {
                continue;
            }
            assertThat(List.of(rows.lat(row), rows.lon(row))).as(what).containsExactly(sensor.lat(), sensor.lon());
            if (query.projection().has(Field.NAME)) {
                assertThat(rows.name(row)).as(what).isEqualTo(sensor.name());
            }
            if (query.projection().has(Field.ATTRIBUTES)) {
                assertThat(rows.attributes(row)).as(what).isEqualTo(sensor.attributes());
            }
            if (rows.label(row) == Label.VERIFIED_MATCH) {
                long seq = rows.seq(row);
                assertThat(query.ownBounds()
                                .of(Attributes.of(sensor.attributes()), query.range())
                                .contains(rows.value(row)))
                        .as(what)
                        .isTrue();
                assertThat(cluster.transmissions.get(sensor.id()))
                        .as(what)
                        .anyMatch(sent -> sent.seq() == seq && cluster.sim.nowNanos() - sent.nanos() <= lifeNanos);
            }
        }
    }

    @SafeVarargs
    private <T> T oneOf(T... choices) {
        return choices[random.nextInt(choices.length)];
    }

    private boolean judge(Query query) {
        server = "s" + random.nextInt(3);
        List<Known> before = known(query);
        List<Answer> pages = new ArrayList<>();
        Query page = query;
        do {
            pages.add(cluster.search(server, page));
            assertRowsAreTrue(query, pages.getLast().rows());
            page = query.withCursor(pages.getLast().nextCursor());
        } while (page.cursor() != null);
        assertThat(pages)
                .allMatch(answer ->
                        answer.complete() != isRestoring && answer.rows().size() <= query.limit());
        List<String> listed =
                pages.stream().flatMap(answer -> ids(answer).stream()).toList();
        Set<String> refused = uncheckedForBudget(pages.getFirst().rows());
        Expected expected = scan(query, before, refused);
        if (query.mode() == Mode.RELIABLE) {
            assertThat(listed).as("%s", query).containsExactlyInAnyOrderElementsOf(expected.ids);
        }
        assertWarnings(query, pages.getFirst());
        if (!expected.equals(scan(query, known(query), refused))) {
            return false;
        }
        List<Known> scope =
                before.stream().filter(known -> isInScope(query, known.sensor)).toList();
        Runnable ownCheck = switch (query.mode()) {
            case RELIABLE -> () -> {};
            case TOP, ANY -> () -> assertThat(listed).as("%s", query).isEqualTo(expected.ids);
            case COUNT -> () -> assertChance(query, scope, pages.getFirst());
            case GROUPS -> () -> assertGroups(query, scope, pages.getFirst());
        };
        ownCheck.run();
        for (Answer answer : pages) {
            for (int row = 0; row < answer.rows().size(); row++) {
                Label scanned =
                        expected.labels.get(expected.ids.indexOf(answer.rows().id(row)));
                // Groups give up a verified match early, as totals do.
                boolean mayLapse = query.mode() == Mode.GROUPS && scanned == Label.VERIFIED_MATCH;
                assertThat(answer.rows().label(row))
                        .as("%s in %s", answer.rows().id(row), query)
                        .isIn(mayLapse ? List.of(scanned, Label.PREDICTED_MATCH, Label.UNCHECKED) : List.of(scanned));
            }
        }
        assertCounts(query, pages.getFirst().counts(), expected);
        return true;
    }

    private void assertWarnings(Query query, Answer answer) {
        List<Sensor> inArea = sensors.stream()
                .filter(sensor -> contains(query.area(), sensor))
                .toList();
        long absent = query.attributeKeys().stream()
                .filter(key ->
                        inArea.stream().noneMatch(sensor -> sensor.attributes().containsKey(key)))
                .count();
        assertThat(answer.extras().warnings())
                .as("%s", query)
                .hasSize(isRestoring || inArea.isEmpty() ? 0 : (int) absent);
    }

    private ScannedSums sumsOf(Query query, List<Known> some) {
        return new ScannedSums(
                some.stream()
                        .map(known -> known.trusted ? known.probability : Float.NaN)
                        .toList(),
                query.atLeast(),
                !isRestoring);
    }

    private void assertChance(Query query, List<Known> scope, Answer answer) {
        if (query.atLeast() > 0) {
            sumsOf(query, scope).assertAllows(answer.extras().probability(), query.toString());
        }
    }

    private void assertGroups(Query query, List<Known> scope, Answer answer) {
        Map<String, List<Known>> members = scope.stream()
                .collect(
                        Collectors.groupingBy(known -> known.sensor.attributes().getOrDefault(query.groupBy(), "")));
        List<SensorGroup> groups = answer.extras().groups();
        for (SensorGroup group : groups) {
            List<Known> own = members.remove(Objects.requireNonNullElse(group.key(), ""));
            assertThat(group.counts().inScope()).as("%s", query).isEqualTo(own.size());
            assertThat(own)
                    .anyMatch(known -> known.sensor.id().equals(answer.rows().id(group.best())));
            assertThat(answer.rows().isTrusted(group.best())
                            || own.stream().noneMatch(known -> known.trusted && label(query, known) != Label.REJECTED))
                    .as("the best of %s is no distrusted sensor, if it has a better", group)
                    .isTrue();
            sumsOf(query, own).assertAllows(group.probability(), group + " of " + query);
        }
        assertThat(members.values())
                .as("the groups that are left out of %s", query)
                .allMatch(left -> query.ranksGroups()
                        && (groups.size() == query.limit()
                                || !sumsOf(query, left).surelyReaches(query.confidence())));
    }

    /** Totals may give up a verified match early, and those of a whole kind may be a second old. */
    private static void assertCounts(Query query, Counts counts, Expected expected) {
        Counts scanned = expected.labels.stream().reduce(Counts.NONE, (sum, one) -> sum.plus(one, 1), Counts::plus);
        assertThat(counts.inScope()).as("%s", query).isEqualTo(scanned.inScope());
        assertThat(counts.rejected()).as("%s", query).isEqualTo(scanned.rejected());
        assertThat(counts.verifiedMatch()).as("%s", query).isLessThanOrEqualTo(scanned.verifiedMatch());
        assertThat(counts.predictedMatch()).as("%s", query).isGreaterThanOrEqualTo(scanned.predictedMatch());
        assertThat(counts.unchecked()).as("%s", query).isGreaterThanOrEqualTo(scanned.unchecked());
    }

    /** Only the answer can tell which reads the leaders have {@code refused} for the app's allowance. */
    private Expected scan(Query query, List<Known> all, Set<String> refused) {
        List<Known> scope =
                all.stream().filter(known -> isInScope(query, known.sensor)).toList();
        if (query.mode().isRanked()) {
            Comparator<Known> rank = Comparator.<Known>comparingDouble(
                            known -> query.area() instanceof Area.Circle circle
                                    ? meters(circle, known.sensor)
                                    : -known.probability)
                    .thenComparing(known -> known.sensor.id());
            List<Known> ranked = scope.stream()
                    .filter(known -> matches(query, known) || !known.trusted)
                    .sorted(Comparator.<Known, Boolean>comparing(known -> !matches(query, known))
                            .thenComparing(rank))
                    .toList();
            scope = query.mode() == Mode.ANY ? any(query, ranked) : top(query, ranked, refused);
        }
        return new Expected(
                scope.stream().map(known -> known.sensor.id()).toList(),
                scope.stream().map(known -> label(query, known)).toList());
    }

    private static boolean isInScope(Query query, Sensor sensor) {
        return contains(query.area(), sensor)
                && sensor.attributes().entrySet().containsAll(query.where().entrySet())
                && query.whereIn().byKey().entrySet().stream()
                        .allMatch(choice ->
                                choice.getValue().contains(sensor.attributes().getOrDefault(choice.getKey(), "")))
                && (query.sensors().isEmpty()
                        || query.sensors().stream().anyMatch(asked -> asked.id().equals(sensor.id())));
    }

    private static boolean takesOnlyReadings(Query query) {
        return query.confidence() == 1 && query.waitMillis() > 0;
    }

    /** The rule of docs/reference/search-api.md. */
    private static List<Known> top(Query query, List<Known> ranked, Set<String> refused) {
        List<Known> answer =
                new ArrayList<>(ranked.stream().limit(query.limit()).toList());
        List<Known> late = new ArrayList<>(answer);
        late.removeIf(known -> known.verified || known.spent || refused.contains(known.sensor.id()));
        if (!takesOnlyReadings(query) || (late.size() == 1 && late.getFirst().probability >= 0.99f)) {
            return answer;
        }
        for (Known next :
                ranked.stream().skip(query.limit()).limit(query.limit() + 20L).toList()) {
            if (next.verified && !late.isEmpty()) {
                answer.remove(late.removeLast());
                answer.add(next);
            }
        }
        return answer;
    }

    /** The rule of docs/reference/search-api.md. */
    private static List<Known> any(Query query, List<Known> ranked) {
        List<Known> matches =
                ranked.stream().filter(known -> matches(query, known)).toList();
        if (matches.size() < query.limit() || !(query.area() instanceof Area.Circle circle)) {
            return ranked.stream().limit(query.limit()).toList();
        }
        double reachMeters = meters(circle, matches.get(query.limit() - 1).sensor) + query.slackMeters();
        return matches.stream()
                .limit(4L * query.limit() + 20)
                .filter(known -> meters(circle, known.sensor) <= reachMeters)
                .sorted(Comparator.<Known, Label>comparing(known -> label(query, known))
                        .thenComparingDouble(known -> -known.probability))
                .limit(query.limit())
                .sorted(Comparator.comparingInt(matches::indexOf))
                .toList();
    }

    private static boolean matches(Query query, Known known) {
        float p = known.probability;
        return known.fresh
                ? known.verified
                : ((p > 0.5f || shown(p) >= query.confidence()) && shown(p) >= query.rejectBelow());
    }

    /** Thresholds apply to the probability that an answer shows, which is rounded down to four places. */
    private static double shown(float probability) {
        return Float.isNaN(probability)
                ? Double.NaN
                : new BigDecimal(Float.toString(probability))
                        .setScale(4, RoundingMode.DOWN)
                        .doubleValue();
    }

    private static Label label(Query query, Known known) {
        return known.verified
                ? Label.VERIFIED_MATCH
                : known.trusted ? query.labelFor(known.probability) : Label.UNCHECKED;
    }

    /** With thresholds that any forecast passes, a sensor is unchecked only if its forecast is not trusted. */
    private List<Known> known(Query query) {
        Rows rows = cluster.search(
                        server,
                        Query.of(KIND, Area.EVERYWHERE, query.range(), Mode.RELIABLE)
                                .withWaitMillis(0)
                                .withThresholds(1e-9, 0)
                                .withOwnBounds(query.ownBounds())
                                .withLater(query.later())
                                .withMaxAgeSeconds(query.maxAgeSeconds()))
                .rows();
        Rows any = cluster.search(
                        server,
                        Query.of(KIND, Area.EVERYWHERE, Range.atLeast(0), Mode.RELIABLE)
                                .withWaitMillis(0)
                                .withMaxAgeSeconds(query.maxAgeSeconds()))
                .rows();
        Set<String> spent = takesOnlyReadings(query) ? spent(query) : Set.of();
        List<String> fresh = IntStream.range(0, any.size())
                .filter(row -> any.label(row) == Label.VERIFIED_MATCH && query.later() == null)
                .mapToObj(any::id)
                .toList();
        Map<String, Integer> rowOf = new HashMap<>();
        IntStream.range(0, rows.size()).forEach(row -> rowOf.put(rows.id(row), row));
        return sensors.stream()
                .map(sensor -> {
                    int row = rowOf.get(sensor.id());
                    Label label = rows.label(row);
                    return new Known(
                            sensor,
                            rows.probability(row),
                            fresh.contains(sensor.id()),
                            label == Label.VERIFIED_MATCH,
                            takesOnlyReadings(query) ? fresh.contains(sensor.id()) : label != Label.UNCHECKED,
                            spent.contains(sensor.id()));
                })
                .toList();
    }

    private Set<String> spent(Query query) {
        Rows rows = cluster.search(
                        server,
                        Query.of(KIND, Area.EVERYWHERE, query.range(), Mode.RELIABLE)
                                .withWaitMillis(0)
                                .withThresholds(1, 0)
                                .withMaxAgeSeconds(query.maxAgeSeconds()))
                .rows();
        return uncheckedForBudget(rows);
    }

    private static Set<String> uncheckedForBudget(Rows rows) {
        return IntStream.range(0, rows.size())
                .filter(row -> rows.label(row) == Label.UNCHECKED && rows.reason(row) == Reason.BUDGET)
                .mapToObj(rows::id)
                .collect(Collectors.toSet());
    }

    private static boolean contains(Area area, Sensor sensor) {
        return switch (area) {
            case Area.Circle circle -> meters(circle, sensor) <= circle.radiusMeters();
            case Area.Box(double west, double south, double east, double north) ->
                south <= sensor.lat()
                        && sensor.lat() <= north
                        && (west <= east
                                ? west <= sensor.lon() && sensor.lon() <= east
                                : west <= sensor.lon() || sensor.lon() <= east);
            case Area.Everywhere _ -> true;
            case DrawnArea _ -> throw new AssertionError("ShapeSearchTest draws these");
        };
    }

    private static double meters(Area.Circle circle, Sensor sensor) {
        double north = Math.sin(Math.toRadians(sensor.lat() - circle.lat()) / 2);
        double east = Math.sin(Math.toRadians(sensor.lon() - circle.lon()) / 2);
        double scale = Math.cos(Math.toRadians(circle.lat())) * Math.cos(Math.toRadians(sensor.lat()));
        return 2 * Area.EARTH_RADIUS_METERS * Math.asin(Math.sqrt(Math.min(1, north * north + scale * east * east)));
    }
}
