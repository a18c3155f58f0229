package org.harbinger.lab.trial;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.harbinger.field.scenario.Scenario;
import org.harbinger.field.world.World;
import org.harbinger.lab.evidence.FaultLog;
import org.harbinger.lab.evidence.Outcome;
import org.harbinger.lab.evidence.QueryRecord;
import org.harbinger.lab.evidence.Witness;
import org.harbinger.lab.load.QuerySender;
import org.harbinger.lab.load.Schedule;
import org.harbinger.lab.report.Latency;
import org.harbinger.lab.report.QueryBook;
import org.harbinger.lab.traffic.Slot;
import org.harbinger.lab.traffic.Traffic;

/**
 * Finds the most queries a second that stay inside the latency bounds. It raises the rate by half until a step fails,
 * then halves the gap three times. Answers are still sampled, so the promises are checked at every rate.
 */
final class RisingRate {
    private static final long STEP_MILLIS = 15_000;
    private static final long REST_MILLIS = 2000;
    private static final long LEAD_IN_MILLIS = 4000;
    private static final double RISE = 1.5;
    private static final int HALVINGS = 3;

    record Step(
            double perS,
            boolean insideBounds,
            double perCoreS,
            double kilobytesEach,
            long failed,
            Map<String, Latency> latencyMs) {}

    /** {@code bestPerS} is 0 if no step was inside the bounds. */
    record Result(double bestPerS, double perCoreS, List<Step> steps) {}

    private final World world;
    private final HttpCluster http;
    private final Schedule schedule;
    private final Meter meter;
    private final Witness recorder;
    private final Consumer<String> progress;

    RisingRate(
            World world,
            HttpCluster http,
            Schedule schedule,
            Meter meter,
            Witness recorder,
            Consumer<String> progress) {
        this.world = world;
        this.http = http;
        this.schedule = schedule;
        this.meter = meter;
        this.recorder = recorder;
        this.progress = progress;
    }

    Result run(double sampledPerSecond) {
        List<Step> steps = new ArrayList<>();
        double best = 0;
        double perCoreSecond = 0;
        double tooMuch = Double.POSITIVE_INFINITY;
        double rate = world.scenario().traffic().queriesPerSecond();
        for (int halvings = 0; halvings <= HALVINGS; halvings += Double.isFinite(tooMuch) ? 1 : 0) {
            Step step = step(rate, STEP_MILLIS, sampledPerSecond);
            steps.add(step);
            if (step.insideBounds()) {
                best = rate;
                perCoreSecond = step.perCoreS();
            } else {
                tooMuch = rate;
            }
            rate = Math.rint(Double.isFinite(tooMuch) ? (best + tooMuch) / 2 : rate * RISE) + 1;
        }
        return new Result(best, perCoreSecond, steps);
    }

    /** The first seconds, in which connections are opened, are not counted. */
    Step step(double rate, long millis, double sampledPerSecond) {
        Scenario calm = Traffic.atRate(world.scenario(), rate).withEvents(List.of());
        long fromMillis = schedule.nowNanos() / 1_000_000 + REST_MILLIS;
        long measuredMillis = fromMillis + LEAD_IN_MILLIS;
        Traffic traffic = new Traffic(
                calm, world.city(), fromMillis, measuredMillis + millis, sampledPerSecond / rate, Slot.ONLY);
        QueryBook book = new QueryBook(new FaultLog());
        CompletableFuture<Meter.Reading> first = schedule.at(measuredMillis).thenApplyAsync(_ -> meter.read());
        CompletableFuture<Meter.Reading> last =
                schedule.at(measuredMillis + millis).thenApplyAsync(_ -> meter.read());
        http.await(QuerySender.send(schedule, traffic, new Witness() {
            @Override
            public void outcome(Outcome outcome) {
                if (schedule.timeline().scenarioMillis(outcome.plannedMillis()) >= measuredMillis) {
                    book.add(outcome);
                }
            }

            @Override
            public void exchange(QueryRecord exchange) {
                recorder.exchange(exchange);
            }
        }));
        Meter.Use use = Meter.Use.between(http.await(first), http.await(last));
        long answered = book.totals().sent() - book.totals().failed();
        double perCoreSecond = answered / use.cpuSeconds();
        Step step = new Step(
                rate,
                book.isInsideBounds(),
                perCoreSecond,
                use.answerBytes() / 1e3 / Math.max(1, answered),
                book.totals().failed(),
                book.latencies());
        List<String> p99s = step.latencyMs().entrySet().stream()
                .map(entry -> entry.getKey() + " " + entry.getValue().p99())
                .toList();
        progress.accept(String.format(
                Locale.ROOT,
                "%,.0f a second is %s the bounds: %,.0f a core-second, %.0f kB each, %d failed, p99 in ms %s",
                rate,
                step.insideBounds() ? "inside" : "outside",
                perCoreSecond,
                step.kilobytesEach(),
                step.failed(),
                p99s));
        return step;
    }
}
