package org.harbinger.lab.trial;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.WireNames;
import org.harbinger.field.scenario.Scenario;
import org.harbinger.field.world.Timeline;
import org.harbinger.field.world.World;
import org.harbinger.lab.evidence.Outcome;
import org.harbinger.lab.evidence.QueryRecord;
import org.harbinger.lab.evidence.Witness;
import org.harbinger.lab.load.QuerySender;
import org.harbinger.lab.load.Schedule;
import org.harbinger.lab.plain.Sending;
import org.harbinger.lab.report.StageBook;
import org.harbinger.lab.traffic.Slot;
import org.harbinger.lab.traffic.Traffic;

/** Sends one load's part of the {@link Stage}s. Each is timed apart, and its sampled answers are checked with the rest. */
final class StagedTraffic implements AutoCloseable {
    private record Route(int servers, Sending.Client client) {}

    private final World world;
    private final Trial.Options options;
    private final List<String> urls;
    private final String token;
    private final Map<Route, HttpCluster> clusters = new HashMap<>();
    private final List<StageBook> books = new ArrayList<>();

    StagedTraffic(World world, Trial.Options options, List<String> urls, String token) {
        this.world = world;
        this.options = options;
        this.urls = urls;
        this.token = token;
    }

    /** The first {@code servers}, through one kind of client. Stages that agree in both share connections. */
    HttpCluster cluster(int servers, Sending.Client client) {
        Sending usual = options.sending();
        return clusters.computeIfAbsent(
                new Route(servers, client),
                _ -> new HttpCluster(
                        urls.subList(0, servers),
                        token,
                        new Sending(client, usual.format(), usual.gzip(), usual.threads())));
    }

    /** Completes when the last stage's last request has ended. {@code recorder} is called from several threads. */
    CompletableFuture<Void> send(List<Stage> stages, Timeline timeline, Slot slot, Witness recorder) {
        List<CompletableFuture<Void>> sent = new ArrayList<>();
        long fromMillis = world.scenario().durationMillis();
        int serversBefore = Integer.MAX_VALUE;
        for (Stage stage : stages) {
            long toMillis = fromMillis + stage.seconds() * 1000L;
            Scenario calm =
                    Traffic.atRate(world.scenario(), stage.queriesPerSecond()).withEvents(List.of());
            double sampleShare = options.sampledPerSecond() / stage.queriesPerSecond();
            StageBook book = new StageBook(
                    stage.servers(),
                    WireNames.of(stage.client()),
                    timeline.unixMillis(fromMillis),
                    timeline.unixMillis(toMillis));
            books.add(book);
            sent.add(QuerySender.send(
                    new Schedule(cluster(Math.min(serversBefore, stage.servers()), stage.client()), timeline),
                    new Traffic(calm, world.city(), fromMillis, toMillis, sampleShare, slot),
                    new Witness() {
                        @Override
                        public void outcome(Outcome outcome) {
                            book.add(outcome);
                        }

                        @Override
                        public void exchange(QueryRecord exchange) {
                            recorder.exchange(exchange);
                        }
                    }));
            fromMillis = toMillis;
            serversBefore = stage.servers();
        }
        return CompletableFuture.allOf(sent.toArray(CompletableFuture[]::new));
    }

    /** How many searches have failed, by cause. */
    Map<String, Long> failures() {
        Map<String, Long> all = new TreeMap<>();
        clusters.values()
                .forEach(cluster ->
                        cluster.tally().failures().forEach((cause, count) -> all.merge(cause, count, Long::sum)));
        return all;
    }

    List<StageBook> books() {
        return books;
    }

    @Override
    public void close() {
        clusters.values().forEach(HttpCluster::close);
    }
}
