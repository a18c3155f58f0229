package org.harbinger.lab.trial;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Refusal;
import org.harbinger.field.scenario.Scenario;
import org.harbinger.field.world.World;
import org.harbinger.index.calls.Futures;
import org.harbinger.lab.plain.Sending;
import org.harbinger.lab.report.Latency;
import org.harbinger.lab.speed.Step;
import org.harbinger.lab.traffic.Slot;
import org.harbinger.lab.traffic.Traffic;

/**
 * Measures what watches cost beside a scenario's traffic, against asking the same queries every five seconds in JSON. The traffic
 * flows for four spells: alone, with the watches, alone again, and with the polling. Its answers are not judged meanwhile.
 */
final class WatchTrial {
    private static final int TIMED_WATCHES = 300;
    private static final int OPENED_A_SECOND = 1_500;
    private static final long OPENING_SLACK_NANOS = 60_000_000_000L;

    /** After the last app has begun, so that the servers have compiled the new work. */
    private static final long SETTLING_NANOS = 20_000_000_000L;

    /**
     * One spell.
     *
     * @param cores over all servers, the scenario's traffic included
     * @param megabytesPerS of the bodies that the watches or the polling got
     * @param latencyMs of the scenario's traffic
     */
    record Cost(double cores, double megabytesPerS, long failures, Map<String, Latency> latencyMs) {}

    /** How the watches were opened, with no other traffic. If not {@code all} were, the rest of the result means little. */
    record Opening(boolean all, double seconds, long refusals) {}

    /** {@code cpuShare} and {@code bytesShare} are what watching adds, over what polling adds. */
    record Result(
            int watches,
            Opening opening,
            List<Cost> alone,
            Cost watching,
            Cost polling,
            double cpuShare,
            double bytesShare,
            Map<String, Latency> delayMs,
            long blindStatuses) {
        String describe() {
            if (!opening.all()) {
                return "the servers did not take all " + watches;
            }
            return String.format(
                    Locale.ROOT,
                    "%,d take %.0f%% of the CPU and %.1f%% of the bytes of asking every 5 s; %d failed; 99%% of pushes arrive in %.0f ms",
                    watches,
                    100 * cpuShare,
                    100 * bytesShare,
                    watching.failures(),
                    Objects.requireNonNull(delayMs.get("push")).p99());
        }
    }

    private final World world;
    private final List<String> urls;
    private final HttpCluster http;
    private final Sending sending;
    private final Meter meter;
    private final Curve traffic;

    WatchTrial(World world, List<String> urls, HttpCluster http, Sending sending, Meter meter, Curve traffic) {
        this.world = world;
        this.urls = urls;
        this.http = http;
        this.sending = sending;
        this.meter = meter;
        this.traffic = traffic;
    }

    /** Draws so many of a scenario's reliable queries that have an area, and that a watch can have. */
    static List<Query> draw(World world, int count) {
        Traffic mix = new Traffic(
                world.scenario().withEvents(List.of()), world.city(), 1, Long.MAX_VALUE / 2_000_000, 0, Slot.ONLY);
        List<Query> drawn = Stream.generate(() -> mix.next().query())
                .limit(1_000L * count)
                .filter(query ->
                        query.mode() == Mode.RELIABLE && !query.area().isEverywhere() && query.confidence() < 1)
                .limit(count)
                .map(query -> query.withLimit(Query.MAX_LIMIT))
                .toList();
        Refusal.require(drawn.size() == count, "--watches", "needs a scenario with reliable queries that have an area");
        return drawn;
    }

    Result run(List<Query> queries) {
        Cost before = spell(() -> 0, () -> 0);
        Opening opening;
        Cost watching;
        Map<String, Latency> delays;
        long blindStatuses;
        int timed = Math.min(TIMED_WATCHES, queries.size());
        try (WatchDelays timer = new WatchDelays(http, urls, queries.subList(0, timed));
                WatchCrowd crowd = new WatchCrowd(queries, urls, sending)) {
            opening = open(crowd, queries.size());
            http.await(Futures.after(http.loop(), SETTLING_NANOS));
            var _ = timer.takeDelays();
            var _ = timer.takeBlindStatuses();
            watching = spell(crowd::bytes, crowd::failures);
            delays = timer.takeDelays();
            blindStatuses = timer.takeBlindStatuses();
        }
        Cost after = spell(() -> 0, () -> 0);
        Cost polling;
        try (WatchCrowd crowd = new WatchCrowd(queries, urls, sending)) {
            crowd.poll();
            http.await(Futures.after(http.loop(), SETTLING_NANOS));
            polling = spell(crowd::bytes, crowd::failures);
        }
        // The cheaper spell alone is the baseline that is less kind to watches.
        double baseCores = Math.min(before.cores(), after.cores());
        return new Result(
                queries.size(),
                opening,
                List.of(before, after),
                watching,
                polling,
                (watching.cores() - baseCores) / (polling.cores() - baseCores),
                watching.megabytesPerS() / polling.megabytesPerS(),
                delays,
                blindStatuses);
    }

    private Opening open(WatchCrowd crowd, int watches) {
        long beganNanos = System.nanoTime();
        long pacedNanos = TimeUnit.SECONDS.toNanos(watches) / OPENED_A_SECOND;
        crowd.watch(pacedNanos);
        http.await(
                CompletableFuture.anyOf(crowd.allOpen(), Futures.after(http.loop(), pacedNanos + OPENING_SLACK_NANOS)));
        return new Opening(crowd.allOpen().isDone(), (System.nanoTime() - beganNanos) / 1e9, crowd.failures());
    }

    private Cost spell(LongSupplier bytes, LongSupplier failures) {
        Scenario scenario = world.scenario();
        Meter.Reading first = meter.read();
        long firstBytes = bytes.getAsLong();
        long firstFailures = failures.getAsLong();
        Step step = traffic.hold(
                new Spell(scenario.traffic().queriesPerSecond(), Math.ceilDiv(scenario.durationMillis(), 1000), null));
        Meter.Reading last = meter.read();
        double seconds = (last.nanos() - first.nanos()) / 1e9;
        return new Cost(
                Meter.Use.between(first, last).cpuSeconds() / seconds,
                (bytes.getAsLong() - firstBytes) / seconds / 1e6,
                failures.getAsLong() - firstFailures,
                step.latencyMs());
    }
}
