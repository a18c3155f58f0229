package org.harbinger.core.forecast;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.harbinger.api.Family;
import org.harbinger.api.Kind;
import org.harbinger.api.Range;
import org.harbinger.core.search.ForecastTime;
import org.junit.jupiter.api.Test;

/** A thread works out the forecasts of every shard of a kind in one scratch, which must carry nothing from one to the next. */
class BorrowedScratchTest {
    private static final int SENSORS = 300;

    @Test
    void shardsThatShareAThreadStateWhatEachWouldOnAFreshOne() {
        List<float[]> shared = chances(Supplier::get);
        List<float[]> apart = chances(search -> CompletableFuture.supplyAsync(
                        search, task -> Thread.ofPlatform().start(task))
                .join());

        assertThat(shared).containsExactlyElementsOf(apart);
    }

    /** Two towns of one kind, whose storms and scales differ. */
    private static List<float[]> chances(Function<Supplier<float[]>, float[]> thread) {
        Kind kind = new Kind("k", "", Family.CONTINUOUS, 0, 1000);
        List<Town> towns = List.of(new Town(kind, SENSORS, 1), new Town(kind, SENSORS, 2));
        towns.getLast().liveliness = 20;
        towns.forEach(town -> town.run(Town.HOUR, 30));
        towns.getFirst().weather = (_, calm) -> 2 * calm;
        towns.getLast().weather = (_, calm) -> calm + 12;
        int[] slots = IntStream.range(0, SENSORS).toArray();
        List<float[]> all = new ArrayList<>();
        for (int round = 0; round < 40; round++) {
            long leadMillis = round % 2 * 40 * Town.MINUTE;
            for (Town town : towns) {
                town.run(5_000, 30);
                all.add(thread.apply(() -> {
                    float[] out = new float[SENSORS];
                    ForecastTime time = new ForecastTime(town.now, town.now + leadMillis);
                    town.forecaster.probabilities(slots, 0, SENSORS, Range.atLeast(28), time, out);
                    return out;
                }));
            }
        }
        return all;
    }
}
