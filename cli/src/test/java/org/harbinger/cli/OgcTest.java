package org.harbinger.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.harbinger.api.Gateway;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Sensor;
import org.harbinger.ports.Ports;
import org.harbinger.wire.Json;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** OGC API - Features on a real server, through GDAL and by plain HTTP. */
class OgcTest {
    private static final int GAUGES = 2_500;
    private static final String ITEMS = "/ogc/collections/river-gauge/items";
    private static final HttpClient HTTP = HttpClient.newHttpClient();

    private static OneServer server;

    @BeforeAll
    static void start(@TempDir Path folder) throws Exception {
        server = new OneServer(folder);
        server.operator
                .putGateways(List.of(new Gateway("g", Ports.freeAddress(), 5, true)))
                .join();
        List<Sensor> gauges = IntStream.range(0, GAUGES)
                .mapToObj(n -> Sensor.of("r/" + n, "river-gauge", "g", 50 + n * 1e-4, 1))
                .toList();
        server.operator.putSensors(gauges, false).join();
        write(
                "PUT",
                "/v1/sensors/r%2F1",
                "{'kind':'river-gauge','gateway':'g','lat':50.0001,'lon':1,'name':'Weir','attributes':{'river':'Lea'}}");
        String taken = "'taken_at':'" + Instant.now() + "'}\n";
        write(
                "POST",
                "/v1/readings",
                "{'id':'r/0','value':1.25," + taken + "{'id':'r/1','out_of_service':true," + taken);
    }

    @AfterAll
    static void stop() throws IOException {
        server.close();
    }

    @Test
    void gdalReadsEveryPage() throws Exception {
        assertThat(idsFromGdal()).hasSize(GAUGES).doesNotHaveDuplicates();
    }

    @Test
    void gdalReadsABox() throws Exception {
        assertThat(idsFromGdal("-spat", "0.9", "49.9", "1.1", "50.00025"))
                .containsExactlyInAnyOrder("r/0", "r/1", "r/2");
    }

    @Test
    void gdalKnowsTheNumbersThoughTheFirstPageHasNone() throws Exception {
        assertThat(get(server.url + ITEMS + "?limit=500").findValues("last_value"))
                .allMatch(JsonNode::isNull);

        assertThat(idsFromGdal("-where", "last_value > 0.5 and high < 10 and age_s >= 0"))
                .containsExactly("r/0");
    }

    @Test
    void gdalFiltersByTheTimeOfTheLastReading() throws Exception {
        assertThat(idsFromGdal("-where", "last_taken_at > '2020-01-01T00:00:00Z'"))
                .containsExactly("r/0");
        assertThat(idsFromGdal("-where", "id = 'none' or name = 'Weir'")).containsExactly("r/1");
        assertThat(idsFromGdal("-where", "id = 'r/3' or id = 'r/4'")).containsExactlyInAnyOrder("r/3", "r/4");
    }

    @Test
    void gdalFindsNoSensorThatWasLastReadInTheFuture() throws Exception {
        Instant soon = Instant.now().plusSeconds(1_800).truncatedTo(ChronoUnit.SECONDS);

        assertThat(idsFromGdal("-where", "last_taken_at > '" + soon + "'")).isEmpty();
    }

    @Test
    void gdalRefusesAFilterOnTheTimeOfTheForecastWhichItWouldGetWrong() {
        assertThatThrownBy(() -> idsFromGdal("-where", "forecast_for <= '2099-12-31T23:59:59Z'"))
                .hasMessageContaining("\"forecast_for\" not recognised");
    }

    @Test
    void gdalReadsEveryPageOfAForecast() throws Exception {
        Instant arrival = Instant.now().plusSeconds(1_800).truncatedTo(ChronoUnit.SECONDS);

        double high = get(server.url + ITEMS + "/r%2F0?at=" + arrival)
                .at("/properties/high")
                .asDouble();

        // Only r/0 has a forecast, and it is not on the first page.
        assertThat(high)
                .isGreaterThan(get(server.url + ITEMS + "/r%2F0")
                        .at("/properties/high")
                        .asDouble());
        assertThat(featuresFromGdal("/ogc?at=" + arrival))
                .hasSize(GAUGES)
                .filteredOn(feature -> feature.at("/properties/id").asString().equals("r/0"))
                .singleElement()
                .satisfies(feature ->
                        assertThat(feature.at("/properties/high").asDouble()).isCloseTo(high, within(1e-4)));
    }

    @Test
    void theFormatMayBeNamed() throws Exception {
        assertThat(get(server.url + "/ogc?f=json")).isEqualTo(get(server.url + "/ogc"));
        assertThat(get(server.url + ITEMS + "?f=GeoJSON&limit=2").path("features"))
                .hasSize(2);
    }

    @Test
    void aFeatureHasItsValuesAndNoLabel() throws Exception {
        JsonNode feature = get(server.url + ITEMS + "/r%2F0");

        assertThat(feature.at("/geometry/coordinates").toString()).isEqualTo("[1.0,50.0]");
        JsonNode properties = feature.path("properties");
        assertThat(properties.path("last_value").asDouble()).isEqualTo(1.25);
        assertThat(properties.path("expected").asDouble())
                .isBetween(1.2, 1.3)
                .isBetween(
                        properties.path("low").asDouble(),
                        properties.path("high").asDouble());
        assertThat(properties.path("out_of_service").asBoolean()).isFalse();
        assertThat(feature.toString()).doesNotContain("verified", "label");
    }

    @Test
    void aSensorThatIsOutOfServiceOrUnreadHasNoValue() throws Exception {
        JsonNode closed = get(server.url + ITEMS + "/r%2F1").path("properties");
        JsonNode unread = get(server.url + ITEMS + "/r%2F2").path("properties");

        assertThat(closed.path("out_of_service").asBoolean()).isTrue();
        assertThat(closed.path("name").asString()).isEqualTo("Weir");
        assertThat(closed.at("/attributes/river").asString()).isEqualTo("Lea");
        assertThat(unread.path("out_of_service").asBoolean()).isFalse();
        assertThat(List.of(closed, unread))
                .allMatch(properties -> properties.path("expected").isNull());
    }

    @Test
    void everyPageIsForTheTimeAskedAbout() throws Exception {
        String arrival =
                Instant.now().plusSeconds(3_000).truncatedTo(ChronoUnit.SECONDS).toString();

        JsonNode first = get(server.url + ITEMS + "?limit=99999&at=" + arrival);
        JsonNode second = get(link(first, "next"));

        assertThat(first.path("numberReturned").asInt()).isEqualTo(2_000);
        assertThat(second.path("numberReturned").asInt()).isEqualTo(GAUGES - 2_000);
        assertThat(second.path("numberMatched").asInt()).isEqualTo(GAUGES);
        assertThat(second.findValuesAsString("forecast_for")).containsOnly(arrival);
    }

    @Test
    void aTimeBeforeAllReadingsHasNoFeatures() throws Exception {
        assertThat(get(server.url + ITEMS + "?datetime=../2020-01-01T00:00:00Z").toString())
                .contains("\"numberReturned\":0", "\"features\":[]")
                .doesNotContain("\"next\"");
    }

    @Test
    void smallPagesListEachSensorThatWasLastReadInAPastInterval() throws Exception {
        List<String> silent = IntStream.range(0, 300)
                .filter(n -> n % 100 > 90)
                .mapToObj(n -> "a" + n)
                .toList();
        server.operator
                .putSensors(
                        IntStream.range(0, 300)
                                .mapToObj(n -> Sensor.of("a" + n, "air-monitor", "g", 50 + n * 1e-4, 1))
                                .toList(),
                        false)
                .join();
        Instant now = Instant.now();
        server.operator
                .pusher()
                .push(IntStream.range(0, 300)
                        .mapToObj(n -> PushedReading.of(
                                "a" + n, 5, now.toEpochMilli() - (silent.contains("a" + n) ? 7_200_000 : 0)))
                        .toList())
                .join();

        List<String> listed = new ArrayList<>();
        JsonNode page =
                get(server.url + "/ogc/collections/air-monitor/items?limit=2&datetime=../" + now.minusSeconds(3_600));
        for (; page.findValuesAsString("rel").contains("next"); page = get(link(page, "next"))) {
            assertThat(page.path("features")).hasSizeBetween(1, 2);
            listed.addAll(page.findValuesAsString("id"));
        }
        listed.addAll(page.findValuesAsString("id"));

        assertThat(listed).containsExactlyInAnyOrderElementsOf(silent);
    }

    @Test
    void linksLeadBackThroughAProxy() throws Exception {
        HttpRequest.Builder proxied = HttpRequest.newBuilder(URI.create(server.url + "/ogc"))
                .headers(
                        "X-Forwarded-Proto",
                        "https",
                        "X-Forwarded-Host",
                        "city.example",
                        "X-Forwarded-Prefix",
                        "/sensors");

        assertThat(link(send(200, proxied), "data")).isEqualTo("https://city.example/sensors/ogc/collections");
    }

    @ParameterizedTest
    @CsvSource({
        "404, /ogc/collections/noise/items",
        "404, /ogc/collections/bike-dock/items/r%2F0",
        "404, " + ITEMS + "/none",
        "400, " + ITEMS + "?limit=0",
        "400, " + ITEMS + "?bbox=1",
        "400, /ogc?f=html",
        "400, " + ITEMS + "?datetime=today",
        "400, " + ITEMS + "?in_s=7200",
        "400, " + ITEMS + "?colour=red"
    })
    void aWrongRequestIsRefused(int status, String target) throws Exception {
        assertThat(send(status, HttpRequest.newBuilder(URI.create(server.url + target)))
                        .path("detail")
                        .asString())
                .isNotEmpty();
    }

    private static List<String> idsFromGdal(String... options) throws Exception {
        return idsFromGdalAt("/ogc", options);
    }

    private static List<String> idsFromGdalAt(String source, String... options) throws Exception {
        return featuresFromGdal(source, options).stream()
                .map(feature -> feature.at("/properties/id").asString())
                .toList();
    }

    private static List<JsonNode> featuresFromGdal(String source, String... options) throws Exception {
        List<String> command = new ArrayList<>(List.of(
                "ogr2ogr",
                "-f",
                "GeoJSON",
                "/vsistdout/",
                "OAPIF:" + server.url + source,
                "river-gauge",
                "-oo",
                "PAGE_SIZE=500"));
        command.addAll(List.of(options));
        ProcessBuilder gdal = new ProcessBuilder(command).redirectErrorStream(true);
        gdal.environment().put("no_proxy", "127.0.0.1");
        Process running = gdal.start();
        String output = new String(running.getInputStream().readAllBytes(), UTF_8);
        assertThat(running.waitFor()).as(output).isZero();
        return Json.MAPPER.readTree(output).path("features").valueStream().toList();
    }

    private static String link(JsonNode resource, String relation) {
        return resource.path("links")
                .valueStream()
                .filter(link -> link.path("rel").asString().equals(relation))
                .findFirst()
                .orElseThrow()
                .path("href")
                .asString();
    }

    private static void write(String method, String path, String body) throws Exception {
        send(
                200,
                HttpRequest.newBuilder(URI.create(server.url + path))
                        .header("Authorization", "Bearer " + server.token)
                        .method(method, HttpRequest.BodyPublishers.ofString(body.replace('\'', '"'))));
    }

    private static JsonNode get(String url) throws Exception {
        return send(200, HttpRequest.newBuilder(URI.create(url)));
    }

    private static JsonNode send(int status, HttpRequest.Builder request) throws Exception {
        HttpResponse<String> response = HTTP.send(request.build(), HttpResponse.BodyHandlers.ofString());
        assertThat(response.statusCode()).as(response.body()).isEqualTo(status);
        return Json.MAPPER.readTree(response.body());
    }
}
