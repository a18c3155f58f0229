package org.harbinger.peers;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.harbinger.api.Answer;
import org.harbinger.api.Area;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.client.HarbingerClient;
import org.harbinger.field.world.Timeline;
import org.harbinger.field.world.World;
import org.harbinger.lab.plain.Sending;
import org.harbinger.lab.report.ReportFiles;
import org.harbinger.lab.traffic.Traffic;
import org.harbinger.lab.trial.Curve;
import org.harbinger.lab.trial.HttpCluster;
import org.harbinger.lab.trial.Spell;
import org.harbinger.wire.Format;
import org.harbinger.wire.Json;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.node.ObjectNode;

/**
 * Takes a front's {@link Curve} as a trial would, then stops the updates and checks a sample of answers. It prints the
 * figures under the names that a trial's report uses.
 */
@Command(name = "measure")
@SuppressWarnings("NullAway.Init") // Set by picocli.
final class PeerRun implements Callable<Integer> {
    private static final int CHECKED_QUERIES = 500;

    @Mixin
    Peers.CityOptions city;

    @Option(names = "--url", required = true)
    String url;

    @Option(names = "--pid", required = true, description = "A process that serves. Its descendants count too.")
    List<Long> pids;

    @Option(names = "--rate", required = true)
    double queriesPerSecond;

    @Option(names = "--then", split = ",", description = "The spells to time, each RATE:SECONDS[:FORM].")
    List<String> spells = List.of();

    @Option(names = "--client", required = true)
    Sending.Client sender;

    @Option(names = "--client-threads", required = true)
    int threads;

    @Option(names = "--engine", required = true)
    Front.Engine engine;

    @Override
    public Integer call() throws IOException, InterruptedException {
        List<Spell> timed = spells.stream().map(Spell::parse).toList();
        ReadingStream readings = city.readings();
        World world = readings.world();
        ObjectNode report = ReportFiles.JSON.createObjectNode();
        try (HttpCluster http = new HttpCluster(List.of(url), "", new Sending(sender, Format.JSON, false, threads))) {
            Curve curve =
                    new Curve(world, http, new Timeline(System.currentTimeMillis()), () -> pids, System.err::println);
            report.putPOJO("curve", curve.run(queriesPerSecond, timed, false));
            report.putPOJO("failed_searches", http.tally().failures());
        }
        Feed.Fed fed = stopFeed();
        report.putPOJO("feed", fed);
        if (engine != Front.Engine.FLOOR) {
            Traffic traffic = Traffic.of(world.scenario(), world.city(), 0, 0);
            report.put("answers_checked", check(new Scan(readings.allAfter(fed.updates())), traffic));
            report.put("passed", true);
        }
        System.out.println(ReportFiles.JSON.writeValueAsString(report));
        return 0;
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
}
