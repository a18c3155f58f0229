package org.harbinger.field.world;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.zip.GZIPOutputStream;
import org.harbinger.field.Scenarios;
import org.harbinger.field.scenario.Event;
import org.harbinger.field.scenario.Scenario;
import org.harbinger.field.trace.Traces;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LikenessTest {
    private static final long HOUR = 3_600_000;
    private static final Scenario SMALL = Scenarios.small();
    private static final Traces TRACES = Traces.load(SMALL, null);

    private static Scenario with(String cityKeys) {
        return Scenario.parse(Scenarios.SMALL.replace("centres: 1", "centres: 1\n  " + cityKeys), "small.yaml");
    }

    private static Copies copies(Scenario scenario, City city) {
        return new Copies(scenario, city, TRACES, new SplittableRandom(1));
    }

    private static IntStream live(City city, Copies copies, String kind) {
        return IntStream.range(0, city.sensors())
                .filter(sensor -> city.kindName(sensor).equals(kind) && copies.source(sensor) != null);
    }

    private static long spreadMillis(LongStream starts) {
        var range = starts.summaryStatistics();
        return range.getMax() - range.getMin();
    }

    @Test
    void independentCopiesOfAContinuousTraceLieHoursApart() {
        Scenario scenario = with("truth: independent");
        City city = new City(scenario);
        Copies copies = copies(scenario, city);

        assertThat(spreadMillis(
                        live(city, copies, "river-gauge").mapToLong(s -> copies.startMillis(s) % (7 * 24 * HOUR))))
                .isBetween(11 * HOUR, 12 * HOUR);
        assertThat(spreadMillis(
                        live(city, copies, "bike-dock").mapToLong(s -> copies.startMillis(s) % (7 * 24 * HOUR))))
                .isLessThan(HOUR / 2);
    }

    @Test
    void neighboursShareADayAndAFewSources() {
        Scenario scenario = with("truth: neighbours");
        City city = new City(scenario);
        Copies copies = copies(scenario, city);
        int[] air = live(city, copies, "air-monitor").toArray();
        double sharingASource = IntStream.of(air)
                .boxed()
                .flatMapToInt(one -> IntStream.of(air)
                        .filter(other -> other != one
                                && city.isWithin(other, new City.Spot(city.lat(one), city.lon(one), 0), 50))
                        .map(other -> Objects.equals(copies.source(one), copies.source(other)) ? 1 : 0))
                .average()
                .orElseThrow();

        assertThat(spreadMillis(live(city, copies, "air-monitor").mapToLong(copies::startMillis)))
                .isLessThan(300_000);
        assertThat(spreadMillis(live(city, copies, "bike-dock").mapToLong(copies::startMillis)))
                .isLessThan(HOUR / 2);
        assertThat(live(city, copies, "bike-dock")
                        .mapToLong(copies::startMillis)
                        .distinct()
                        .count())
                .as("runs of 60 docks")
                .isBetween(15L, 19L);
        assertThat(live(city, copies, "air-monitor").mapToObj(copies::source).distinct())
                .hasSize(24);
        assertThat(sharingASource)
                .as("one in five, where chance gives one in 24")
                .isBetween(0.13, 0.25);
    }

    @Test
    void aRecordedDayStartsOnItsDateWhateverTheWeekday(@TempDir Path folder) throws IOException {
        for (String kind : SMALL.kinds()) {
            Path set = Files.createDirectories(folder.resolve(kind + "/set"));
            // From 1 January 2022 in Paris, for four weeks. The placed source reads 1 on the 9th from 04:00 to 06:00.
            Files.writeString(set.resolve("source.json"), """
   {"time_zone": "Europe/Paris", "native_resolution_s": 1, "first_time": 1640995200, "last_time": 1643414400}""");
            Files.writeString(set.resolve("sensors.csv"), "sensor,lat,lon,capacity\nplaced,43,1,\nlost,,,\n");
            try (var out = new GZIPOutputStream(Files.newOutputStream(set.resolve("readings.csv.gz")))) {
                out.write(
                        "sensor,time,value\nplaced,1640995200,0\nplaced,1641697200,1\nplaced,1641704400,0\nlost,1640995200,0\n"
                                .getBytes(StandardCharsets.UTF_8));
            }
        }
        String keys = "truth: neighbours\n  recorded_day: {parking-bay: 2022-01-09}";
        World world = World.load(with(keys).withEvents(List.of()), folder);

        assertThat(IntStream.range(0, 5000)
                        .filter(s -> world.city().kind(s) == 0 && !world.truth().isDead(s))
                        .boxed())
                .isNotEmpty()
                .allMatch(s -> world.truth().value(s, -HOUR) == 0
                        && world.truth().value(s, 0) == 1
                        && world.truth().value(s, 2 * HOUR) == 0);
        assertThatIllegalArgumentException()
                .isThrownBy(() -> World.load(with(keys.replace("2022", "2021")), folder))
                .withMessageContaining("2021-01-09");
    }

    @Test
    void sharesOfTheFleetAreWeak() {
        City city = new City(with("weak_batteries: {share: 0.1, reads_per_hour: 2}"));

        assertThat(IntStream.range(0, 5000)
                        .filter(s -> city.readsPerHour(s) == 2)
                        .count())
                .isBetween(430L, 570L);
    }

    @Test
    void aJumpCrossesTheFartherEdgeAndStaysBeyondIt() {
        Scenario scenario = Scenario.parse(Scenarios.SMALL.replace("{share: 1,", """
  {share: 0.5, kind: air-monitor, radius_m: [300], max: [5, 35]}
      - {share: 0.5,"""), "small.yaml")
                .withEvents(List.of(new Event.Jump(HOUR, 40, 10 * HOUR, 2 * HOUR)));
        World world = World.of(scenario, TRACES);
        Truth calm = World.of(scenario.withEvents(List.of()), TRACES).truth();

        assertThat(world.truth().jumps())
                .as("docks and air, since nobody asks about rivers")
                .hasSize(80)
                .allSatisfy(jump -> {
                    int sensor = jump.sensor();
                    var edges = scenario.askedEdges(world.city().kindName(sensor));
                    boolean rises = jump.calm() <= (edges.getMin() + edges.getMax()) / 2;
                    for (long millis = jump.atMillis(); millis < jump.endMillis(); millis += 300_000) {
                        double value = world.truth().value(sensor, millis);
                        assertThat(rises ? value - edges.getMax() : Math.min(value + 1e-9, edges.getMin() - value))
                                .isPositive();
                    }
                    assertThat(world.truth().value(sensor, jump.atMillis() - 1))
                            .isEqualTo(calm.value(sensor, jump.atMillis() - 1));
                    assertThat(world.truth().value(sensor, jump.endMillis()))
                            .isEqualTo(calm.value(sensor, jump.endMillis()));
                });
    }
}
