package org.harbinger.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.harbinger.api.Area;
import org.harbinger.api.Gateway;
import org.harbinger.api.Label;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Sensor;
import org.harbinger.api.SensorEstimate.Silence;
import org.harbinger.api.StationCounts;
import org.harbinger.client.HarbingerClient;
import org.harbinger.client.Pusher;
import org.harbinger.gateway.TlsFiles;
import org.harbinger.gateway.gbfs.FeedClient;
import org.harbinger.gateway.gbfs.FeedException;
import org.harbinger.gateway.gbfs.FeedFollower;
import org.harbinger.gateway.gbfs.StationRegistrar;
import org.harbinger.gateway.push.Uploader;
import org.harbinger.runtime.RealHost;
import org.harbinger.wire.SensorState;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Follows a feed on a real HTTP server into a real cluster. */
@Timeout(120)
class GbfsFeedTest {
    private static final String FEEDS =
            "{'feeds': [{'name': 'station_status', 'url': 'moved'}, {'name': 'station_information', 'url': 'station_information'}]}";

    private final Map<String, String> files = new ConcurrentHashMap<>();
    private final List<String> fetched = new CopyOnWriteArrayList<>();
    private final List<String> warnings = new ArrayList<>();
    private final HttpServer publisher =
            HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    private final OneServer server;
    private StationCounts counts = StationCounts.BIKES;
    private long feedSeconds = Instant.now().getEpochSecond() - 100;

    GbfsFeedTest(@TempDir Path folder) throws IOException {
        server = new OneServer(folder);
        publisher.createContext("/", this::serve);
        publisher.start();
    }

    @AfterEach
    void stop() throws IOException {
        publisher.stop(0);
        server.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {FEEDS, "{'fr': " + FEEDS + "}"})
    void stationsAreRegisteredAsTheyAppearAndEachFileKeepsToItsTtl(String discovery) throws Exception {
        publish("gbfs.json", 0, discovery);
        publishStations(
                "station_information",
                86_400,
                "{'station_id': 1, 'name': 'Quay', 'lat': 48.8, 'lon': 2.3, 'capacity': 20}");
        publishStations("station_status", 600, status(1, 7, true));
        FeedFollower follower = follower("gbfs.json");

        assertThat(follower.round()).isBetween(Duration.ofMinutes(8), Duration.ofMinutes(10));
        follower.round();
        assertThat(fetched).containsExactly("gbfs.json", "station_status", "station_information", "station_status");
        assertThat(state("p1").sensor())
                .isEqualTo(new Sensor("p1", "bike-dock", "paris", 48.8, 2.3, "Quay", 20, 0, false));
        assertThat(state("p1").reading().value()).isEqualTo(7);

        publishStations(
                "station_information",
                86_400,
                "{'station_id': 1, 'name': 'Old quay', 'lat': 48.8, 'lon': 2.3}",
                "{'station_id': '2', 'name': [{'language': 'fr', 'text': 'Gare'}], 'lat': 48.9, 'lon': 2.3}");
        publishStations("station_status", 600, status(1, 7, false), status(2, 3, true));
        follower.round();
        assertThat(state("p1").sensor().name()).isEqualTo("Old quay");
        assertThat(state("p1").answeredOutOfService()).isTrue();
        assertThat(state("p2").sensor().name()).isEqualTo("Gare");
        assertThat(state("p2").reading().value()).isEqualTo(3);

        files.remove("station_information");
        publishStations("station_status", 600, status(1, 8, true), status(3, 1, true));
        follower.round();
        assertThat(state("p1").answeredOutOfService()).isFalse();
        assertThat(warnings).isEmpty();
    }

    @Test
    void anotherSystemsSensorWithTheSameIdIsLeftAlone() throws Exception {
        server.operator.putGateways(List.of(Gateway.pushOnly("rival"))).join();
        Sensor rivals = Sensor.of("p1", "bike-dock", "rival", 48.803, 2.3);
        server.operator.putSensor(rivals).join();
        publishStations(
                "station_information",
                60,
                "{'station_id': 1, 'lat': 48.8, 'lon': 2.3}",
                "{'station_id': 2, 'lat': 0, 'lon': 0}",
                "{'station_id': 3, 'lat': 48.9, 'lon': 2.3}");
        publishStations(
                "station_status", 60, status(1, 7, true), status(2, 7, true), status(3, 7, true), status(4, 7, true));

        follower("station_status").round();

        assertThat(state("p1").sensor()).isEqualTo(rivals);
        assertThat(state("p1").reading()).isNull();
        assertThat(state("p3").reading().value()).isEqualTo(7);
        assertThat(String.join("\n", warnings))
                .hasLineCount(3)
                .contains("Station 1 cannot", "--id-prefix", "Station 2 cannot", "0,0", "Station 4 is not in");
    }

    @Test
    void aRefusedStationIsTriedAgainBeforeItsInformationRunsOut() throws Exception {
        server.operator.putGateways(List.of(Gateway.pushOnly("rival"))).join();
        server.operator
                .putSensor(Sensor.of("p1", "bike-dock", "rival", 48.803, 2.3))
                .join();
        publishStations("station_information", 86_400, "{'station_id': 1, 'lat': 48.8, 'lon': 2.3}");
        publishStations("station_status", 60, status(1, 7, true));
        FeedFollower follower = follower("station_status");
        follower.round();
        assertThat(state("p1").reading()).isNull();

        server.operator.deleteSensor("p1").join();
        follower.round();

        assertThat(state("p1").sensor().gateway()).isEqualTo("paris");
        assertThat(fetched).containsOnlyOnce("station_information");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aStationThatReopensWithNoCountIsUnchecked(boolean restarts) throws Exception {
        long reported = feedSeconds - 600;
        publishStations("station_information", 86_400, place(1, ""));
        publishStations("station_status", 60, status(1, 12, false, reported));
        FeedFollower follower = follower("station_status");
        follower.round();

        publishStations("station_status", 60, "{'station_id': 1, 'is_renting': true}");
        (restarts ? follower("station_status") : follower).round();
        assertThat(onlyLabel()).isEqualTo(Label.UNCHECKED);

        publishStations("station_status", 60, status(1, 12, false, reported));
        follower.round();
        assertThat(onlyLabel()).isEqualTo(Label.REJECTED);

        publishStations("station_status", 60, "{'station_id': 1, 'is_renting': true}");
        follower.round();
        publishStations("station_status", 60, status(1, 12, true, reported));
        follower.round();
        assertThat(state("p1").reading().value()).isEqualTo(12);
        assertThat(state("p1").answeredOutOfService()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"nothing", "a gap", "a restart"})
    void aCorrectionAndAReopeningKeepTheirDatesAfter(String event) throws Exception {
        long reported = feedSeconds - 600;
        publishStations("station_information", 86_400, place(1, ""), place(2, ""));
        publishStations("station_status", 60, status(1, 12, true, reported), status(2, 12, false, reported));
        FeedFollower follower = follower("station_status");
        follower.round();
        if (event.equals("a gap")) {
            publishStations("station_status", 60);
            follower.round();
        }

        publishStations("station_status", 60, status(1, 0, true, reported), status(2, 12, true, reported));
        (event.equals("a restart") ? follower("station_status") : follower).round();

        assertThat(state("p1").reading().value()).isZero();
        assertThat(state("p2").reading().value()).isEqualTo(12);
        assertThat(state("p2").answeredOutOfService()).isFalse();
        assertThat(List.of("p1", "p2"))
                .map(id -> state(id).reading().takenAt())
                .containsOnly(Instant.ofEpochSecond(reported));
        assertThat(warnings).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{}",
                "{'station_id': 1, 'lat': 0, 'lon': 0}",
                "{'station_id': 1, 'lat': 48.8, 'lon': 2.3}, {'station_id': 1}"
            })
    void aRegisteredStationKeepsItsCountsWhateverBecomesOfItsDescription(String entries) throws Exception {
        publishStations("station_information", 86_400, place(1, ""));
        publishStations("station_status", 60, status(1, 12, true));
        follower("station_status").round();

        publishStations("station_information", 86_400, entries);
        publishStations("station_status", 60, status(1, 0, true), "{'station_id': '\\u0001'}");
        follower("station_status").round();

        assertThat(state("p1").reading().value()).isZero();
    }

    @Test
    void twoRegionsALongNameAndAValetCostNoCount() throws Exception {
        publishStations(
                "station_information",
                60,
                place(1, ", 'region_id': 'a'"),
                place(1, ", 'region_id': 'b'"),
                place(2, ", 'name': '" + "駅".repeat(90) + "'"),
                place(3, ", 'capacity': 10, 'is_valet_station': true"));
        publishStations("station_status", 60, status(1, 64, true), status(2, 64, true), status(3, 64, true));

        follower("station_status").round();

        assertThat(List.of("p1", "p2", "p3"))
                .map(id -> state(id).reading().value())
                .containsOnly(64.0);
    }

    @Test
    void anIdThatAnotherFeedTakesAfterItWasLookedUpIsLeftAlone() throws Exception {
        server.operator.putGateways(List.of(Gateway.pushOnly("rival"))).join();
        server.operator
                .putSensor(Sensor.of("p1", "bike-dock", "rival", 48.803, 2.3))
                .join();
        Sensor rivals = Sensor.of("p2", "bike-dock", "rival", 48.803, 2.3);
        publishStations("station_information", 60, place(1, ""), place(2, ""));
        publishStations("station_status", 60, status(1, 7, true), status(2, 7, true));

        // The warning about the first station comes between the look-up and the write.
        follower("station_status", _ -> server.operator.putSensor(rivals).join())
                .round();

        assertThat(state("p2").sensor()).isEqualTo(rivals);
        assertThat(state("p2").reading()).isNull();
    }

    @Test
    void aNewStationDoesNotCutShortARetryAfterThatIsADate() throws Exception {
        publishStations("station_information", 86_400, place(1, ""));
        publishStations("station_status", 60, status(1, 7, true));
        FeedFollower follower = follower("station_status");
        follower.round();
        publisher.createContext("/station_information", exchange -> {
            try (exchange) {
                fetched.add("refused");
                exchange.getResponseHeaders().set("Retry-After", "Fri, 01 Jan 2100 00:00:00 GMT");
                exchange.sendResponseHeaders(429, -1);
            }
        });

        for (int id = 2; id <= 3; id++) {
            publishStations("station_status", 60, status(1, id, true), status(id, 7, true));
            follower.round();
        }

        assertThat(fetched).containsOnlyOnce("refused");
        assertThat(state("p1").reading().value()).isEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"leaves", "leaves during a restart", "loses its time", "has no list", "is ahead", "is gone"})
    void aStationIsUncheckedWhileItsFeedGivesNoCountForIt(String event) throws Exception {
        String counted = status(1, 8, true, feedSeconds - 60);
        publishStations("station_information", 86_400, place(1, ""));
        publishStations("station_status", 60, counted);
        FeedFollower follower = follower("station_status");
        follower.round();
        assertThat(onlyLabel()).isEqualTo(Label.PREDICTED_MATCH);

        switch (event) {
            case "loses its time" -> publishStations("station_status", 60, status(1, 0, true, -62_135_596_800L));
            case "has no list" -> publish("station_status", 60, "{'stations': null}");
            case "is ahead" ->
                files.put("station_status", "{\"last_updated\": 4000000000, \"data\": {\"stations\": []}}");
            case "is gone" -> files.remove("station_status");
            default -> publishStations("station_status", 60);
        }
        FeedFollower next = event.contains("restart") ? follower("station_status") : follower;
        assertThat(catchThrowable(next::round) instanceof FeedException).isEqualTo(!event.startsWith("l"));
        assertThat(onlyLabel()).isEqualTo(Label.UNCHECKED);

        publishStations("station_status", 60, counted);
        next.round();
        assertThat(onlyLabel()).isEqualTo(Label.PREDICTED_MATCH);
    }

    @Test
    void anImportedStationThatLeftWhileTheGatewayWasDownIsUnchecked() throws Exception {
        server.operator.putGateways(List.of(Gateway.pushOnly("city"))).join();
        for (String id : List.of("p1", "p2")) {
            server.operator
                    .putSensor(Sensor.of(id, "bike-dock", "city", 48.8, 2.3))
                    .join();
        }
        publishStations("station_information", 86_400, place(1, ""), place(2, ""));
        publishStations(
                "station_status", 60, status(1, 8, true, feedSeconds - 60), status(2, 8, true, feedSeconds - 60));
        follower("station_status").round();
        publishStations("station_information", 86_400, place(1, ""));
        publishStations("station_status", 60, status(1, 8, true, feedSeconds - 60));

        follower("station_status").round();

        Query query = Query.of("bike-dock", Area.EVERYWHERE, Range.atLeast(5), Mode.COUNT);
        assertThat(server.client.search(query).join().counts().unchecked()).isOne();
    }

    @Test
    void aStationThatLeftWhileAGatewayWithOnlyAKeyWasDownIsUnchecked() throws Exception {
        publishStations("station_information", 86_400, place(1, ""));
        publishStations("station_status", 60, status(1, 8, true, feedSeconds - 60));
        follower("station_status").round();
        publishStations("station_status", 60);

        URI url = URI.create("http://127.0.0.1:" + publisher.getAddress().getPort() + "/station_status");
        String key = server.operator
                .call("PUT", "/v1/keys/feed", Map.of("push", "paris"))
                .join()
                .path("secret")
                .asString();
        try (HarbingerClient client =
                HarbingerClient.to(List.of(server.url)).apiKey(key).build()) {
            Pusher pusher = client.pusher();
            new FeedFollower(
                            new FeedClient(url, List.of(), TlsFiles.NONE),
                            null,
                            "p",
                            counts,
                            null,
                            pusher,
                            "",
                            new Uploader(pusher::push, RealHost.CLOCK),
                            RealHost.CLOCK)
                    .round();
        }

        assertThat(onlyLabel()).isEqualTo(Label.UNCHECKED);
    }

    @Test
    void aFeedCoversTheSilenceOfAStationWithAHeartbeat() throws Exception {
        long seconds = Instant.now().getEpochSecond();
        feedSeconds = seconds;
        publishStations("station_information", 86_400, place(1, ""));
        publishStations("station_status", 60, status(1, 8, true, seconds - 600));
        FeedFollower follower = follower("station_status");
        follower.round();
        server.operator
                .putSensor(state("p1").sensor().withHeartbeatSeconds(7_200))
                .join();

        publishStations("station_status", 60, status(1, 9, true, seconds - 5));
        follower.round();

        while (server.client.estimate("p1", Range.atLeast(5)).join().silence() != Silence.COUNTS) {
            Thread.sleep(100);
        }
    }

    @Test
    void eachCountIsASensorAndAStationThatTakesNoReturnsHasNoFreeDock() throws Exception {
        publishStationsWithCounts();
        follower("station_status").round();
        assertThat(state("p1").sensor().attributes()).isEmpty();

        counts = StationCounts.parse("bikes,docks,ebikes");
        follower("station_status").round();

        assertThat(matches("bike-dock")).containsExactly("p1");
        assertThat(matches("e-bikes")).containsExactly("ebikes:p1");
        assertThat(matches("free-docks")).containsExactly("docks:p2");
        assertThat(List.of("p1", "docks:p1", "ebikes:p1"))
                .allSatisfy(id -> assertThat(state(id).sensor().attributes()).isEqualTo(Map.of("station", "p1")));
        assertThat(state("docks:p2").sensor().readsPerHour()).isZero();
        assertThat(state("ebikes:p1").reading().value()).isEqualTo(6);
        assertThat(warnings).isEmpty();

        publishStations("station_status", 60, counted(1, true, false));
        follower("station_status").round();
        assertThat(matches("free-docks"))
                .as("a station that left while the gateway was down")
                .isEmpty();
        assertThat(matches("e-bikes")).containsExactly("ebikes:p1");
    }

    @Test
    void anImportMakesTheSensorsThatAGatewayWithOnlyAKeyPushesTo(@TempDir Path folder) throws Exception {
        publishStationsWithCounts();
        server.operator.putGateways(List.of(Gateway.pushOnly("paris"))).join();
        Path file = Files.writeString(folder.resolve("station_information.json"), files.get("station_information"));
        try (Launched command = new Launched(
                Map.of("HARBINGER_URL", server.url, "HARBINGER_TOKEN", server.token),
                "import",
                file.toString(),
                "--kind=bike-dock",
                "--gateway=paris",
                "--id-prefix=p",
                "--counts=docks,ebikes")) {
            assertThat(command.awaitExit()).as(command::output).isZero();
        }

        URI url = URI.create("http://127.0.0.1:" + publisher.getAddress().getPort() + "/station_status");
        Uploader uploader = new Uploader(server.client.pusher(server.token)::push, RealHost.CLOCK, warnings::add);
        counts = StationCounts.parse("docks,ebikes");
        new FeedFollower(
                        new FeedClient(url, List.of(), TlsFiles.NONE),
                        null,
                        "p",
                        counts,
                        null,
                        server.operator.pusher(),
                        "g",
                        uploader,
                        RealHost.CLOCK)
                .round();

        assertThat(warnings).isEmpty();
        assertThat(matches("bike-dock")).isEmpty();
        assertThat(matches("free-docks")).containsExactly("docks:p2");
        assertThat(matches("e-bikes")).containsExactly("ebikes:p1");
        assertThat(state("docks:p2").sensor().attributes()).containsEntry("station", "p2");
    }

    @Test
    void aStationCannotSpeakForTheDocksOfAnother() {
        assertThatThrownBy(() -> StationCounts.parse("bikes,docks").requireApart("docks:1"))
                .hasMessageContaining("must not begin with docks:");
    }

    /** The first station only rents, and the second only takes returns. */
    private void publishStationsWithCounts() {
        publishStations("station_information", 60, place(1, ""), place(2, ""));
        publishStations("station_status", 60, counted(1, true, false), counted(2, false, true));
        publish(
                "vehicle_types",
                60,
                "{'vehicle_types': [{'vehicle_type_id': 'e', 'form_factor': 'bicycle', 'propulsion_type': 'electric_assist'},"
                        + " {'vehicle_type_id': 'h', 'form_factor': 'bicycle', 'propulsion_type': 'human'}]}");
    }

    private String counted(int id, boolean renting, boolean returning) {
        return """
                {'station_id': %d, 'num_vehicles_available': 9, 'num_docks_available': 11, 'is_renting': %b, 'is_returning': %b,
                 'vehicle_types_available': [{'vehicle_type_id': 'e', 'count': 6}, {'vehicle_type_id': 'h', 'count': 3}],
                 'last_reported': %d}""".formatted(id, renting, returning, feedSeconds);
    }

    private List<String> matches(String kind) {
        Query query = Query.of(kind, Area.EVERYWHERE, Range.atLeast(1), Mode.RELIABLE);
        var rows = server.client.search(query).join().rows();
        return IntStream.range(0, rows.size())
                .filter(row -> rows.label(row) == Label.PREDICTED_MATCH)
                .mapToObj(rows::id)
                .toList();
    }

    @Test
    void whatIsNoFeedOfStationsIsNamed() {
        files.put("page", "<html>");
        publish("scooters", 60, "{'feeds': [{'name': 'vehicle_status', 'url': 'vehicles'}]}");

        assertThatThrownBy(() -> follower("page").round()).hasMessageContaining("/page is not whole JSON");
        assertThatThrownBy(() -> follower("scooters").round()).hasMessageContaining("lists no station_status");
        assertThatThrownBy(() -> follower("none?key=sesame").round())
                .hasMessageEndingWith("/none answers with the HTTP status 404");
    }

    private FeedFollower follower(String file) throws IOException {
        return follower(file, warnings::add);
    }

    private FeedFollower follower(String file, Consumer<String> log) throws IOException {
        URI url = URI.create("http://127.0.0.1:" + publisher.getAddress().getPort() + "/" + file);
        Pusher pusher = server.operator.pusher();
        return new FeedFollower(
                new FeedClient(url, List.of(), TlsFiles.NONE),
                new StationRegistrar(server.operator, "paris", "bike-dock", counts),
                "p",
                counts,
                null,
                pusher,
                "paris",
                new Uploader(pusher::push, RealHost.CLOCK, log),
                RealHost.CLOCK);
    }

    private Label onlyLabel() {
        Query query = Query.of("bike-dock", Area.EVERYWHERE, Range.atLeast(5), Mode.RELIABLE);
        return server.client.search(query).join().rows().label(0);
    }

    private SensorState state(String id) {
        return server.operator.sensor(id).join();
    }

    private static String place(int id, String more) {
        return "{'station_id': %d, 'lat': 48.8, 'lon': 2.3%s}".formatted(id, more);
    }

    private String status(int id, int bikes, boolean renting) {
        return status(id, bikes, renting, feedSeconds);
    }

    private static String status(int id, int bikes, boolean renting, long reported) {
        return "{'station_id': %d, 'num_bikes_available': %d, 'is_renting': %b, 'last_reported': %d}"
                .formatted(id, bikes, renting, reported);
    }

    private void publishStations(String file, int ttl, String... stations) {
        publish(file, ttl, "{'stations': [" + String.join(",", stations) + "]}");
    }

    private void publish(String file, int ttl, String data) {
        files.put(
                file,
                "{'last_updated': %d, 'ttl': %d, 'data': %s}"
                        .formatted(feedSeconds++, ttl, data)
                        .replace('\'', '"'));
    }

    private void serve(HttpExchange exchange) throws IOException {
        String name = exchange.getRequestURI().getPath().substring(1);
        try (exchange) {
            if (name.equals("moved")) {
                exchange.getResponseHeaders().set("Location", "/station_status");
                exchange.sendResponseHeaders(301, -1);
            } else if (!files.containsKey(name)) {
                exchange.sendResponseHeaders(404, -1);
            } else {
                fetched.add(name);
                exchange.getResponseHeaders().set("Content-Encoding", "gzip");
                exchange.sendResponseHeaders(200, 0);
                try (OutputStream body = new GZIPOutputStream(exchange.getResponseBody())) {
                    body.write(files.get(name).getBytes(StandardCharsets.UTF_8));
                }
            }
        }
    }
}
