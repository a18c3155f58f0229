package org.harbinger.core.forecast;

import static org.assertj.core.api.Assertions.assertThat;
import static org.harbinger.core.forecast.Town.HOUR;
import static org.harbinger.core.forecast.Town.MINUTE;

import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.harbinger.api.Kind;
import org.harbinger.core.forecast.model.Fitter;
import org.harbinger.core.forecast.model.History;
import org.harbinger.core.forecast.model.LearningRules;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A stuck gauge stays stuck until it moves. The rules of 0.3.0 show that each case can fail. */
@Tag("fast")
class StuckSensorsTest {
    private static final double JAMMED = 1.05;

    private final Town town = new Town(Kind.RIVER_GAUGE, 60);

    private void jamTheFirst(LearningRules rules) {
        town.forecaster.learnBy(rules);
        town.loadHistory(2);
        town.weather = (slot, calm) -> slot == 0 ? JAMMED : calm;
        for (int round = 0; round < 500 && !town.forecaster.isStuck(0); round++) {
            readAll();
        }
        assertThat(town.forecaster.isStuck(0)).isTrue();
    }

    private void readAll() {
        for (int slot = town.size - 1; slot >= 0; slot--) {
            town.now += 10_000;
            town.read(slot);
        }
    }

    @ParameterizedTest
    @CsvSource({"CURRENT, true", "CREDULOUS, false"})
    void afterAPause(LearningRules rules, boolean stuck) {
        jamTheFirst(rules);
        town.forecaster.observe(0, JAMMED, town.now + 2 * HOUR);
        town.forecaster.learn(0, JAMMED, town.now + 4 * HOUR);
        assertThat(town.forecaster.isStuck(0)).isEqualTo(stuck);

        town.forecaster.learn(0, JAMMED + 0.01, town.now + 5 * HOUR);
        assertThat(town.forecaster.isStuck(0)).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"CURRENT, true", "CREDULOUS, false"})
    void whenItsNeighboursFlood(LearningRules rules, boolean stuck) {
        jamTheFirst(rules);
        town.weather = (slot, calm) -> slot == 0 ? JAMMED : calm + 20;
        readAll();
        assertThat(town.forecaster.isStuck(0)).isEqualTo(stuck);
    }

    @ParameterizedTest
    @CsvSource({"CURRENT, 0, true", "CURRENT, 0.01, false", "CREDULOUS, 0, false"})
    void whenItsHistoryComesAfterItsFirstPushes(LearningRules rules, double step, boolean stuck) {
        jamTheFirst(rules);
        byte[] history = town.forecaster.exportModel(0);
        Forecaster fresh = town.newForecaster();
        fresh.learnBy(rules);
        for (int push = 1; push <= 6; push++) {
            fresh.observe(0, JAMMED + (push == 3 ? step : 0), town.now + push * MINUTE);
        }
        fresh.uploadModel(0, history);
        assertThat(fresh.isStuck(0)).isEqualTo(stuck);
        assertThat(fresh.lastReadMillis(0)).isEqualTo(town.now + 6 * MINUTE);
    }

    /** The history has one decimal fewer than the readings. It may begin before the gauge jammed. */
    @ParameterizedTest
    @CsvSource({"-1, 0", "1, 0", "1, 300"})
    void whenItsHistoryIsRounded(int hours, int livelyRows) {
        jamTheFirst(LearningRules.CURRENT);
        long endMillis = town.forecaster.lastReadMillis(0) + hours * HOUR;
        upload(endMillis, row -> row < livelyRows ? 1.5 + row % 3 / 10.0 : 1.1);
        assertThat(town.forecaster.isStuck(0)).isTrue();

        town.forecaster.learn(0, JAMMED, endMillis + 2 * HOUR);
        assertThat(town.forecaster.isStuck(0)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whenItsReadingsHaveMoreDecimalsThanItsHistory(boolean historyFirst) {
        jamTheFirst(LearningRules.CURRENT);
        byte[] history = town.forecaster.exportModel(0);
        Forecaster fresh = town.newForecaster();
        fresh.learnBy(LearningRules.CURRENT);
        if (historyFirst) {
            fresh.uploadModel(0, history);
        }
        fresh.observe(0, 1.053, town.now + MINUTE);
        if (!historyFirst) {
            fresh.uploadModel(0, history);
        }
        fresh.learn(0, 1.053, town.now + 2 * MINUTE);
        assertThat(fresh.isStuck(0)).isTrue();

        fresh.learn(0, 1.054, town.now + 3 * MINUTE);
        assertThat(fresh.isStuck(0)).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"1, true", "2, false"})
    void whenItsHistoryHasWholeNumbers(double value, boolean stuck) {
        town.forecaster.learnBy(LearningRules.CURRENT);
        town.loadHistory(2);
        town.weather = (slot, calm) -> slot == 0 ? 1.4 : calm;
        for (int round = 0; round < 500 && !town.forecaster.isStuck(0); round++) {
            readAll();
        }
        upload(town.now + HOUR, _ -> value);
        assertThat(town.forecaster.isStuck(0)).isEqualTo(stuck);
    }

    private void upload(long endMillis, IntToDoubleFunction valueInRow) {
        long[] times = LongStream.rangeClosed(-432, 0)
                .map(row -> endMillis + row * 10 * MINUTE)
                .toArray();
        History history = History.ofSamples(
                times, IntStream.range(0, times.length).mapToDouble(valueInRow).toArray());
        town.forecaster.uploadModel(
                0,
                Fitter.train(town.kind, List.of(history), Fitter.Effort.QUICK, 1)
                        .fitSensor(history));
    }

    /** The history ends an hour before the last reading, or after it. */
    @ParameterizedTest
    @CsvSource({"CURRENT, -1, 0, true", "CURRENT, 1, 0, true", "CURRENT, 1, 0.5, false", "CREDULOUS, 1, 0, false"})
    void whenAHistoryOfOneValueIsUploaded(LearningRules rules, int hours, double step, boolean stuck) {
        jamTheFirst(rules);
        long lastMillis = town.forecaster.lastReadMillis(0);
        long endMillis = lastMillis + hours * HOUR;

        upload(endMillis, _ -> JAMMED + step);

        assertThat(town.forecaster.isStuck(0)).isEqualTo(stuck);
        assertThat(town.forecaster.lastReadMillis(0)).isEqualTo(Math.max(lastMillis, endMillis));
    }
}
