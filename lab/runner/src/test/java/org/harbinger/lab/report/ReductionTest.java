package org.harbinger.lab.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.harbinger.api.Label;
import org.harbinger.api.Rows;
import org.harbinger.field.scenario.Scenario;
import org.harbinger.field.world.World;
import org.harbinger.lab.check.Verdict;
import org.harbinger.lab.score.Share;
import org.harbinger.lab.traffic.Slot;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReductionTest {
    private static final World WORLD = World.load(Scenario.parse("""
            name: reduced
            seed: 2
            start: "Tue 10:00"
            history: 0s
            duration: 5m
            city: {sensors: 1000, gateways: 2, width_km: 2, centres: 1, mix: {bike-dock: 1}}
            radio: {median_ms: 120, p99_ms: 900, loss: 0, dead_sensors: 0.01, gateway_reads_per_s: 50}
            traffic:
              queries_per_s: 20
              clients: 4
              place_skew: 1.1
              queries:
                - {share: 0.5, kind: bike-dock, radius_m: [200], min: [5], mode: reliable}
                - {share: 0.49, kind: bike-dock, radius_m: [500], min: [1], mode: top, limit: 5}
                - {share: 0.01, kind: bike-dock, min: [5], mode: count}
            """, "reduced"), null);

    @TempDir
    Path folder;

    private record Both(Report raw, Report reduced) {}

    private Both check(Consumer<Rows> spoilSecondLoad) throws IOException {
        MadeUpLogs logs = new MadeUpLogs(WORLD);
        Path raw = folder.resolve("raw");
        for (int part = 0; part < 2; part++) {
            logs.writeField(raw.resolve("field" + part), part);
            logs.writeLoad(raw.resolve("load" + part), new Slot(part, 2), 1, part == 0 ? _ -> {} : spoilSecondLoad);
        }
        Report whole = Review.of(WORLD, List.of(raw));
        Files.copy(raw.resolve("load0/load-0.registry.gz"), raw.resolve("load1/load-0.registry.gz"));
        for (String machine : List.of("field0", "field1", "load0", "load1")) {
            Reduction.write(
                    () -> WORLD,
                    List.of(raw.resolve(machine)),
                    folder.resolve("reduced").resolve(machine));
        }
        return new Both(whole, Review.of(WORLD, List.of(folder.resolve("reduced"))));
    }

    @Test
    void givesTheSameVerdictFromFarLess() throws IOException {
        Both both = check(_ -> {});

        assertThat(both.raw().promises().freshness().checked()).isPositive();
        assertThat(both.reduced().promises()).isEqualTo(both.raw().promises());
        assertThat(both.reduced().contacts()).isEqualTo(both.raw().contacts());
        assertThat(both.reduced().queries()).isEqualTo(both.raw().queries());
        assertThat(both.reduced().score().verified())
                .isEqualTo(both.raw().score().verified())
                .isNotEqualTo(Share.NONE);
        assertThat(both.reduced().score().errorsOf("bike-dock").missedShare())
                .isPositive()
                .isCloseTo(both.raw().score().errorsOf("bike-dock").missedShare(), within(1e-9));
        assertThat(Files.size(folder.resolve("reduced/load1/load-1-reduced.answers.gz")))
                .isLessThan(Files.size(folder.resolve("raw/load1/load-1.answers.gz")) / 3);
    }

    @Test
    void checksTheOtherSensorsWhenAGatewaysLogIsLost() throws IOException {
        long cases = check(_ -> {}).reduced().promises().freshness().checked();
        List<Path> left = Stream.of("field0", "load0", "load1")
                .map(folder.resolve("reduced")::resolve)
                .toList();

        assertThat(Review.of(WORLD, left).promises().freshness().violations()).isPositive();
        Verdict told = Review.of(WORLD, left, Set.of(1)).promises().freshness();
        assertThat(told.violations()).isZero();
        assertThat(told.checked()).isStrictlyBetween(0L, cases);
    }

    @Test
    void stillCatchesABrokenPromiseOfEachSort() throws IOException {
        int[] answers = {0};
        Both both = check(rows -> {
            if (++answers[0] % 100 == 0 && rows.size() > 5) {
                rows.setReading(0, rows.value(0) + 1, rows.seq(0), 0);
                rows.setLabel(1, Label.VERIFIED_MATCH);
                rows.add(rows, 2);
            }
        });

        for (String promise : List.of("freshness", "completeness", "monotonic")) {
            assertThat(both.reduced().promises().byName().get(promise).violations())
                    .as(promise)
                    .isPositive()
                    .isEqualTo(both.raw().promises().byName().get(promise).violations());
        }
    }
}
