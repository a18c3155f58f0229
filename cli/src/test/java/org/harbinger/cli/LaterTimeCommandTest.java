package org.harbinger.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import org.harbinger.api.Answer;
import org.harbinger.api.Area;
import org.harbinger.api.Field;
import org.harbinger.api.Gateway;
import org.harbinger.api.LaterTime;
import org.harbinger.api.Mode;
import org.harbinger.api.Projection;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Sensor;
import org.harbinger.ports.Ports;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A real server with one dock, which has held 20 bikes or so, is asked about a later time through each interface. */
class LaterTimeCommandTest {
    private static final String SEARCH = "/v1/search?kind=bike-dock&gte=60";

    private final Instant now = Instant.now().truncatedTo(ChronoUnit.SECONDS);
    private final Instant arrival = now.plusSeconds(1_800);

    @TempDir
    Path folder;

    @Test
    void httpTheClientAndTheCommandAllAnswerForTheTimeAsked() throws IOException {
        try (OneServer server = new OneServer(folder.resolve("cluster"))) {
            addDock(server);

            // The offset's plus sign is left unencoded, as people type it.
            JsonNode json = get(
                    server,
                    SEARCH + "&format=geojson&fields=lat,expected&at=" + arrival.atOffset(ZoneOffset.ofHours(2)));
            assertThat(Instant.parse(json.path("forecast_for").asString())).isEqualTo(arrival);
            assertThat(json.at("/rejected/0").propertyNames()).containsExactly("id", "lat", "expected");
            assertThat(json.at("/rejected/0/expected").asDouble()).isBetween(15.0, 25.0);
            assertThat(get(server, SEARCH).at("/rejected/0").propertyNames()).containsExactly("id", "probability");
            for (String bad :
                    List.of("in_s=3601", "in_s=-1", "at=noon", "at=2020-01-01T00:00:00Z", "confidence=1&in_s=60")) {
                assertThatThrownBy(() -> get(server, SEARCH + "&" + bad))
                        .hasMessageContaining(bad.substring(0, bad.indexOf('=')) + " must");
            }

            Query query = Query.of("bike-dock", Area.EVERYWHERE, Range.atLeast(60), Mode.RELIABLE)
                    .withLater(LaterTime.at(arrival))
                    .withProjection(Projection.USUAL.withFields(Field.LON, Field.HIGH));
            Answer answer = server.client.search(query).join();
            assertThat(answer.forecastForMillis()).hasValue(arrival.toEpochMilli());
            assertThat(answer.rows().lon(0)).isEqualTo(1);
            assertThat(answer.rows().estimate(0).high()).isBetween(20.0, 40.0);
            assertThat(server.client.estimate("d", null, query.later()).join().forecastFor())
                    .isEqualTo(arrival);

            assertThat(run(server, "search", "--kind", "bike-dock", "--gte", "5", "--at", arrival.toString()))
                    .contains("predicted-match", "match at " + arrival);
            assertThat(run(server, "sensors", "estimate", "d", "--in-s", "600")).containsPattern("forecast_for +20");
        }
    }

    private void addDock(OneServer server) throws IOException {
        server.operator
                .putGateways(List.of(new Gateway("g", Ports.freeAddress(), 5, true)))
                .join();
        server.operator
                .putSensors(List.of(Sensor.of("d", "bike-dock", "g", 50, 1)), false)
                .join();
        StringBuilder rows = new StringBuilder("id,time,value\n");
        for (int back = 40; back > 0; back--) {
            rows.append("d," + now.minusSeconds(120L * back) + "," + (20 + back / 3 % 2) + "\n");
        }
        run(
                server,
                "import",
                Files.writeString(folder.resolve("history.csv"), rows).toString(),
                "--history");
    }

    private static JsonNode get(OneServer server, String target) {
        return server.operator.call("GET", target, null).join();
    }

    private static String run(OneServer server, String... arguments) throws IOException {
        try (Launched command =
                new Launched(Map.of("HARBINGER_URL", server.url, "HARBINGER_TOKEN", server.token), arguments)) {
            assertThat(command.awaitExit()).as(command::output).isZero();
            return command.output();
        }
    }
}
