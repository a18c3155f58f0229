package org.harbinger.core.forecast.neighbours;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.harbinger.api.Kind;
import org.harbinger.api.Range;
import org.harbinger.core.forecast.Forecaster;
import org.harbinger.core.forecast.Town;
import org.harbinger.core.forecast.model.LearningRules;
import org.harbinger.core.forecast.model.ModelInternals;
import org.harbinger.core.forecast.model.Predictor;
import org.harbinger.core.forecast.model.SensorModel;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** All monitors rise, and some are read three times each. Those readings jitter, and show no move after the first. */
class SecondReadingsTest {
    private static final int MONITORS = 150;
    private static final int ORDERS = 20;

    private final Town town = new Town(Kind.AIR_MONITOR, MONITORS);
    private final double[] levels = new Random(1).doubles(MONITORS, 16, 24).toArray();
    private double jitter = 0.03;

    @ParameterizedTest
    @CsvSource({
        "0, 7.5, 50, 2000",
        "2, 7.5, 50, 100",
        "2, 7.5, 50, 2000",
        "2, 3, 50, 100",
        "2, 7.5, 8, 2000",
        "2, 7.5, 8, 10000"
    })
    void theUnreadAreNotRejected(int ageHours, double factor, int chosen, long gapMillis) {
        live(ageHours);

        assertThat(ordersThatForget(factor, chosen, gapMillis, LearningRules.CURRENT))
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"2, 3, 50, 100", "0, 7.5, 50, 2000"})
    void norIfReadingsJitterByATenth(int ageHours, double factor, int chosen, long gapMillis) {
        jitter = 0.1;

        theUnreadAreNotRejected(ageHours, factor, chosen, gapMillis);
    }

    @Test
    void norIfTheyJitterByAFifth() {
        jitter = 0.2;

        theUnreadAreNotRejected(2, 3, 50, 100);
    }

    @Test
    void anOldLogEntryIsLearntAsOtherReplicasHaveLearntIt() {
        live(2);

        assertThat(ordersThatForget(7.5, 50, 100, LearningRules.FORGETFUL)).isNotEmpty();
    }

    @Test
    void aRiseWhereTheFrontComesLateSuggestsNoFall() {
        SensorModel model = new SensorModel(Kind.AIR_MONITOR);
        model.observe(20, Town.START);
        Predictor predictor = new Predictor(model);
        predictor.predict(ModelInternals.untrained(Kind.AIR_MONITOR), 0);
        ShiftResponse sensor = ShiftResponse.of(model, predictor.curve, new Scale());
        sensor.east = 1;
        sensor.lookAt(Town.START + 3000);
        ChangepointHypothesis hypothesis = new ChangepointHypothesis(1);
        hypothesis.uptake.time(1, 0, 1, 0);
        assertThat(hypothesis.uptake.delayMillis(1, 0)).isGreaterThan(3000);
        List<Move> moves = new ArrayList<>();

        sensor.suggest(hypothesis, 150, Town.START + 2000, LearningRules.CURRENT, new ShiftResponse.Suggestions() {
            @Override
            public void add(ChangepointHypothesis before, Move move, float likelihood) {
                moves.add(move);
            }

            @Override
            public void revise(ChangepointHypothesis without, Move move, float likelihood) {
                moves.add(move);
            }
        });

        assertThat(moves).anyMatch(move -> !move.isStep()).allMatch(move -> move.size() > 0);
    }

    private void live(int hours) {
        Random noise = new Random(2);
        double[] drifts = new double[MONITORS];
        town.weather = (slot, _) -> {
            drifts[slot] = 0.98 * drifts[slot] + 0.018 * noise.nextGaussian();
            return levels[slot] + 20 * drifts[slot];
        };
        town.loadHistory(1);
        town.run(hours * Town.HOUR, 6);
    }

    private List<Integer> ordersThatForget(double factor, int chosen, long gapMillis, LearningRules rules) {
        Forecaster calm = town.forecaster;
        long stormMillis = town.now + Town.MINUTE;
        List<Integer> forgetful = new ArrayList<>();
        for (int seed = 0; seed < ORDERS; seed++) {
            Random random = new Random(seed);
            town.now = stormMillis;
            town.forecaster = calm;
            town.forecaster = town.restored();
            List<Integer> order =
                    new ArrayList<>(IntStream.range(0, MONITORS).boxed().toList());
            Collections.shuffle(order, random);
            for (int read = 0; read < 3 * chosen && !forgetful.contains(seed); read++) {
                int slot = order.get(read % chosen);
                town.now += gapMillis;
                double value = factor * levels[slot] * Math.exp(jitter * random.nextGaussian());
                town.forecaster.learn(slot, value, town.now, rules);
                if (read >= chosen && rejected(order.subList(chosen, MONITORS), factor) > MONITORS / 10) {
                    forgetful.add(seed);
                }
            }
        }
        return forgetful;
    }

    /** How many are given under 5% for having gone half of the way. */
    private long rejected(List<Integer> slots, double factor) {
        return slots.stream()
                .filter(slot ->
                        town.forecaster.probability(slot, Range.atLeast(levels[slot] * (1 + factor) / 2), town.now)
                                < 0.05)
                .count();
    }
}
