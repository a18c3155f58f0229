package org.harbinger.lab.score;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GatesTest {
    private static final Share ALL = new Share(1000, 1000);
    private static final Score POLL = byHour(1000, 0.02, 0.02);

    /** A score whose hours each have {@code weight} queries, and these shares of their matches missed. */
    private static Score byHour(double weight, double... missed) {
        List<Slice> hours = IntStream.range(0, missed.length)
                .mapToObj(hour -> new Slice(
                        "bay",
                        Slice.Part.HOUR,
                        hour,
                        new Errors(weight, weight, weight * missed[hour], weight, 0, 0, 0)))
                .toList();
        Errors all = hours.stream().map(Slice::errors).reduce(Errors.NONE, Errors::plus);
        return new Score(Map.of("bay", new Score.OfKind(all, Share.NONE, Share.NONE, 0, 0)), hours, ALL, ALL);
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
    void failsAbstainingMiscalibrationAndUnverifiedMatches() {
        Score.OfKind poor = new Score.OfKind(Errors.NONE, Share.NONE, new Share(4, 100), 0.031, 0);
        Score score = new Score(Map.of("bay", poor), List.of(), ALL, new Share(89, 100));
        assertThat(Gates.withoutPoll(score).passes())
                .isEqualTo(Map.of("abstaining", false, "calibration", false, "verification", false));
    }
}
