package org.harbinger.lab.score;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.harbinger.lab.stress.FiveSeeds;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("fast")
class GatesTest {
    private static final Share ALL = new Share(1000, 1000);
    private static final Score POLL = byHour(1000, 0.02, 0.02);

    private static Map<Score.Period, Calibration> offBy(double error) {
        return Map.of(Score.Period.WHOLE_RUN, new Calibration(Collections.nCopies(10, new Share(1000 * error, 1000))));
    }

    /** A score whose hours each have {@code weight} queries, and these shares of their matches missed. */
    private static Score byHour(double weight, double... missed) {
        List<Slice> hours = IntStream.range(0, missed.length)
                .mapToObj(hour -> new Slice(
                        "bay", Slice.Part.HOUR, hour, new ErrorSums(weight, weight, weight * missed[hour], weight, 0)))
                .toList();
        ErrorSums all = hours.stream().map(Slice::errors).reduce(ErrorSums.NONE, ErrorSums::plus);
        return new Score(
                Map.of(
                        "bay",
                        new Score.OfKind(all, new Share(0, 1000), offBy(0), new Share(100, 100), Score.InStorm.NONE)),
                hours,
                ALL,
                ALL,
                List.of(),
                List.of());
    }

    @Test
    void allowsATenthMoreErrorsThanPollAndALittle() {
        assertThat(Gates.of(byHour(1000, 0.024, 0.024), POLL).allPass()).isTrue();
        assertThat(Gates.of(byHour(1000, 0.0241, 0.0241), POLL).passes())
                .containsEntry("quality", false)
                .containsEntry("slices", true);
    }

    @Test
    void failsOneBadHourThatTheDayWouldHide() {
        Gates gates = Gates.of(byHour(1000, 0, 0.029), POLL);
        assertThat(gates.passes()).containsEntry("quality", true);
        assertThat(gates.failures().get("slices")).containsExactly("bay hour 1 missed is 0.0290, over 0.0280");
    }

    @Test
    void poolsHoursThatAreTooSmallToJudge() {
        assertThat(Gates.of(byHour(150, 0, 0.04), byHour(150, 0.02, 0.02)).allPass())
                .isTrue();
        assertThat(Gates.of(byHour(150, 0.02, 0.04), byHour(150, 0.02, 0.02)).passes())
                .containsEntry("slices", false);
    }

    @Test
    void failsAbstainingMiscalibrationThinTailsAndUnverifiedMatches() {
        Score.OfKind poor = new Score.OfKind(
                POLL.errorsOf("bay"), new Share(40, 1000), offBy(0.031), new Share(151, 100), Score.InStorm.NONE);
        Score score = new Score(Map.of("bay", poor), List.of(), ALL, new Share(89, 100), List.of(), List.of());
        assertThat(Gates.withoutPoll(score).failures())
                .hasSize(4)
                .allSatisfy(
                        (_, why) -> assertThat(why).singleElement().asString().contains("over"));
    }

    @Test
    void passesNothingWithoutEvidence() {
        ErrorSums few = new ErrorSums(50, 50, 0, 50, 0);
        Score.OfKind thin = new Score.OfKind(few, new Share(0, 50), Map.of(), new Share(0, 2), Score.InStorm.NONE);
        Score score = new Score(
                Map.of("bay", thin),
                List.of(new Slice("bay", Slice.Part.HOUR, 0, few)),
                new Share(50, 50),
                new Share(5, 5),
                List.of(),
                List.of());
        Score silent = new Score(Map.of(), List.of(), Share.NONE, Share.NONE, List.of(), List.of());

        assertThat(Gates.of(score, score).failures())
                .hasSize(6)
                .allSatisfy((_, why) -> assertThat(why).isNotEmpty().allMatch(text -> text.contains("too few cases")));
        assertThat(Gates.of(silent, silent).passes()).doesNotContainValue(true);
    }

    private static boolean hoursPass(double... missedBySeed) {
        List<Score> polls = List.of(byHour(1000, 0.01, 0.03), byHour(1000, 0.03, 0.01));
        return new FiveSeeds(Arrays.stream(missedBySeed)
                        .mapToObj(missed -> new FiveSeeds.Seed(
                                1, 1, Map.of(), List.of(), List.of(), byHour(1000, 0, missed), polls))
                        .toList())
                .passed();
    }

    @Test
    void letsOneHourInFiveSeedsFailByATenth() {
        assertThat(hoursPass(0.028, 0.028, 0.028, 0.028, 0.0307)).isTrue();
        assertThat(hoursPass(0.028, 0.028, 0.028, 0.028, 0.0309)).isFalse();
        assertThat(hoursPass(0.028, 0.028, 0.028, 0.0281, 0.0281)).isFalse();
        assertThat(hoursPass(0.028, 0.028, 0.028, 0.028)).as("four seeds").isFalse();
        assertThat(FiveSeeds.drawnFrom("0123abc"))
                .hasSize(5)
                .isEqualTo(FiveSeeds.drawnFrom("0123abcdef"))
                .isNotEqualTo(FiveSeeds.drawnFrom("0123abd"));
    }
}
