package org.harbinger.field.world;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.harbinger.field.Scenarios;
import org.harbinger.field.scenario.Event;
import org.harbinger.field.scenario.Scenario;
import org.junit.jupiter.api.Test;

class WorldTest {
    private static final long MINUTE = 60_000;
    private static final Scenario SCENARIO = Scenarios.small();
    private static final World WORLD = World.load(SCENARIO, null);
    private static final City CITY = WORLD.city();
    private static final Truth TRUTH = WORLD.truth();

    private static IntStream sensors() {
        return IntStream.range(0, CITY.initialSensors());
    }

    private static double[] snapshot(World world) {
        return sensors()
                .mapToDouble(sensor -> world.city().lat(sensor) + world.truth().value(sensor, 15 * MINUTE))
                .toArray();
    }

    @Test
    void theSeedDecidesEverything() {
        assertThat(snapshot(World.load(SCENARIO, null))).isEqualTo(snapshot(WORLD));
        assertThat(snapshot(World.of(SCENARIO.overridden(6L, null), WORLD.traces())))
                .isNotEqualTo(snapshot(WORLD));
    }

    @Test
    void gatewaysServeEqualSharesInAreasThatDoNotOverlap() {
        assertThat(sensors()
                        .boxed()
                        .collect(groupingBy(CITY::gateway, counting()))
                        .values())
                .hasSize(7)
                .allMatch(share -> share == 714 || share == 715);
        for (int gateway = 0; gateway < CITY.gateways(); gateway++) {
            int own = gateway;
            var lats = sensors()
                    .filter(s -> CITY.gateway(s) == own)
                    .mapToDouble(CITY::lat)
                    .summaryStatistics();
            var lons = sensors()
                    .filter(s -> CITY.gateway(s) == own)
                    .mapToDouble(CITY::lon)
                    .summaryStatistics();
            assertThat(IntStream.range(0, CITY.sensors())
                            .filter(s -> CITY.lat(s) > lats.getMin() && CITY.lat(s) < lats.getMax())
                            .filter(s -> CITY.lon(s) > lons.getMin() && CITY.lon(s) < lons.getMax())
                            .map(CITY::gateway))
                    .containsOnly(gateway);
        }
    }

    @Test
    void namesSensorsAndFindsThemAgain() {
        assertThat(CITY.sensors()).isEqualTo(5100);
        assertThat(CITY.places()).hasSize(25);
        assertThat(IntStream.range(0, CITY.sensors())).allMatch(s -> CITY.sensorOf(CITY.id(s)) == s);
        assertThat(List.of("", "s", "s5100", "s01", "s-1", "g1", "s99999999999"))
                .allMatch(id -> CITY.sensorOf(id) == City.UNKNOWN);
        assertThat(sensors()).allMatch(s -> CITY.destination(s, 0).gateway() != CITY.gateway(s));
    }

    @Test
    void historyIsWhatALosslessPollSees() {
        Scenario lossless = Scenario.parse(Scenarios.SMALL.replace("loss: 0.03", "loss: 0"), "lossless");
        Truth truth = new Truth(lossless, CITY, WORLD.traces());
        PolledHistory history = new PolledHistory();
        for (int sensor = 0; sensor < 100; sensor++) {
            truth.history(sensor, history);
            assertThat(history.rows() == 0).isEqualTo(truth.isDead(sensor));
            assertThat(history.endMillis()).isLessThanOrEqualTo(-Scenario.WARM_UP_MILLIS);
            for (int row = 0; row < history.rows(); row++) {
                long until = row + 1 < history.rows() ? history.timeMillis(row + 1) : history.endMillis() + 1;
                for (long t = history.timeMillis(row); t < until; t += PolledHistory.POLL_PERIOD_MILLIS) {
                    assertThat(Double.compare(truth.value(sensor, t), history.value(row)))
                            .isZero();
                }
            }
        }
    }

    @Test
    void aStormShiftsItsOwnSensorsAndThenFades() {
        Truth calm =
                new Truth(SCENARIO.withEvents(List.of()), new City(SCENARIO.withEvents(List.of())), WORLD.traces());
        Storm storm = TRUTH.storms().getFirst();
        assertThat(sensors().filter(storm::covers)).hasSize(2000);
        for (long t : new long[] {10 * MINUTE - 1, 20 * MINUTE, storm.endMillis()}) {
            List<Integer> shifted = sensors()
                    .filter(s -> Double.compare(TRUTH.value(s, t), calm.value(s, t)) != 0)
                    .boxed()
                    .toList();
            assertThat(shifted).allMatch(storm::covers);
            assertThat(shifted.stream().map(CITY::kind).distinct()).hasSize(t == 20 * MINUTE ? 4 : 0);
        }
        assertThat(sensors()
                        .filter(s -> storm.covers(s) && CITY.kindName(s).equals("river-gauge"))
                        .mapToDouble(s -> TRUTH.value(s, 20 * MINUTE) - calm.value(s, 20 * MINUTE)))
                .allMatch(rise -> rise.isNaN() || (rise > 0.33 && rise < 2.67));
    }

    @Test
    void aStormMayReachOnlySomeKindsAndEachInItsOwnTime() {
        Map<String, Long> reaches = Map.of("air-monitor", 0L, "river-gauge", 5 * MINUTE);
        Scenario partial = SCENARIO.withEvents(List.of(new Event.Storm(MINUTE, 2000, MINUTE, 3 * MINUTE, reaches)));
        Truth stormy = new Truth(partial, CITY, WORLD.traces());
        Truth calm = new Truth(SCENARIO.withEvents(List.of()), CITY, WORLD.traces());
        LongFunction<Stream<String>> shiftedKinds = t -> sensors()
                .filter(s -> Double.compare(stormy.value(s, t), calm.value(s, t)) != 0)
                .mapToObj(CITY::kindName);

        assertThat(shiftedKinds.apply(3 * MINUTE)).containsOnly("air-monitor");
        assertThat(shiftedKinds.apply(8 * MINUTE)).containsOnly("river-gauge");
        assertThat(shiftedKinds.apply(stormy.storms().getFirst().endMillis())).isEmpty();
    }

    @Test
    void knowsWhenASensorHasJustLeftAGap() {
        int returns = 0;
        for (int sensor = 0; sensor < 300; sensor++) {
            for (long t = 0; t < 1_440 * MINUTE; t += MINUTE) {
                if (Double.isNaN(TRUTH.value(sensor, t)) && !Double.isNaN(TRUTH.value(sensor, t + MINUTE))) {
                    returns++;
                    assertThat(TRUTH.returnedFromGap(sensor, t + 19 * MINUTE, 20 * MINUTE))
                            .isTrue();
                    assertThat(TRUTH.returnedFromGap(sensor, t + 22 * MINUTE, 20 * MINUTE))
                            .isFalse();
                }
            }
        }
        assertThat(returns).isPositive();
    }

    @Test
    void theRadioHasTheScenariosLatencyAndLoss() {
        List<ContactOutcome> contacts = IntStream.range(0, 200_000)
                .mapToObj(i -> WORLD.radio().contact(i % 5000, i))
                .filter(contact -> contact.outcome() != ContactOutcome.Outcome.SILENT)
                .toList();
        Map<ContactOutcome.Outcome, Long> outcomes =
                contacts.stream().collect(groupingBy(ContactOutcome::outcome, counting()));
        int[] delays = contacts.stream()
                .filter(c -> c.outcome().isAnswered())
                .mapToInt(ContactOutcome::delayMillis)
                .sorted()
                .toArray();

        assertThat(outcomes).hasSize(5);
        assertThat(outcomes.get(ContactOutcome.Outcome.REQUEST_LOST)).isCloseTo(3_000, withinPercentage(8));
        assertThat(outcomes.get(ContactOutcome.Outcome.REPLY_LOST)).isCloseTo(3_000, withinPercentage(8));
        assertThat(delays[delays.length / 2]).isCloseTo(120, withinPercentage(3));
        assertThat(delays[delays.length * 99 / 100]).isCloseTo(900, withinPercentage(12));
        assertThat(delays[delays.length - 100]).isGreaterThan(4_500);
    }
}
