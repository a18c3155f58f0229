package org.harbinger.core.forecast.model;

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
import java.util.stream.LongStream;
import org.harbinger.api.Family;
import org.harbinger.api.Kind;
import org.harbinger.core.forecast.ForecasterTest;
import org.harbinger.core.forecast.Town;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

@Tag("fast")
class SamplingTest {
    static final List<Kind> FAMILIES = ForecasterTest.FAMILIES.stream()
            .filter(kind -> kind.family() != Family.TWO_STATE)
            .toList();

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
    void aLoggedValueHoldsUntilTheNextRowAndTheLastIsNoYoungerThanItsRow() {
        Sampling sampling = new Sampling(Kind.PARKING_BAY.family(), Sampling.Rows.CHANGES);
        record(Kind.PARKING_BAY, (_, changed) -> changed).forEach(sampling::note);
        History quiet = History.ofSamples(new long[] {START}, new double[] {1});
        History lost = History.ofSamples(new long[] {START, START + HOUR}, new double[] {1, Double.NaN});
        History changed = History.ofSamples(new long[] {START, START + HOUR}, new double[] {1, 0});
        assertThat(sampling.interpret(quiet).lastSampleMillis()).isEqualTo(START);
        assertThat(sampling.interpret(lost).lastSampleMillis()).isEqualTo(START);
        assertThat(sampling.interpret(changed).lastSampleMillis()).isEqualTo(START + HOUR);
        assertThat(sampling.interpret(changed).cursor(START).seek(START + 1)).isEqualTo(START + MINUTE);
    }

    @Test
    void aFewSamplesWithADropoutAreNoLog() {
        Sampling sampling = new Sampling(Kind.AIR_MONITOR.family(), null);
        SplittableRandom random = new SplittableRandom(1);
        long[] timesMillis = LongStream.of(0, 1, 2, 3, 4, 7, 8, 9, 10, 11)
                .map(quarter -> START + quarter * 15 * MINUTE)
                .toArray();
        for (int monitor = 0; monitor < 50; monitor++) {
            sampling.note(
                    History.ofSamples(timesMillis, random.doubles(10, 27, 33).toArray()));
        }
        assertThat(sampling.isLog()).isFalse();
    }

    private static boolean isLog(Kind kind, Recorder recorder) {
        Sampling sampling = new Sampling(kind.family(), null);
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
