package org.harbinger.lab.replay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.harbinger.api.Kind;
import org.harbinger.api.Quality;
import org.harbinger.core.forecast.model.Fitter;
import org.harbinger.core.forecast.model.History;
import org.harbinger.field.scenario.Scenario;
import org.harbinger.field.world.Timeline;
import org.harbinger.field.world.World;
import org.harbinger.lab.load.ClusterUnderTest.Model;
import org.harbinger.lab.load.ModelCache;
import org.harbinger.lab.load.Schedule;
import org.harbinger.lab.report.Report;
import org.harbinger.lab.score.ErrorSums;
import org.junit.jupiter.api.Test;

/** What the servers tell the operator about their answers, beside what the field knows. */
class EstimateTest {
    private static final long MINUTE_MILLIS = 60_000;
    private static final World WORLD = World.load(Scenario.parse("""
            name: docks
            seed: 6
            start: "Tue 08:00"
            history: 3d
            duration: 4h
            city: {sensors: 1500, gateways: 2, width_km: 6, centres: 1, mix: {bike-dock: 1}}
            radio: {median_ms: 120, p99_ms: 900, loss: 0.03, dead_sensors: 0, gateway_reads_per_s: 50}
            traffic:
              queries_per_s: 3
              clients: 2
              place_skew: 0.5
              queries:
                - {share: 0.3, kind: bike-dock, radius_m: [1000], min: [1, 5], mode: top, limit: 5}
                - {share: 0.7, kind: bike-dock, radius_m: [1000], min: [3, 5], mode: reliable, wait_ms: 0}
            """, "docks"), null);
    private static final ModelCache MODELS =
            new ModelCache(WORLD, Timeline.virtual(WORLD.scenario()), Fitter.Effort.QUICK, null);

    private final Replay replay = new Replay(
            WORLD, MODELS, Replay.Setup.production(1, Duration.ofMinutes(5), 1).sizedFor(WORLD.scenario()));

    @Test
    void theEstimateIsWithinAFifthOfTheScore() {
        Report report = replay.run();

        ErrorSums scored = report.score().errorsOf("bike-dock");
        Quality estimate = replay.estimates().getFirst();
        assertThat(estimate.day().missed()).isCloseTo(scored.missedShare(), withinPercentage(20));
        assertThat(estimate.day().wrong()).isCloseTo(scored.falseShare(), withinPercentage(20));
        assertThat(estimate.warning()).isNull();
    }

    @Test
    void modelsFittedOnAFrozenFeedAreNoticedWithinTenMinutes() {
        replay.setUp();
        SimClient client = replay.client();
        Schedule schedule = new Schedule(client, replay.timeline());
        CompletableFuture<?> playing = replay.play(null);
        client.await(schedule.at(60 * MINUTE_MILLIS));
        assertThat(estimate().warning()).isNull();

        List<History> frozen = IntStream.range(0, 20).mapToObj(this::frozenAt).toList();
        Fitter fitter = Fitter.train(Kind.BIKE_DOCK, frozen, Fitter.Effort.QUICK, 1);
        List<byte[]> still = frozen.stream().map(fitter::fitSensor).toList();
        List<Model> models = new ArrayList<>();
        IntStream.range(0, 1500)
                .forEach(dock -> models.add(new Model(WORLD.city().id(dock), still.get(dock % 20))));
        client.await(client.putKindModel("bike-dock", fitter.kindModel()));
        client.await(client.putModels(models));
        client.await(schedule.at(70 * MINUTE_MILLIS));

        assertThat(estimate().warning()).as("%s", estimate()).isNotNull();
        playing.cancel(false);
    }

    private History frozenAt(int bikes) {
        long[] times = LongStream.range(0, 2000)
                .map(poll -> replay.timeline().unixMillis(60 * MINUTE_MILLIS + (poll - 1999) * 121_000))
                .toArray();
        return History.ofSamples(
                times, LongStream.of(times).mapToDouble(_ -> bikes).toArray());
    }

    private Quality estimate() {
        return replay.client()
                .await(replay.client().call(node -> node.quality().everywhere()))
                .getFirst();
    }
}
