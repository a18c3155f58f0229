package org.harbinger.core.forecast;

import static org.assertj.core.api.Assertions.assertThat;
import static org.harbinger.core.forecast.Town.DAY;
import static org.harbinger.core.forecast.Town.HOUR;
import static org.harbinger.core.forecast.Town.MINUTE;
import static org.harbinger.core.forecast.Town.START;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.harbinger.api.Kind;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

class SamplingTest {
    static final List<Kind> FAMILIES = ForecasterTest.FAMILIES;

    /** Decides, once a minute, whether a row is written. */
    interface Recorder {
        boolean writes(long sinceRowMillis, boolean changed);
    }

    @ParameterizedTest
    @FieldSource("FAMILIES")
    void aLogOfChangesIsToldFromSamplesAtAnySpacing(Kind kind) {
        SplittableRandom random = new SplittableRandom(1);
        assertThat(isLog(kind, (_, changed) -> changed)).isTrue();
        assertThat(isLog(kind, (since, changed) -> changed || since >= HOUR)).isTrue();
        assertThat(isLog(kind, (since, _) -> since >= 5 * MINUTE)).isFalse();
        assertThat(isLog(kind, (since, _) -> since >= 6 * HOUR)).isFalse();
        assertThat(isLog(kind, (_, _) -> random.nextInt(10) == 0)).isFalse();
        assertThat(isLog(kind, (_, _) -> random.nextInt(200) == 0)).isFalse();
    }

    @Test
    void aLoggedValueHoldsUntilAGapOrTheEndOfTheFile() {
        Sampling sampling = new Sampling();
        record(Kind.PARKING_BAY, (_, changed) -> changed).forEach(sampling::note);
        History quiet = History.ofSamples(new long[] {START}, new double[] {1});
        History lost = History.ofSamples(new long[] {START, START + HOUR}, new double[] {1, Double.NaN});
        assertThat(sampling.interpret(quiet).lastSampleMillis()).isBetween(START + 3 * DAY - HOUR, START + 3 * DAY);
        assertThat(sampling.interpret(lost).lastSampleMillis()).isEqualTo(START + HOUR - MINUTE);
    }

    private static boolean isLog(Kind kind, Recorder recorder) {
        Sampling sampling = new Sampling();
        List<History> histories = record(kind, recorder);
        histories.forEach(sampling::note);
        assertThat(histories.stream().filter(rows -> (sampling.interpret(rows) != rows) != sampling.isLog()))
                .isEmpty();
        return sampling.isLog();
    }

    private static List<History> record(Kind kind, Recorder recorder) {
        Town town = new Town(kind, 30);
        return IntStream.range(0, town.size)
                .mapToObj(slot -> {
                    LongArrayList times = new LongArrayList();
                    DoubleArrayList values = new DoubleArrayList();
                    for (town.now = START; town.now <= START + 3 * DAY; town.now += MINUTE) {
                        double value = Math.rint(5 * town.truth(slot)) / 5;
                        if (times.isEmpty()
                                || recorder.writes(town.now - times.topLong(), value != values.topDouble())) {
                            times.add(town.now);
                            values.add(value);
                        }
                    }
                    return History.ofSamples(times.toLongArray(), values.toDoubleArray());
                })
                .toList();
    }
}
