package org.harbinger.field.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.harbinger.field.Scenarios;
import org.harbinger.field.world.City;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("fast")
class ScenarioTest {
    private static final Path SHIPPED = Path.of("../../scenarios");

    @Test
    void readsEveryShippedScenario() throws IOException {
        try (Stream<Path> files = Files.list(SHIPPED)) {
            assertThat(files.filter(file -> file.toString().endsWith(".yaml")))
                    .hasSizeGreaterThan(8)
                    .allSatisfy(file -> assertThat(Scenario.read(file).kinds()).isNotEmpty());
        }
    }

    @Test
    void readsEveryTypeOfEvent() {
        Scenario scenario = Scenario.read(SHIPPED.resolve("every-fault.yaml"));

        assertThat(scenario.startOfWeekMillis()).isEqualTo(32 * 3_600_000L);
        assertThat(scenario.events(Event.Herd.class).getFirst().repeatEveryMillis())
                .isEqualTo(11_000);
        assertThat(scenario.events())
                .contains(
                        new Event.Storm(70_000, 4000, 20_000, 120_000),
                        new Event.Move(10_000, 500, 270_000),
                        new Event.Reregister(10_000, 500, 270_000),
                        new Event.Split(19_000, 1),
                        new Event.Fault(
                                150_000, Event.Action.OLD_DISK, Event.Target.BUSIEST_INDEX, OptionalLong.of(5_000)));
    }

    @Test
    void overridesSeedAndDuration() {
        Scenario scenario = Scenarios.small().overridden(9L, "1.5m");

        assertThat(scenario.seed()).isEqualTo(9);
        assertThat(scenario.durationMillis()).isEqualTo(90_000);
        assertThat(scenario.overridden(null, null)).isEqualTo(scenario);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            gateways: 7     | gatewys: 7       | city.gatewys is not a known key
            gateways: 7     | gateways: 7.5    | city.gateways must be a whole number
            gateways: 7     | gateways: 5001   | city.gateways must be from 1 to 5000
            seed: 5         | name: twice      | not valid YAML
            seed: 5         | # none           | seed is missing
            Wed 04:00       | Wed 24:00        | start must be a weekday
            history: 7d     | history: 7       | history: '7' is not a duration
            bay: 0.4        | bay: 0.5         | city.mix has shares that add up to 1.1
            kind: bike-dock | kind: bikes      | traffic.queries[0].kind must be one of
            min: [5]        | limit: 5         | traffic.queries[0].min or max is needed
            min: [5]        | min: 5           | must be a list of numbers
            loss: 0.03      | loss: lots       | radio.loss must be a number
            storm:          | hail:            | events[0].hail is not a known key
            """)
    void namesWhatIsWrong(String good, String bad, String complaint) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Scenario.parse(Scenarios.SMALL.replace(good, bad), "small.yaml"))
                .withMessageStartingWith("small.yaml")
                .withMessageContaining(complaint);
    }

    @Test
    void aCityOfOneKindKeepsItsPlacesAndItsRates() {
        Scenario whole = Scenario.read(SHIPPED.resolve("harborline-day.yaml"));
        Scenario rivers = whole.only(List.of("river-gauge"));

        assertThat(rivers.city().sensors()).isEqualTo(2000);
        assertThat(rivers.traffic().queriesPerSecond()).isCloseTo(6, within(1e-9));
        assertThat(new City(rivers).places())
                .extracting(City.Spot::lat)
                .isEqualTo(new City(whole).places().stream().map(City.Spot::lat).toList());
        assertThatIllegalArgumentException().isThrownBy(() -> whole.only(List.of("rivers")));
    }
}
