package org.harbinger.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.harbinger.api.Area;
import org.harbinger.api.ClusterVersion;
import org.harbinger.api.Kind;
import org.harbinger.api.Mode;
import org.harbinger.api.Positions;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.RouteArea;
import org.harbinger.api.Sensor;
import org.harbinger.client.HarbingerClient;
import org.harbinger.index.Founding;
import org.harbinger.index.IndexNode;
import org.harbinger.index.NodeConfig;
import org.harbinger.index.metadata.ApiKey;
import org.harbinger.index.metadata.Settings;
import org.harbinger.ports.Ports;
import org.harbinger.runtime.Credentials;
import org.harbinger.runtime.HostPort;
import org.harbinger.runtime.RealHost;
import org.harbinger.runtime.Role;
import org.harbinger.server.access.Origins;
import org.harbinger.server.access.Secrets;
import org.harbinger.server.access.StandInToken;
import org.harbinger.server.http.Route;
import org.harbinger.wire.BulkReport;
import org.harbinger.wire.Format;
import org.harbinger.wire.Json;
import org.harbinger.wire.SearchUrl;
import org.harbinger.wire.SensorState;
import org.harbinger.wire.Url;
import org.harbinger.wire.WatchEncoder;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.JsonNode;

/** A real one-server cluster, used through HTTP. Every exchange is also checked against the OpenAPI file. */
@Timeout(120)
class ApiTest {
    private static final String SEARCH = "/v1/search?kind=bike-dock&gte=5&wait_ms=0&lat=-37.814&lon=144.963&radius=2km";
    private static final String DOCK = "'kind':'bike-dock','gateway':'g','lat':-37.814,'lon':144.963";
    private static final HttpClient HTTP = HttpClient.newHttpClient();

    private static RealHost host;
    private static IndexNode node;
    private static ApiServer server;
    private static StandInToken standIn;
    private static OpenApi openApi;
    private static String url;
    private static String token;

    @BeforeAll
    static void start(@TempDir Path folder) throws Exception {
        ClusterFolder.create(folder);
        token = ClusterFolder.token(folder);
        host = RealHost.start(2, Credentials.load(folder, Role.SERVER), folder.resolve("data"));
        node = IndexNode.start(host, new NodeConfig("s1", Ports.freeAddress(), "", "", Map.of()));
        standIn = StandInToken.load(folder);
        server = new ApiServer(host, node, standIn, Origins.NONE);
        url = "http://127.0.0.1:" + server.listen(HostPort.parse("127.0.0.1:0"), null);
        openApi = new OpenApi(fetch("GET", "/openapi.yaml", "", Map.of()).body());
        call(200, "GET", "/healthz", "", Map.of());
        call(503, "GET", "/readyz", "", Map.of());
        call(503, "GET", SEARCH, "", Map.of());
        node.createCluster(new Founding(Secrets.hash(token), Settings.DEFAULT, 2))
                .join();
        ok("PUT", "/v1/gateways/g", "{'address':'" + Ports.freeAddress() + "','reads_per_s':50}");
    }

    @AfterAll
    static void stop() throws IOException {
        server.close();
        host.close();
    }

    @Test
    void aScraperHasTheRoomOfWhatItShowsAndIsNeverTurnedAway() {
        Gatekeeper guard = new Gatekeeper(node, standIn, Origins.NONE);
        Function<String, String> showing = secret ->
                guard.check(Route.Access.SCRAPER, new DefaultHttpHeaders().add("authorization", "Bearer " + secret));

        assertThat(guard.check(Route.Access.SCRAPER, new DefaultHttpHeaders())).isEqualTo(ApiKey.SCRAPER);
        assertThat(showing.apply("wrong")).isEqualTo(ApiKey.SCRAPER);
        assertThat(showing.apply(token)).isEqualTo(ApiKey.OPERATOR);
    }

    @Test
    void theOpenApiFileDescribesExactlyTheRoutesServed() {
        Map<String, List<String>> served = server.routes().stream()
                .filter(route -> !route.path().equals("/*"))
                .filter(route -> !route.path().startsWith("/ogc")) // The standard gives those a file of their own.
                .collect(Collectors.toMap(route -> route.method() + " " + route.path(), ApiTest::literalParameters));
        assertThat(openApi.operations()).isEqualTo(served);
    }

    /** OpenAPI has no patterns in a parameter's name, so a generated client would send "where.KEY" as it stands. */
    private static List<String> literalParameters(Route route) {
        return route.parameters().stream()
                .filter(name -> !name.endsWith(".KEY"))
                .toList();
    }

    @Test
    void anAnswerTellsPagesOnAnyOriginItsKindsMaximumAge() throws Exception {
        var headers = fetch(
                        "GET", SEARCH, "", Map.of("Origin", "https://app.example", "Authorization", "Bearer " + token))
                .headers();
        assertThat(headers.firstValue("harbinger-max-age")).hasValue("3600");
        assertThat(headers.firstValue("access-control-expose-headers").orElseThrow())
                .contains("harbinger-max-age");
    }

    @Test
    void answersAndRefusalsStateTheClustersGeneration() throws Exception {
        assertThat(fetch("GET", SEARCH, "", Map.of("X-Api-Key", "revoked"))
                        .headers()
                        .firstValue("harbinger-generation"))
                .isPresent();
        Map<String, String> operator = Map.of("Authorization", "Bearer " + token);
        for (String target : List.of(SEARCH, "/v1/kinds", "/v1/sensors/nobody/estimate")) {
            var headers = fetch("GET", target, "", operator).headers();
            assertThat(headers.firstValue("harbinger-generation"))
                    .hasValue(Long.toHexString(node.topology().clusterId()) + ".0");
            assertThat(headers.firstValue("access-control-expose-headers").orElseThrow())
                    .contains("harbinger-generation");
        }
    }

    @Test
    void groupsTripsAndOwnBoundsAreAnsweredAsDescribed() throws Exception {
        for (int i = 0; i < 3; i++) {
            ok(
                    "PUT",
                    "/v1/sensors/form-" + i,
                    "{'kind':'air-monitor','gateway':'g','lat':-40,'lon':30.0" + i + ",'attributes':{'block':'b" + i % 2
                            + "','level':'9'}}");
        }
        String near = "/v1/search?kind=air-monitor&lat=-40&lon=30&radius=9km&demand=none&gte=@level";
        JsonNode groups = ok("GET", near + "&mode=groups&group_by=block", "");
        assertThat(groups.findValuesAsString("key")).containsExactly("b0", "b1");

        assertThat(ok("GET", near + "&mode=count&at_least=4", "")
                        .path("probability")
                        .doubleValue())
                .isZero();
        assertThat(ok("GET", near + "&mode=any&where.blok.in=b0,b1", "").path("warnings"))
                .hasSize(1);

        JsonNode trip =
                ok("POST", "/v1/search?gte=1&wait_ms=0", "{'sensors':[{'id':'form-2','in_s':60},{'id':'none'}]}");
        assertThat(trip.findValuesAsString("id")).containsExactly("form-2");
        assertThat(trip.path("unknown").toString()).isEqualTo("[\"none\"]");
    }

    @Test
    void aRouteOrAPolygonIsSearchedInEveryFormatAndPage() throws Exception {
        for (int i = 0; i < 5; i++) {
            ok("PUT", "/v1/sensors/on-route-" + i, "{'kind':'air-monitor','gateway':'g','lat':0,'lon':20.0" + i + "}");
        }
        String search = "/v1/search?kind=air-monitor&gte=5&wait_ms=0";
        String route = "{'intersects':{'type':'LineString','coordinates':[[20.03,0.0001],[20,0.0001]]},'buffer_m':12}";
        List<String> rows = new ArrayList<>();
        for (String next = search + "&limit=1&fields=along_m"; next != null; ) {
            JsonNode page = ok("POST", next, route);
            page.path("candidates")
                    .forEach(row -> rows.add(row.path("id").asString() + " "
                            + row.path("along_m").asInt()));
            next = page.path("next").stringValue(null);
        }
        assertThat(rows).containsExactly("on-route-3 0", "on-route-2 1111", "on-route-1 2223", "on-route-0 3335");
        assertThat(ok("POST", search + "&format=geojson", route).findValues("along_m"))
                .hasSize(4);

        // It is large enough to be read and searched off the loop.
        String edge = IntStream.range(0, 2_000)
                .mapToObj(i -> "[20.025," + (i / 1000.0 - 1) + "],")
                .collect(Collectors.joining());
        String polygon = "{'intersects':{'type':'Polygon','coordinates':[[[19,0]," + edge + "[19,0]]]}}";
        assertThat(ok("POST", search, polygon).findValuesAsString("id"))
                .containsExactlyInAnyOrder("on-route-0", "on-route-1", "on-route-2");

        for (Format format : List.of(Format.JSON, Format.PACKED, Format.BINARY)) {
            try (HarbingerClient client = HarbingerClient.to(url).format(format).build()) {
                Area area = RouteArea.of(Positions.ofLonLat(20.045, 0, 20, 0), 10);
                Query query = Query.of("air-monitor", area, Range.atLeast(5), Mode.TOP)
                        .withWaitMillis(0);
                var found = client.search(query).join().rows();
                assertThat(found.id(0)).isEqualTo("on-route-4");
                assertThat(found.distanceMeters(0)).isBetween(555.9, 556.0);
            }
        }
        for (int i = 0; i < 5; i++) {
            ok("DELETE", "/v1/sensors/on-route-" + i, "");
        }
    }

    @Test
    void aBadShapeIsRefusedByName() throws Exception {
        String search = "/v1/search?kind=air-monitor&gte=5";
        String line = "{'intersects':{'type':'LineString','coordinates':[[0,0],[1,1]]}";
        String bowTie = "{'intersects':{'type':'Polygon','coordinates':[[[0,0],[1,1],[1,0],[0,1],[0,0]]]}}";
        assertThat(refusal(400, "POST", search, bowTie)).isEqualTo("intersects");
        assertThat(refusal(400, "POST", search, bowTie + " ".repeat(10_000))).isEqualTo("intersects");
        assertThat(refusal(400, "POST", search, line + "}")).isEqualTo("buffer_m");
        assertThat(refusal(400, "POST", search + "&radius=5", line + ",'buffer_m':5}"))
                .isEqualTo("radius");
        assertThat(refusal(400, "POST", search, "")).isEqualTo("body");
    }

    @Test
    void aBrowserMayPostASearchButNoWrite() throws Exception {
        Map<String, String> asking = Map.of("Origin", "https://app.example", "Access-Control-Request-Method", "POST");
        var allowed = fetch("OPTIONS", SEARCH, "", asking).headers();
        assertThat(allowed.firstValue("access-control-allow-methods")).hasValue("GET, POST");
        assertThat(allowed.firstValue("access-control-allow-headers")).hasValue("x-api-key, content-type");
        assertThat(fetch("OPTIONS", "/v1/sensors/x", "", asking).headers().firstValue("access-control-allow-methods"))
                .hasValue("GET");
    }

    @Test
    void everyWriteNeedsTheOperatorsToken() throws Exception {
        for (Route route : server.routes()) {
            boolean reads = route.method().name().equals("GET")
                    || List.of(SearchUrl.PATH, WatchEncoder.PATH).contains(route.path());
            if (!reads || route.access() == Route.Access.OPERATOR) {
                String path = route.path().replaceAll("\\{\\w+}", "x");
                call(401, route.method().name(), path, "", Map.of());
                call(401, route.method().name(), path, "", Map.of("Authorization", "Bearer " + token + "x"));
            }
        }
    }

    @Test
    void readingsArePushedWithTheTokenOrAKeyForTheirGateway() throws Exception {
        String place = "'kind':'river-gauge','lat':10,'lon':10";
        ok("PUT", "/v1/gateways/feed", "{}");
        assertThat(refusal(400, "PUT", "/v1/gateways/g", "{'paused':false}")).isEqualTo("address");
        assertThat(refusal(400, "PUT", "/v1/sensors/lone", "{" + place + "}")).isEqualTo("gateway");
        ok("PUT", "/v1/sensors/lone", "{" + place + ",'reads_per_hour':0}");
        ok("PUT", "/v1/sensors/fed", "{" + place + ",'gateway':'feed'}");
        assertThat(refusal(400, "PUT", "/v1/keys/bridge", "{'push':'nowhere'}")).isEqualTo("push");
        Map<String, String> bridge = keyIn(ok("PUT", "/v1/keys/bridge", "{'push':'feed'}"));
        Map<String, String> app = keyIn(ok("PUT", "/v1/keys/reader", "{'queries_per_s':5}"));
        assertThat(refusal(400, "PUT", "/v1/keys/reader", "{'push':'feed'}")).isEqualTo("push");
        String at = "'taken_at':'" + Instant.now() + "'";
        String lines = "{'id':'fed','value':1.25," + at + "}\n{'id':'lone','out_of_service':true," + at + "}";

        call(401, "POST", "/v1/readings", lines, app);
        call(401, "GET", SEARCH, "", bridge);
        JsonNode byKey = call(200, "POST", "/v1/readings", lines + "\n{'id':'fed','value':2}", bridge);
        JsonNode byToken = ok("POST", "/v1/readings", lines);

        assertThat(byKey.findValuesAsString("parameter")).containsExactly("id", "taken_at");
        assertThat(List.of(byKey.get("created"), byToken.get("created"), byToken.get("unchanged")))
                .allMatch(count -> count.asInt() == 1);
        assertThat(ok("GET", "/v1/sensors/fed", "").at("/reading/value").asDouble())
                .isEqualTo(1.25);
        JsonNode lone = ok("GET", "/v1/sensors/lone", "");
        assertThat(lone.path("answered_out_of_service").asBoolean()).isTrue();
        assertThat(lone.path("reads_left").asInt()).isZero();

        ok("DELETE", "/v1/keys/bridge", "");
        call(401, "POST", "/v1/readings", lines, bridge);
        for (String thing : List.of("keys/reader", "sensors/fed", "sensors/lone", "gateways/feed")) {
            ok("DELETE", "/v1/" + thing, "");
        }
    }

    @Test
    void aSensorHasAHeartbeatSleepAndADailyLimitAndItsSourceStatesItsCoverage() throws Exception {
        String path = "/v1/sensors/beating";
        String bay = "'kind':'parking-bay','lat':12,'lon':12,'reads_per_hour':0";
        ok("PUT", "/v1/gateways/street", "{}");
        assertThat(refusal(400, "PUT", path, "{" + bay + ",'heartbeat_s':60}")).isEqualTo("heartbeat_s");
        ok("PUT", path, "{" + bay + ",'gateway':'street','heartbeat_s':600}");
        ok("PATCH", path, "{'reach':'on-wake','reads_per_day':24}");
        assertThat(ok("PUT", path, "{" + bay + ",'gateway':'street'}")
                        .path("change")
                        .asString())
                .isEqualTo("unchanged");
        assertThat(ok("GET", path, "").toString())
                .contains("\"heartbeat_s\":600,\"reach\":\"on-wake\",\"reads_per_day\":24");
        assertThat(refusal(400, "PATCH", path, "{'heartbeat_s':9}")).isEqualTo("heartbeat_s");
        assertThat(refusal(400, "PATCH", path, "{'reach':'never'}")).isEqualTo("reach");
        assertThat(refusal(400, "PATCH", path, "{'reads_per_day':721}")).isEqualTo("reads_per_day");
        assertThat(ok("GET", path + "/estimate", "").path("silence").asString()).isEqualTo("awaits-push");

        String coverage = "/v1/readings/coverage";
        String times = "'since':'2020-01-01T00:00:00Z','through':'2021-01-01T00:00:00Z'";
        Map<String, String> source = new HashMap<>(keyIn(ok("PUT", "/v1/keys/source", "{'push':'street'}")));
        assertThat(call(400, "POST", coverage, "{" + times + "}", source).toString())
                .contains("Harbinger-Source");
        source.put("Harbinger-Source", "mine");
        List<String> own = new ArrayList<>();
        for (String page = "{}"; !page.equals("{'cursor':null}"); ) {
            JsonNode listed = call(200, "POST", "/v1/readings/sensors", page, source);
            listed.path("ids").forEach(id -> own.add(id.asString()));
            page = "{'cursor':" + listed.path("next_cursor") + "}";
        }
        assertThat(own).containsExactly("beating");
        call(400, "POST", "/v1/readings/sensors", "{'gateway':'g'}", source);
        call(400, "POST", coverage, "{'loss':2," + times + "}", source);
        assertThat(call(200, "POST", coverage, "{" + times + "}", source).toString())
                .isEqualTo("{\"gateway\":\"street\",\"current\":false}");
        call(400, "POST", coverage, "{'gateway':'g'," + times + "}", source);
        call(401, "POST", coverage, "{'gateway':'street'," + times + "}", Map.of());
        assertThat(refusal(400, "POST", coverage, "{" + times + "}")).isEqualTo("gateway");
        assertThat(refusal(400, "POST", coverage, "{'gateway':'nowhere'," + times + "}"))
                .isEqualTo("gateway");
        assertThat(refusal(400, "POST", coverage, "{'gateway':'street'," + times.replace("2020", "2022") + "}"))
                .isEqualTo("since");
        assertThat(call(400, "POST", coverage, "{" + times.replace("2021", "2099") + "}", source)
                        .path("parameter")
                        .asString())
                .isEqualTo("through");

        ok("PATCH", path, "{'heartbeat_s':0,'reach':'always','reads_per_day':0}");
        assertThat(ok("GET", path, "").propertyNames()).doesNotContain("heartbeat_s", "reach", "reads_per_day");
        assertThat(ok("GET", path + "/estimate", "").propertyNames()).doesNotContain("silence", "message_loss");
        for (String thing : List.of("keys/source", "sensors/beating", "gateways/street")) {
            ok("DELETE", "/v1/" + thing, "");
        }
    }

    @Test
    void aLineThatGivesNoValueLeavesItsSensorUnchecked() throws Exception {
        ok("PUT", "/v1/sensors/weir", "{'kind':'river-gauge','lat':11,'lon':11,'reads_per_hour':0}");
        Instant time = Instant.now().minusSeconds(60);
        Stream<String> values = Stream.of("null", "'NaN'", "9999", "NaN", "-Infinity", "nan", "", "0,4", "1,'value':2");
        for (String said : Stream.concat(Stream.of("'unknown':true", "'vlaue':1"), values.map("'value':"::concat))
                .toList()) {
            String line = "{'id':'weir',%s,'taken_at':'%s'}";
            time = time.plusSeconds(4);
            ok("POST", "/v1/readings", line.formatted("'value':2", time));
            assertThat(ok("GET", "/v1/sensors/weir/estimate", "").path("doubt").isNull())
                    .isTrue();

            JsonNode report = call(200, "POST", "/v1/readings", line.formatted(said, time.plusSeconds(2)), operator());

            int refused = said.contains("unknown") ? 0 : 1;
            assertThat(report.get("refused")).as(said).hasSize(refused);
            assertThat(report.get("unchanged").asInt()).as(said).isEqualTo(1 - refused);
            assertThat(ok("GET", "/v1/sensors/weir/estimate", "").path("doubt").asString())
                    .as(said)
                    .isEqualTo("no-evidence");
        }
        String rows = "[{'id':'weir','value':2,'taken_at':'%s'},{'id':'weir','value':NaN,'taken_at':'%s'}]"
                .formatted(time.plusSeconds(4), time.plusSeconds(6));
        JsonNode report = call(200, "POST", "/v1/readings", rows, operator());
        assertThat(report.at("/refused/0/id").asString()).isEqualTo("weir");
        assertThat(report.at("/refused/0/detail").asString()).contains("NaN").doesNotContain("enable");
        assertThat(ok("GET", "/v1/sensors/weir/estimate", "").path("doubt").asString())
                .isEqualTo("no-evidence");
        ok("DELETE", "/v1/sensors/weir", "");
    }

    private static Map<String, String> keyIn(JsonNode made) {
        return Map.of("X-Api-Key", made.path("secret").asString());
    }

    @Test
    void aSensorFromRegistrationToRemoval() throws Exception {
        String path = "/v1/sensors/" + Url.encode("a/b é");
        assertThat(ok("PUT", path, "{" + DOCK + "}").path("change").asString()).isEqualTo("created");
        assertThat(ok("PUT", path, "{" + DOCK + "}").path("change").asString()).isEqualTo("unchanged");
        ok("PATCH", path, "{'paused':true,'reads_per_hour':6}");
        assertThat(ok("PUT", path, "{" + DOCK + "}").path("change").asString()).isEqualTo("unchanged");
        assertThat(refusal(400, "PATCH", path, "{'reads_per_hour':31}")).isEqualTo("reads_per_hour");
        assertThat(refusal(400, "PUT", path, "{" + DOCK.replace("'g'", "'nowhere'") + "}"))
                .isEqualTo("gateway");

        Sensor expected = new Sensor("a/b é", "bike-dock", "g", -37.814, 144.963, "", 0, 6, true);
        assertThat(Json.MAPPER
                        .treeToValue(ok("GET", path, ""), SensorState.class)
                        .sensor())
                .isEqualTo(expected);
        assertThat(ok("GET", SEARCH, "").path("candidates").findValuesAsString("id"))
                .contains("a/b é");
        assertThat(ok("GET", SEARCH + "&format=geojson", "").path("features").findValuesAsString("id"))
                .contains("a/b é");
        assertThat(ok("GET", path + "/contacts", "").path("contacts")).isEmpty();
        assertThat(ok("GET", path + "/contacts", "").path("complete").asBoolean())
                .isTrue();

        String model = "{'id':'a/b é','model':" + ok("GET", path + "/model", "").path("model") + "}";
        long version = ok("PUT", path + "/model", model).path("version").asLong();
        assertThat(ok("GET", path + "/model", "").path("version").asLong())
                .isEqualTo(version)
                .isPositive();
        assertThat(ok("POST", "/v1/models", model).path("refused")).isEmpty();
        assertThat(refusal(400, "PUT", path + "/model", "{'model':'AAAA'}")).isEqualTo("model");

        assertThat(ok("DELETE", path, "").path("existed").asBoolean()).isTrue();
        assertThat(ok("DELETE", path, "").path("existed").asBoolean()).isFalse();
        refusal(404, "GET", path, "");
        refusal(404, "GET", path + "/contacts", "");
    }

    @Test
    void aBulkLoadReportsEachRefusedLineAndLoadsTheRest() throws Exception {
        String lines = String.join(
                "\r\n",
                "\uFEFF{'id':7," + DOCK + "}",
                "",
                "{oops",
                "{'id':'007'," + DOCK + "}",
                "{'id':'7'," + DOCK.replace("-37", "-36") + "}",
                "{'id':'x','kind':'bike-dock','gateway':'g','lon':1}");

        JsonNode rehearsal = call(200, "POST", "/v1/sensors?dry_run=true", lines, operator());
        refusal(404, "GET", "/v1/sensors/7", "");
        JsonNode report = call(200, "POST", "/v1/sensors", lines, operator());

        assertThat(report).isEqualTo(rehearsal);
        assertThat(report.path("created").asInt()).isEqualTo(2);
        assertThat(report.findValuesAsString("line")).containsExactly("3", "5", "6");
        assertThat(report.at("/refused/2/parameter").asString()).isEqualTo("lat");
        assertThat(ok("POST", "/v1/sensor-lookups", "{'ids':['007','x','7']}").findValuesAsString("id"))
                .containsExactly("007", "7");
        assertThat(ok("GET", "/v1/sensors?min_misses=100&limit=5", "").path("sensors"))
                .isEmpty();
    }

    @ParameterizedTest
    @EnumSource(names = {"JSON", "BINARY", "PACKED"})
    void theClientPagesThroughEverySensorOnce(Format format) {
        List<Sensor> bays = IntStream.range(0, 12_000)
                .mapToObj(i -> Sensor.of("bay-" + i, "parking-bay", "g", 48.85 + i * 1e-6, 2.35 + i % 100 * 1e-4))
                .collect(Collectors.toCollection(ArrayList::new));
        bays.add(Sensor.of("bay-0", "parking-bay", "g", 0, 0));
        try (HarbingerClient client = HarbingerClient.to(url).format(format).build()) {
            BulkReport report = client.operator(token).putSensors(bays, false).join();
            assertThat(report.refused()).map(BulkReport.RefusedLine::line).containsExactly(12_001);

            List<String> ids = new ArrayList<>();
            Query query = Query.of("parking-bay", new Area.Circle(48.85, 2.35, 9000), Range.atLeast(1), Mode.RELIABLE);
            client.newSession()
                    .forEachPage(query.withWaitMillis(0), page -> {
                        assertThat(page.counts().inScope()).isEqualTo(12_000);
                        IntStream.range(0, page.rows().size())
                                .mapToObj(page.rows()::id)
                                .forEach(ids::add);
                    })
                    .join();
            assertThat(ids).hasSize(12_000);
            assertThat(Set.copyOf(ids)).hasSize(12_000);
        }
    }

    @Test
    void keysHaveQuotasAndCanBeRevokedAndAnonymousUseCanBeShutOff() throws Exception {
        Map<String, String> key = Map.of(
                "X-Api-Key",
                ok("PUT", "/v1/keys/app", "{'queries_per_s':0.001}")
                        .path("secret")
                        .asString());
        ok("PATCH", "/v1/settings", "{'anonymous_queries_per_s':0}");
        call(401, "GET", SEARCH, "", Map.of());
        call(200, "GET", SEARCH, "", key);
        assertThat(fetch("GET", SEARCH, "", key).headers().firstValue("Retry-After"))
                .isPresent();
        call(429, "GET", SEARCH, "", key);

        assertThat(ok("PUT", "/v1/keys/app", "{'queries_per_s':100}").has("secret"))
                .isFalse();
        call(200, "GET", SEARCH, "", key);
        assertThat(ok("GET", "/v1/keys", "").toString()).contains("app").doesNotContain("secret");
        ok("DELETE", "/v1/keys/app", "");
        ok("PATCH", "/v1/settings", "{'anonymous_queries_per_s':1000}");
        call(401, "GET", SEARCH, "", key);
        call(200, "GET", SEARCH, "", Map.of());
    }

    @Test
    void aReplacedTokenStopsWorking() throws Exception {
        assertThat(refusal(400, "PUT", "/v1/operator-token", "{'token':'short'}"))
                .isEqualTo("token");
        String fresh = Secrets.newOperatorToken();
        ok("PUT", "/v1/operator-token", "{'token':'" + fresh + "'}");
        refusal(401, "GET", "/v1/settings", "");
        token = fresh;
        ok("GET", "/v1/settings", "");
    }

    @Test
    void onlyThisClustersServerKeyReplacesALostTokenAndItsProofWorksOnce(@TempDir Path other) throws Exception {
        ClusterFolder.create(other);
        String challenge = call(200, "GET", "/v1/operator-token/challenge", "", Map.of())
                .path("challenge")
                .asString();
        String fresh = Secrets.newOperatorToken();
        String body = "{'token':'" + fresh + "'}";
        for (String wrong : List.of(challenge, StandInToken.load(other).answer(challenge))) {
            call(401, "PUT", "/v1/operator-token", body, Map.of("Authorization", "Bearer " + wrong));
        }

        Map<String, String> proof = Map.of("Authorization", "Bearer " + standIn.answer(challenge));
        call(200, "PUT", "/v1/operator-token", body, proof);
        token = fresh;

        ok("GET", "/v1/settings", "");
        call(401, "PUT", "/v1/operator-token", body, proof);
    }

    @Test
    void kindsAndGateways() throws Exception {
        JsonNode noise = ok("PUT", "/v1/kinds/noise", "{'unit':'dB','family':'continuous','min':0,'max':140}");
        assertThat(ok("GET", "/v1/kinds/noise", "")).isEqualTo(noise);
        assertThat(ok("GET", "/v1/kinds", "").path("kinds")).contains(noise);
        assertThat(ok("GET", "/v1/kinds/noise/model", "").path("model").asString())
                .isEmpty();
        assertThat(refusal(400, "PUT", "/v1/kinds/noise/model", "{'model':'AAAA'}"))
                .isEqualTo("model");
        assertThat(refusal(400, "GET", "/v1/search?kind=nois&gte=1", "")).isEqualTo("kind");

        String line = "{'id':'h','address':'" + Ports.freeAddress() + "','reads_per_s':5}";
        assertThat(refusal(400, "POST", "/v1/gateways", line + "\n{'id':'i','reads_per_s':5}"))
                .isEqualTo("address");
        refusal(404, "GET", "/v1/gateways/h", "");
        ok("POST", "/v1/gateways", line);
        ok("PATCH", "/v1/gateways/h", "{'paused':true}");
        ok("POST", "/v1/gateways", line);
        ok("PUT", "/v1/gateways/h", line);
        call(401, "GET", "/v1/gateways", "", Map.of());
        call(401, "GET", "/v1/gateways/h", "", Map.of());
        refusal(404, "PATCH", "/v1/gateways/i", "{'paused':true}");
        assertThat(refusal(400, "PATCH", "/v1/gateways/h", "{'reads_per_s':0}")).isEqualTo("reads_per_s");
        assertThat(ok("GET", "/v1/gateways/h", "").path("paused").asBoolean()).isTrue();
        ok("DELETE", "/v1/gateways/h", "");
        assertThat(ok("GET", "/v1/gateways", "").findValuesAsString("id")).containsExactly("g");
    }

    @Test
    void operations() throws Exception {
        ok("GET", "/readyz", "");
        JsonNode overview = call(200, "GET", "/v1/overview", "", Map.of());
        assertThat(overview.at("/servers/0/contacts").propertyNames()).contains("query", "audit");
        assertThat(ok("GET", "/v1/quality", "").path("kinds").isArray()).isTrue();
        assertThat(ok("GET", "/v1/status", "").at("/servers/0/name").asString()).isEqualTo("s1");
        assertThat(refusal(400, "PATCH", "/v1/settings", "{'dead_after_s':1}")).isEqualTo("dead_after_s");
        assertThat(refusal(400, "PATCH", "/v1/settings", "{'app_reads_per_hour':0}"))
                .isEqualTo("app_reads_per_hour");
        assertThat(ok("PATCH", "/v1/settings", "{'app_reads_per_hour':12}")
                        .path("app_reads_per_hour")
                        .asDouble())
                .isEqualTo(12);
        ok("PATCH", "/v1/servers/s1", "{'draining':false}");
        ok("DELETE", "/v1/servers/s9", "");
        refusal(409, "DELETE", "/v1/servers/s1", "");
        refusal(409, "POST", "/v1/restores/current/gateways", "{'id':'g','address':'10.0.0.7:7500','reads_per_s':1}");
        ok("POST", "/v1/restores/current/keys", "{'name':'restored','queries_per_s':1,'secret_hash':'h'}");
        assertThat(refusal(404, "POST", "/v1/key-confirmations", "{'names':['restored','mistyped']}"))
                .isEqualTo("names");
        assertThat(refusal(400, "POST", "/v1/key-confirmations", "{}")).isEqualTo("names");
        ok("POST", "/v1/key-confirmations", "{'all':true}");
        ok("DELETE", "/v1/keys/restored", "");
        refusal(409, "PUT", "/v1/keys/again", "{'queries_per_s':1,'secret_hash':'h'}");
        ok("POST", "/v1/restores/current/ended-secrets", "{'hashes':['i']}");
        refusal(409, "PUT", "/v1/keys/again", "{'queries_per_s':1,'secret_hash':'i'}");
        assertThat(refusal(400, "POST", "/v1/restores", "{'highest_seq':5,'takes_over':true,'follows':'0.1'}"))
                .isEqualTo("follows");
        refusal(400, "POST", "/v1/restores", "{'highest_seq':4503599627370496}");
        ok("POST", "/v1/restores", "{'highest_seq':5}");
        ok("GET", "/v1/restores/basis", "");
        ok("POST", "/v1/backups", "");
        assertThat(ok("POST", "/v1/upgrades", "").path("version").asInt()).isEqualTo(ClusterVersion.SPOKEN.newest());
        ok("PUT", "/v1/restores/current/kinds/replaced", "{'unit':'dB','family':'continuous','min':0,'max':140}");
        ok("DELETE", "/v1/kinds/replaced", "");
        ok("POST", "/v1/restores/current/versions", "");
        ok("POST", "/v1/restores/current/end", "{'backup_mark':'0'}");
        ok("POST", "/v1/recoveries", "{'lost_servers':[]}");
        ok("POST", "/v1/splits", "{'count':1}");
        assertThat(fetch("GET", "/metrics", "", Map.of()).body())
                .contains(
                        "harbinger_contacts_total{purpose=\"audit\"}",
                        "path=\"/v1/status\",status=\"200\"",
                        "harbinger_ready 1");
    }

    @Test
    void servesTheBrowsablePageAndNothingElseFromTheClassPath() throws Exception {
        Matcher links = Pattern.compile("\"([\\w./-]+\\.(js|css))\"")
                .matcher(fetch("GET", "/docs.html", "", Map.of()).body());
        List<String> files = links.results().map(link -> "/" + link.group(1)).toList();
        assertThat(files)
                .hasSize(3)
                .allSatisfy(file -> assertThat(fetch("GET", file, "", Map.of()).statusCode())
                        .isEqualTo(200));
        assertThat(List.of("/webjars/../../../web/docs.js", "/%2E%2E%2Fweb%2Fdocs.js", "/v1/docs.js", "/webjars"))
                .allSatisfy(file -> assertThat(fetch("GET", file, "", Map.of()).statusCode())
                        .isEqualTo(404));
    }

    @Test
    void tellsCachesThatAFileMayBeCompressed() throws Exception {
        assertThat(fetch("GET", "/docs.html", "", Map.of()).headers().allValues("vary"))
                .contains("accept-encoding");
    }

    @Test
    void servesHttpsToAClientThatTrustsItsCertificate(@TempDir Path folder) throws Exception {
        X509Bundle bundle = new CertificateBuilder()
                .subject("CN=test")
                .addSanIpAddress("127.0.0.1")
                .setIsCertificateAuthority(true)
                .buildSelfSigned();
        Path certificate = Files.writeString(folder.resolve("cert.pem"), bundle.getCertificatePEM());
        Path key = Files.writeString(folder.resolve("key.pem"), bundle.getPrivateKeyPEM());
        try (ApiServer secure = new ApiServer(host, node, standIn, Origins.NONE)) {
            int port = secure.listen(HostPort.parse("127.0.0.1:0"), Https.load(certificate, key, Instant.now()));
            try (HarbingerClient client = HarbingerClient.to("https://127.0.0.1:" + port)
                    .trust(certificate)
                    .build()) {
                assertThat(client.operator(token).kinds().join()).contains(Kind.BIKE_DOCK.withMaxAgeSeconds(3_600));
            }
            try (HarbingerClient misnamed = HarbingerClient.to("https://localhost:" + port)
                    .trust(certificate)
                    .build()) {
                assertThatThrownBy(misnamed.operator(token).kinds()::join)
                        .hasMessageContaining("certificate is not trusted");
            }
            try (HarbingerClient wary =
                    HarbingerClient.to("https://127.0.0.1:" + port).build()) {
                assertThatThrownBy(wary.operator(token).kinds()::join)
                        .hasMessageContaining("certificate is not trusted");
            }
        }
    }

    private static Map<String, String> operator() {
        return Map.of("Authorization", "Bearer " + token);
    }

    private static JsonNode ok(String method, String target, String body) throws Exception {
        openApi.checkRequest(openApi.operationOf(method, target), body.replace('\'', '"'));
        return call(200, method, target, body, operator());
    }

    /** Returns the parameter that the refusal names. */
    private static String refusal(int status, String method, String target, String body) throws Exception {
        return call(status, method, target, body, operator()).path("parameter").asString("");
    }

    private static JsonNode call(int status, String method, String target, String body, Map<String, String> headers)
            throws Exception {
        HttpResponse<String> response = fetch(method, target, body.replace('\'', '"'), headers);
        assertThat(response.statusCode())
                .as("%s %s: %s", method, target, response.body())
                .isEqualTo(status);
        String mediaType = response.headers().firstValue("Content-Type").orElseThrow();
        openApi.checkResponse(openApi.operationOf(method, target), status, mediaType, response.body());
        return Json.MAPPER.readTree(mediaType.endsWith("json") ? response.body() : "{}");
    }

    private static HttpResponse<String> fetch(String method, String target, String body, Map<String, String> headers)
            throws Exception {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(url + target))
                .method(method, HttpRequest.BodyPublishers.ofString(body));
        headers.forEach(request::header);
        return HTTP.send(request.build(), HttpResponse.BodyHandlers.ofString());
    }
}
