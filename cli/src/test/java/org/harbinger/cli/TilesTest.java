package org.harbinger.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.harbinger.api.Gateway;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Sensor;
import org.harbinger.wire.Json;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** Reads a real server's vector tiles with GDAL. */
@Timeout(120)
class TilesTest {
    private static final HttpClient HTTP = HttpClient.newHttpClient();
    private static final String QUESTION = ".mvt?kind=bike-dock&gte=5";

    /** Where three docks stand together in Melbourne, whose latitude and longitude cannot be swapped unnoticed. */
    private static final String STREET = "15/29578/20106";

    private static OneServer server;

    @BeforeAll
    static void start(@TempDir Path folder) throws IOException {
        server = new OneServer(folder);
        server.operator.putGateways(List.of(Gateway.pushOnly("g"))).join();
        List<Sensor> docks = new ArrayList<>(List.of(
                dock("full", -37.814).withAttributes(Map.of("roof", "yes")),
                dock("empty", -37.814),
                dock("né", -37.814)));
        IntStream.range(0, 900).forEach(n -> docks.add(dock("far" + n, -37 + n * 1e-4)));
        assertThat(server.operator.putSensors(docks, false).join().refused()).isEmpty();
        long nowMillis = System.currentTimeMillis();
        server.client
                .pusher(server.token)
                .push(List.of(PushedReading.of("full", 20, nowMillis), PushedReading.of("empty", 0, nowMillis)))
                .join();
    }

    private static Sensor dock(String id, double lat) {
        return new Sensor(id, "bike-dock", "g", lat, 144.963, "", 0, 0, false);
    }

    @AfterAll
    static void stop() throws IOException {
        server.close();
    }

    @Test
    void aCloseTileHasEachSensorAtItsPlaceAndTheirCell() throws Exception {
        List<JsonNode> sensors = fromGdal(STREET + QUESTION, "sensors");
        JsonNode cell = fromGdal(STREET + QUESTION, "cells").getFirst();

        assertThat(sensors)
                .map(sensor -> sensor.at("/properties/id").asString() + " "
                        + sensor.at("/properties/label").asString())
                .containsExactlyInAnyOrder("full predicted-match", "empty rejected", "né unchecked");
        assertThat(sensors.getFirst().at("/geometry/coordinates/0").asDouble()).isCloseTo(144.963, within(1e-5));
        assertThat(sensors.getFirst().at("/geometry/coordinates/1").asDouble()).isCloseTo(-37.814, within(1e-5));
        assertThat(cell.at("/geometry/coordinates/0/0/1").asDouble()).isCloseTo(-37.814, within(3e-4));
        assertThat(List.of("in_scope", "predicted_match", "unchecked", "rejected"))
                .map(name -> cell.path("properties").path(name).asInt())
                .containsExactly(3, 1, 1, 1);
        assertThat(cell.at("/properties/expected_matches").asDouble()).isCloseTo(1, within(0.1));
        assertThat(cell.at("/properties/probability").asDouble())
                .as("a sensor with no forecast is no sign of an empty dock")
                .isCloseTo(0.5, within(0.05));
    }

    @Test
    void aWideTileHasOnlyCellsUnlessAFilterLeavesFewSensors() throws Exception {
        assertThat(fromGdal("0/0/0" + QUESTION, "cells").stream()
                        .mapToInt(cell -> cell.at("/properties/in_scope").asInt())
                        .sum())
                .isEqualTo(903);
        assertThat(get("0/0/0" + QUESTION).body()).doesNotContain("sensors");
        assertThat(fromGdal("0/0/0" + QUESTION + "&where.roof=yes&in_s=600", "sensors"))
                .hasSize(1);
    }

    @Test
    void aTileWithNoSensorsIsEmptyAndMayBeCachedForItsKey() throws Exception {
        HttpResponse<String> reply = get("5/0/0" + QUESTION);

        assertThat(reply.statusCode()).isEqualTo(200);
        assertThat(reply.body()).isEmpty();
        assertThat(reply.headers().allValues("cache-control")).containsExactly("max-age=2");
        assertThat(reply.headers().firstValue("vary").orElseThrow()).contains("x-api-key");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            23/0/0.mvt?kind=bike-dock&gte=5               | 400 | z must be from 0 to 22
            2/4/0.mvt?kind=bike-dock&gte=5                | 400 | x must be from 0 to 3
            2/0/-1.mvt?kind=bike-dock&gte=5               | 404 | path is like
            2/0/0.png?kind=bike-dock&gte=5                | 404 | path is like
            2/0/0.mvt?kind=bike-dock                      | 400 | needs a range
            2/0/0.mvt?kind=bike-dock&gte=5&wait_ms=100    | 400 | wait_ms
            2/0/0.mvt?kind=bike-dock&gte=5&confidence=1   | 400 | verifies nothing
            2/0/0.mvt?kind=trams&gte=5                    | 400 | kind must be one of
            """)
    void aBadRequestIsNamed(String tile, int status, String cause) throws Exception {
        HttpResponse<String> reply = get(tile);

        assertThat(reply.body()).contains(cause);
        assertThat(reply.statusCode()).isEqualTo(status);
    }

    private static HttpResponse<String> get(String tile) throws Exception {
        return HTTP.send(
                HttpRequest.newBuilder(URI.create(server.url + "/v1/tiles/" + tile))
                        .build(),
                HttpResponse.BodyHandlers.ofString());
    }

    private static List<JsonNode> fromGdal(String tile, String layer) throws Exception {
        String[] place = tile.split("[/.]", -1);
        ProcessBuilder gdal = new ProcessBuilder(
                        "ogr2ogr",
                        "-f",
                        "GeoJSON",
                        "-t_srs",
                        "EPSG:4326",
                        "/vsistdout/",
                        "MVT:" + server.url + "/v1/tiles/" + tile,
                        layer,
                        "-oo",
                        "Z=" + place[0],
                        "-oo",
                        "X=" + place[1],
                        "-oo",
                        "Y=" + place[2],
                        "-oo",
                        "METADATA_FILE=")
                .redirectErrorStream(true);
        gdal.environment().put("no_proxy", "127.0.0.1");
        Process running = gdal.start();
        String output = new String(running.getInputStream().readAllBytes(), UTF_8);
        assertThat(running.waitFor()).as(output).isZero();
        return Json.MAPPER.readTree(output).path("features").valueStream().toList();
    }
}
