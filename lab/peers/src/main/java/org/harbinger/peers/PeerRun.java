package org.harbinger.peers;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.harbinger.api.Answer;
import org.harbinger.api.Area;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.client.HarbingerClient;
import org.harbinger.field.scenario.Scenario;
import org.harbinger.field.world.City;
import org.harbinger.field.world.Timeline;
import org.harbinger.lab.evidence.FaultLog;
import org.harbinger.lab.evidence.Outcome;
import org.harbinger.lab.evidence.Witness;
import org.harbinger.lab.load.QuerySender;
import org.harbinger.lab.load.Schedule;
import org.harbinger.lab.report.QueryBook;
import org.harbinger.lab.traffic.Slot;
import org.harbinger.lab.traffic.Traffic;
import org.harbinger.lab.trial.HttpCluster;
import org.harbinger.lab.trial.Sending;
import org.harbinger.lab.trial.Spell;
import org.harbinger.wire.Format;
import org.harbinger.wire.Json;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.node.ObjectNode;

/**
 * Sends a scenario's traffic to a front as a trial would, then stops the updates and checks a sample of answers. It
 * prints the figures under the names that a trial's report uses.
 */
@Command(name = "measure")
@SuppressWarnings("NullAway.Init") // Set by picocli.
final class PeerRun implements Callable<Integer> {
    /** As many as a trial is given. */
    private static final int CLIENT_THREADS = 14;

    /** A cold client that meets the full rate falls behind, and is then too slow ever to catch up. */
    private static final long GENTLE_SECONDS = 15;

    private static final long LEAD_IN_SECONDS = 4;

    private static final int CHECKED_QUERIES = 500;
    private static final double CLOCK_TICKS_PER_SECOND = 100;

    @Mixin
    Peers.CityOptions city;

    @Option(names = "--url", required = true)
    String url;

    @Option(names = "--pid", required = true, description = "A process that serves. Its descendants count too.")
    List<Long> pids;

    @Option(names = "--rate", required = true)
    double queriesPerSecond;

    @Option(names = "--warm-up-s", required = true)
    long warmUpSeconds;

    @Option(names = "--duration-s", required = true)
    long durationSeconds;

    @Option(names = "--then", split = ",", description = "Later spells, each RATE:SECONDS.")
    List<String> spells = List.of();

    @Option(names = "--client")
    Sending.Client sender = Sending.Client.JAVA;

    /** The counters at one moment. */
    private record Use(List<Double> cpuSeconds, long answerBytes) {}

    @Override
    public Integer call() throws IOException, InterruptedException {
        ReadingStream readings = city.readings();
        Scenario scenario = Traffic.atRate(readings.world().scenario(), queriesPerSecond);
        City sensors = readings.world().city();
        ObjectNode report;
        try (HttpCluster http =
                new HttpCluster(List.of(url), "", new Sending(sender, Format.JSON, false, CLIENT_THREADS))) {
            play(http, readings, queriesPerSecond / 4, 0, GENTLE_SECONDS);
            report = play(http, readings, queriesPerSecond, warmUpSeconds, durationSeconds);
            for (Spell spell : spells.stream().map(Spell::parse).toList()) {
                report.withArrayProperty("spells")
                        .add(play(http, readings, spell.perS(), LEAD_IN_SECONDS, spell.seconds()));
            }
        }
        Feed.Fed fed = stopFeed();
        report.putPOJO("feed", fed);
        report.put(
                "answers_checked",
                check(new Scan(readings.allAfter(fed.updates())), Traffic.of(scenario, sensors, 0, 0)));
        System.out.println(Json.MAPPER.writeValueAsString(report.put("passed", true)));
        return 0;
    }

    private ObjectNode play(HttpCluster http, ReadingStream readings, double rate, long warmSeconds, long seconds) {
        Scenario scenario = Traffic.atRate(readings.world().scenario(), rate);
        Traffic traffic =
                new Traffic(scenario, readings.world().city(), -warmSeconds * 1000, seconds * 1000, 0, Slot.ONLY);
        Timeline timeline = new Timeline(System.currentTimeMillis() + (1 + warmSeconds) * 1000);
        Schedule schedule = new Schedule(http, timeline);
        Supplier<Use> meter =
                () -> new Use(pids.stream().map(PeerRun::cpuSeconds).toList(), http.answerBytes());
        CompletableFuture<Use> atStart = schedule.at(0).thenApplyAsync(_ -> meter.get());
        CompletableFuture<Use> atEnd = schedule.at(seconds * 1000).thenApplyAsync(_ -> meter.get());
        QueryBook book = new QueryBook(new FaultLog());
        http.await(QuerySender.send(schedule, traffic, new Witness() {
            @Override
            public void outcome(Outcome outcome) {
                if (outcome.plannedMillis() >= timeline.originUnixMillis()) {
                    book.add(outcome);
                }
            }
        }));
        return describe(book, http.await(atStart), http.await(atEnd), seconds).put("per_s", rate);
    }

    private ObjectNode describe(QueryBook book, Use first, Use last, long seconds) {
        ObjectNode report = Json.MAPPER.createObjectNode();
        ObjectNode servers = report.putObject("servers").put("answer_bytes", last.answerBytes() - first.answerBytes());
        double cpuSeconds = 0;
        for (int i = 0; i < pids.size(); i++) {
            double used = last.cpuSeconds().get(i) - first.cpuSeconds().get(i);
            servers.withArrayProperty("cores").add(used / seconds);
            cpuSeconds += used;
        }
        ObjectNode queries = Json.MAPPER.valueToTree(book.totals());
        report.set(
                "queries",
                queries.put("per_core_s", (book.totals().sent() - book.totals().failed()) / cpuSeconds));
        return report.putPOJO("latency_ms", book.latencies());
    }

    private Feed.Fed stopFeed() throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(URI.create(url + Front.STOP_FEED_PATH))
                .POST(HttpRequest.BodyPublishers.noBody())
                .timeout(Duration.ofMinutes(1))
                .build();
        try (HttpClient client =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
            return Json.MAPPER.readValue(
                    client.send(request, HttpResponse.BodyHandlers.ofString()).body(), Feed.Fed.class);
        }
    }

    /** Checks the traffic's first circles, and a count and a listing of the whole city for each kind. */
    private int check(Scan scan, Traffic traffic) {
        List<Query> queries = new ArrayList<>();
        while (queries.size() < CHECKED_QUERIES && traffic.hasNext()) {
            Query query = traffic.next().query();
            if (query.area() instanceof Area.Circle) {
                queries.add(query);
            }
        }
        for (String kind : scan.byKind().keySet()) {
            queries.add(Query.of(kind, Area.EVERYWHERE, Range.atLeast(1), Mode.COUNT));
            queries.add(Query.of(kind, Area.EVERYWHERE, Range.atLeast(1), Mode.RELIABLE));
        }
        try (HarbingerClient client =
                HarbingerClient.to(url).format(Format.JSON).build()) {
            for (Query query : queries) {
                List<Answer> pages =
                        new ArrayList<>(List.of(client.search(query).join()));
                while (pages.getLast().nextCursor() != null) {
                    pages.add(client.search(query.withCursor(pages.getLast().nextCursor()))
                            .join());
                }
                scan.check(query, pages);
            }
        }
        return queries.size();
    }

    /** User and system time of a process and its descendants, those that have ended included. */
    private static double cpuSeconds(long pid) {
        ProcessHandle root = ProcessHandle.of(pid).orElseThrow();
        return Stream.concat(Stream.of(root), root.descendants())
                        .mapToLong(PeerRun::clockTicks)
                        .sum()
                / CLOCK_TICKS_PER_SECOND;
    }

    private static long clockTicks(ProcessHandle process) {
        try {
            String stat = Files.readString(Path.of("/proc/" + process.pid() + "/stat"));
            String[] afterName = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
            return Arrays.stream(afterName, 11, 15).mapToLong(Long::parseLong).sum(); // utime, stime, cutime, cstime
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
