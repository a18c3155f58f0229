package org.harbinger.lab.trial;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.zip.GZIPOutputStream;
import org.harbinger.api.Answer;
import org.harbinger.api.Area;
import org.harbinger.api.Counts;
import org.harbinger.api.Label;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Rows;
import org.harbinger.field.scenario.Scenario;
import org.harbinger.field.world.Timeline;
import org.harbinger.field.world.World;
import org.harbinger.lab.evidence.Outcome;
import org.harbinger.lab.evidence.PlannedQuery;
import org.harbinger.lab.evidence.QueryRecord;
import org.harbinger.lab.evidence.Witness;
import org.harbinger.lab.load.Lane;
import org.harbinger.lab.load.QuerySender;
import org.harbinger.lab.load.Schedule;
import org.harbinger.lab.plain.Sending;
import org.harbinger.lab.traffic.Traffic;
import org.harbinger.wire.AnswerEncoder;
import org.harbinger.wire.Bytes;
import org.harbinger.wire.Format;
import org.harbinger.wire.SearchUrl;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Sends a scenario's traffic over real sockets to servers that give stock answers. */
@Timeout(120)
class PlainLoadTest {
    private static final String SCENARIO = """
            name: plain
            seed: 5
            start: "Tue 08:00"
            history: 1d
            duration: 1s
            city: {sensors: 1000, gateways: 1, width_km: 3, centres: 1, mix: {bike-dock: 1}}
            radio: {median_ms: 120, p99_ms: 900, loss: 0.03, dead_sensors: 0.005, gateway_reads_per_s: 50}
            traffic:
              queries_per_s: 30
              clients: 10
              place_skew: 1.1
              queries:
                - {share: 1, kind: bike-dock, radius_m: [500], min: [5], mode: reliable}
            events: []
            """;
    private static final Query ANY = Query.of("bike-dock", new Area.Circle(1, 1, 500), Range.atLeast(5), Mode.RELIABLE);
    private static final int ROWS = 1000;

    private final List<HttpServer> servers = new ArrayList<>();
    private final Queue<String> asked = new ConcurrentLinkedQueue<>();
    private final List<Outcome> outcomes = new ArrayList<>();
    private final List<QueryRecord> judged = new ArrayList<>();
    private final List<PlannedQuery> planned = new ArrayList<>();
    private World world;

    @BeforeEach
    void buildCity(@TempDir Path folder) throws IOException {
        world = World.load(Scenario.read(Files.writeString(folder.resolve("plain.yaml"), SCENARIO)), null);
        traffic().forEachRemaining(planned::add);
    }

    @AfterEach
    void stopServers() {
        servers.forEach(server -> server.stop(0));
    }

    @ParameterizedTest
    @CsvSource({"JSON, false, 1", "JSON, true, 3", "BINARY, false, 3"})
    void sendsEachPlannedQueryOnceAndKeepsTheRowsOfTheSample(Format format, boolean gzip, int threads)
            throws IOException {
        String url = serve(exchange -> answer(exchange, ROWS, true, null, 0));

        send(url, new Sending(Sending.Client.PLAIN, format, gzip, threads));

        assertThat(asked)
                .containsExactlyInAnyOrderElementsOf(planned.stream()
                        .map(request -> SearchUrl.of(request.query()))
                        .toList());
        assertThat(outcomes).hasSameSizeAs(planned).allMatch(outcome -> outcome.isWhole() && !outcome.large());
        assertThat(judged.stream().map(QueryRecord::request))
                .isNotEmpty()
                .hasSizeLessThan(planned.size())
                .containsExactlyInAnyOrderElementsOf(
                        planned.stream().filter(PlannedQuery::isJudged).toList());
        assertThat(judged)
                .allMatch(record -> record.pages().getFirst().answer().rows().size() == ROWS);
    }

    /** With many missing parts, the summary is longer than the end that is looked at first. */
    @ParameterizedTest
    @CsvSource({"false, 1", "false, 200", "true, 1"})
    void followsPagesAndSeesThatTheLastIsIncomplete(boolean gzip, int missingParts) throws IOException {
        String url = serve(exchange -> {
            boolean last = exchange.getRequestURI().getQuery().contains("cursor=b");
            answer(exchange, 9000, !last, last ? null : "b", last ? missingParts : 0);
        });

        send(url, new Sending(Sending.Client.PLAIN, Format.JSON, gzip, 2));

        assertThat(asked).hasSize(2 * planned.size());
        assertThat(outcomes)
                .hasSameSizeAs(planned)
                .allMatch(outcome -> !outcome.failed() && !outcome.complete() && outcome.large());
    }

    @ParameterizedTest
    @CsvSource({"refuses", "cuts the answer short", "sends nonsense", "is down"})
    void countsEveryQueryAsFailedIfTheServer(String fault) throws IOException {
        String url = serve(exchange -> {
            exchange.sendResponseHeaders(fault.equals("refuses") ? 429 : 200, fault.startsWith("cuts") ? 100 : 0);
            exchange.getResponseBody().write("{\"candidates\":[".getBytes(UTF_8));
            exchange.close();
        });
        if (fault.equals("is down")) {
            servers.removeLast().stop(0);
        }

        send(url, new Sending(Sending.Client.PLAIN, Format.JSON, false, 2));

        assertThat(outcomes).hasSameSizeAs(planned).allMatch(Outcome::failed);
    }

    @Test
    void goesToTheHolderOnlyIfItIsRouted() throws IOException {
        assertThat(timesAskedOfTheOtherServer(Sending.Client.PLAIN_ROUTED)).isLessThanOrEqualTo(1);
        assertThat(timesAskedOfTheOtherServer(Sending.Client.PLAIN)).isGreaterThan(1);
    }

    private int timesAskedOfTheOtherServer(Sending.Client client) throws IOException {
        Queue<Object> strays = new ConcurrentLinkedQueue<>();
        String holder = serve(exchange -> answer(exchange, ROWS, true, null, 0));
        String other = serve(exchange -> {
            strays.add(exchange);
            exchange.getResponseHeaders().add(SearchUrl.HOLDERS_HEADER, "http://unknown:1 " + holder);
            answer(exchange, ROWS, true, null, 0);
        });
        try (HttpCluster http =
                new HttpCluster(List.of(other, holder), "", new Sending(client, Format.JSON, false, 1))) {
            Lane lane = http.lanes().getFirst();
            PlannedQuery request = new PlannedQuery(0, 0, ANY, PlannedQuery.Origin.MIX, false, false);
            for (int search = 0; search < 50; search++) {
                http.await(CompletableFuture.allOf().thenComposeAsync(_ -> lane.search(request, ANY), lane.loop()));
            }
        }
        return strays.size();
    }

    private Traffic traffic() {
        return Traffic.of(world.scenario(), world.city(), 0, 0.3);
    }

    private void send(String url, Sending sending) {
        try (HttpCluster http = new HttpCluster(List.of(url), "", sending)) {
            Schedule schedule = new Schedule(http, new Timeline(System.currentTimeMillis()));
            http.await(QuerySender.send(schedule, traffic(), new Witness() {
                @Override
                public void outcome(Outcome outcome) {
                    outcomes.add(outcome);
                }

                @Override
                public void exchange(QueryRecord exchange) {
                    judged.add(exchange);
                }
            }));
        }
    }

    private String serve(HttpHandler handler) throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 100);
        server.createContext("/", exchange -> {
            asked.add(exchange.getRequestURI().toString());
            handler.handle(exchange);
        });
        server.start();
        servers.add(server);
        return "http://127.0.0.1:" + server.getAddress().getPort();
    }

    private static void answer(
            HttpExchange exchange, int inScope, boolean complete, @Nullable String next, int missingParts)
            throws IOException {
        Rows rows = new Rows(ROWS);
        for (int row = 0; row < ROWS; row++) {
            rows.add(("dock-" + row).getBytes(UTF_8), Label.PREDICTED_MATCH, 0.95f);
        }
        List<Area.Box> missing = Collections.nCopies(missingParts, new Area.Box(0, 0, 1, 1));
        Answer answer =
                new Answer(Counts.NONE.plus(Label.PREDICTED_MATCH, inScope), 0, rows, complete, missing, next, 0);
        AnswerEncoder encoder =
                new AnswerEncoder(Format.accepted(exchange.getRequestHeaders().getFirst("accept")), ANY, answer, 0);
        Bytes body = new Bytes();
        encoder.nextPiece(body, 1 << 24);
        encoder.appendTail(body, () -> 0, () -> 0);
        boolean gzip = exchange.getRequestHeaders().containsKey("accept-encoding");
        if (gzip) {
            exchange.getResponseHeaders().add("content-encoding", "gzip");
        }
        exchange.sendResponseHeaders(200, 0);
        try (OutputStream out = gzip ? new GZIPOutputStream(exchange.getResponseBody()) : exchange.getResponseBody()) {
            out.write(body.array(), 0, body.size());
        }
    }
}
