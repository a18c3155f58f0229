package org.harbinger.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.harbinger.api.Gateway;
import org.harbinger.api.Sensor;
import org.harbinger.ports.Ports;
import org.harbinger.wire.Json;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What an operator watches a cluster with: the files in deploy/monitoring, and the usage command. */
@Timeout(300)
class MonitoringTest {
    private static final Path FILES = Path.of("../deploy/monitoring");
    private static final String SEARCH = "/v1/search?kind=bike-dock&gte=5&confidence=1&wait_ms=200";

    @TempDir
    Path folder;

    @Test
    void eachAlertFiresWhenItShould() throws Exception {
        assertThat(output(new ProcessBuilder("promtool", "test", "rules", FILES + "/alerts.test.yaml")))
                .contains("SUCCESS");
    }

    @Test
    void eachAlertLeadsToARunbookThatNamesIt() throws Exception {
        List<String> alerts = Pattern.compile("- alert: ")
                .splitAsStream(Files.readString(FILES.resolve("alerts.yaml")))
                .skip(1)
                .toList();

        assertThat(alerts).isNotEmpty();
        for (String alert : alerts) {
            String name = alert.lines().findFirst().orElseThrow();
            Matcher runbook = Pattern.compile("runbook: (\\S+)").matcher(alert);
            assertThat(runbook.find()).as("%s has a runbook", name).isTrue();
            assertThat(Files.readString(Path.of("..", runbook.group(1)))).contains(name);
        }
    }

    @Test
    void prometheusTakesEachQueryOfTheDashboard() throws Exception {
        List<Map<String, String>> rules =
                Json.MAPPER.readTree(FILES.resolve("dashboard.json")).findValuesAsString("expr").stream()
                        .map(query -> Map.of("alert", query, "expr", query.replace("$__rate_interval", "1m")))
                        .toList();
        Path file = folder.resolve("rules.yaml");
        Json.MAPPER.writeValue(file, Map.of("groups", List.of(Map.of("name", "panels", "rules", rules))));

        assertThat(output(new ProcessBuilder("promtool", "check", "rules", file.toString())))
                .contains("12 rules found");
    }

    @Test
    void aServerShowsEveryMetricThatTheFilesName() throws Exception {
        String files =
                Files.readString(FILES.resolve("alerts.yaml")) + Files.readString(FILES.resolve("dashboard.json"));
        List<String> named = Pattern.compile("harbinger_\\w+")
                .matcher(files)
                .results()
                .map(MatchResult::group)
                .toList();

        try (OneServer server = withOneDock()) {
            List<String> shown = List.of();
            while (!shown.containsAll(List.of("harbinger_gateway_silent", "harbinger_quality"))) {
                get(server, SEARCH);
                Thread.sleep(200);
                shown = get(server, "/metrics")
                        .lines()
                        .map(line -> line.split("[{ ]", 2)[0])
                        .toList();
            }

            // A gateway that has carried no contact has no load.
            assertThat(named)
                    .filteredOn(name -> !name.equals("harbinger_gateway_load"))
                    .isSubsetOf(shown);
        }
    }

    @Test
    void theUsageCommandShowsBudgetsGatewaysAndApps() throws Exception {
        try (OneServer server = withOneDock()) {
            get(server, SEARCH);
            get(server, SEARCH);

            String printed = output(Launched.builder(
                    Main.class, Map.of("HARBINGER_URL", server.url, "HARBINGER_TOKEN", server.token), "usage"));

            assertThat(printed)
                    .contains("past hour: at least", "of the 30 that the budgets allow", "north", "are not known")
                    .containsPattern("\\(anonymous\\) +2 +0");
        }
    }

    /** Nothing listens at its gateway's address. */
    private OneServer withOneDock() throws IOException {
        OneServer server = new OneServer(folder.resolve("cluster"));
        server.operator
                .putGateways(List.of(new Gateway("north", Ports.freeAddress(), 5, false)))
                .join();
        server.operator.putSensor(Sensor.of("d", "bike-dock", "north", 50, 1)).join();
        return server;
    }

    private static String get(OneServer server, String target) throws Exception {
        try (HttpClient http =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
            return http.send(
                            HttpRequest.newBuilder(URI.create(server.url + target))
                                    .build(),
                            HttpResponse.BodyHandlers.ofString())
                    .body();
        }
    }

    private static String output(ProcessBuilder command) throws Exception {
        Process process = command.redirectErrorStream(true).start();
        String printed = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as(printed).isZero();
        return printed;
    }
}
