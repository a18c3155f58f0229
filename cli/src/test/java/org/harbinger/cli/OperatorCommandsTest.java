package org.harbinger.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.BufferedReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.harbinger.api.Range;
import org.harbinger.api.SensorEstimate;
import org.harbinger.client.HarbingerClient;
import org.harbinger.ports.Ports;
import org.harbinger.server.ClusterFolder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An operator's first minutes: real processes, with secrets passed in the environment. */
@Timeout(600)
class OperatorCommandsTest {
    private static final String SEARCH =
            "search --kind noise --lat 48.8566 --lon 2.3522 --radius 1km --gt 60 --wait-ms 0";

    @TempDir
    Path folder;

    private final Map<String, String> environment = new HashMap<>();

    @Test
    void fromAnEmptyFolderToASearchWithAKey() throws Exception {
        ClusterFolder.create(folder.resolve("credentials"));
        String token = ClusterFolder.token(folder.resolve("credentials"));
        String http = Ports.freeAddress();
        Process server = start("index --name s1 --data data --address " + Ports.freeAddress() + " --http " + http
                        + " --threads 1 --directory-partitions 1")
                .redirectError(folder.resolve("log").toFile())
                .start();
        try (BufferedReader output = server.inputReader(StandardCharsets.UTF_8)) {
            environment.put("HARBINGER_URL", "http://" + http);
            environment.put("HARBINGER_TOKEN", token);
            run(0, "create");
            assertThat(output.readLine()).isEqualTo("ready http://" + http);
            environment.remove("HARBINGER_TOKEN");
            assertThat(run(1, "status")).contains("set HARBINGER_TOKEN");
            environment.put("HARBINGER_TOKEN", token);

            run(0, "kinds put noise --unit dB --family continuous --min 0 --max 140");
            run(0, "gateways put north --reads-per-s 5 --address " + Ports.freeAddress());
            run(0, "sensors put n1 --kind noise --gateway north --lat 48.8566 --lon 2.3522");
            run(0, "sensors pause n1");
            run(0, "sensors attributes n1 zone=A");
            assertThat(run(0, "sensors show n1"))
                    .containsPattern("paused +true")
                    .containsPattern("zone.*A");
            assertThat(run(0, "kinds change noise --max 160")).containsPattern("max +160");
            assertThat(run(1, "kinds remove noise")).contains("in use");
            run(0, "kinds remove river-gauge");

            importsAndExports();
            verifiesARealDevice();
            pushesReadings();

            run(0, "replace-token --out new.token");
            assertThat(run(1, "keys")).contains("not the operator's token");
            environment.put("HARBINGER_TOKEN", Files.readString(folder.resolve("new.token")));
            assertThat(run(0, "settings")).containsPattern("anonymous_queries_per_s +1000\\.0");
            environment.remove("HARBINGER_TOKEN");
            run(0, "replace-token --out found.token --credentials credentials");
            environment.put("HARBINGER_TOKEN", Files.readString(folder.resolve("found.token")));

            run(0, "settings anonymous_queries_per_s=0");
            assertThat(run(1, SEARCH)).contains("only apps with a key");
            environment.put(
                    "HARBINGER_API_KEY",
                    run(0, "keys put app --queries-per-s 9").strip());
            assertThat(run(0, SEARCH)).contains("n1", "unchecked", "1 in scope");
        } finally {
            server.destroyForcibly().waitFor();
        }
        assertThat(Files.readString(folder.resolve("log")))
                .contains("Key 'app'")
                .doesNotContain("hbo_", "hbk_");
    }

    /** The key, the gateway and the sensors are also in a backup, and in an export. */
    private void pushesReadings() throws Exception {
        run(0, "gateways put feed");
        Files.writeString(
                folder.resolve("bays.csv"), "id,lat,lon,gateway,reads_per_hour\np1,10,10,feed,0\np2,10,10.01,,0\n");
        run(0, "import bays.csv --kind parking-bay");
        String key = run(0, "keys put bridge --push feed").strip();
        String at = ", \"taken_at\": \"" + Instant.now().minusSeconds(9) + "\"}";
        Files.writeString(
                folder.resolve("in.jsonl"),
                "{\"id\": \"p1\", \"value\": 0" + at + "\r\n\n{\"id\": \"p2\", \"value\": 1" + at);
        String token = environment.remove("HARBINGER_TOKEN");
        environment.put("HARBINGER_API_KEY", key);

        assertThat(run(3, "push in.jsonl")).contains("line 3 (p2): id is not a sensor of gateway feed", "1 new");
        assertThat(run(0, "push --id p1 --value 1")).contains("1 new");

        environment.remove("HARBINGER_API_KEY");
        environment.put("HARBINGER_TOKEN", token);
        assertThat(run(0, "push in.jsonl")).contains("1 new, 1 repeated or late");
        assertThat(run(0, "search --kind parking-bay --gte 1")).contains("p1", "p2");
        run(0, "backup pushed.gz");
        try (OneServer other = new OneServer(folder.resolve("other"))) {
            String url = environment.put("HARBINGER_URL", other.url);
            environment.put("HARBINGER_TOKEN", other.token);
            assertThat(run(0, "restore pushed.gz")).contains("harbinger keys put bridge --push feed");
            assertThat(run(1, "keys restore pushed.gz bridge")).contains("never restored");
            assertThat(run(0, "keys")).doesNotContain("bridge");
            run(0, "keys put bridge --push feed");
            assertThat(run(0, "keys")).containsPattern("bridge +0\\.0 +feed");
            assertThat(other.operator.sensor("p2").join().reading().value()).isEqualTo(1);
            environment.put("HARBINGER_URL", url);
            environment.put("HARBINGER_TOKEN", token);
        }
    }

    private void importsAndExports() throws Exception {
        Files.writeString(folder.resolve("in.csv"), "id;lat;lon\nn1;48,8566;2,3522\nm;-37,814;144,963\nlost;;\n");
        assertThat(run(3, "import in.csv --kind noise --gateway north --refused refused.csv"))
                .contains("1 created, 0 updated, 1 unchanged, 1 refused", "line 4, id lost");
        run(0, "export --out out.csv");
        assertThat(Files.readString(folder.resolve("out.csv")))
                .contains("n1,noise,north,48.8566,2.3522,,0,30,true", "m,noise,north,-37.814,144.963,,0,30,false");
        Files.writeString(folder.resolve("past.csv"), "id,time,value\nm,1700000000,55\nm,1700090000,61\n");
        assertThat(run(0, "import past.csv --history --retrain"))
                .contains("Trained the model", "Saved the models of 1");
    }

    @Test
    void saysAtOnceThatNoServerCanBeReached() throws Exception {
        Process status = start("status --url http://" + Ports.freeAddress()).start();
        try (BufferedReader errors = status.errorReader(StandardCharsets.UTF_8)) {
            assertThat(errors.readLine()).contains("Cannot reach http://127.0.0.1", "--url");
        } finally {
            status.destroyForcibly().waitFor();
        }
    }

    private void verifiesARealDevice() throws Exception {
        HttpServer device = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        device.createContext("/", exchange -> {
            exchange.sendResponseHeaders(200, 1);
            exchange.getResponseBody().write('7');
            exchange.close();
        });
        device.start();
        Files.writeString(
                folder.resolve("docks.csv"),
                "id,lat,lon,url\nd1,51.5,0,http://127.0.0.1:"
                        + device.getAddress().getPort());
        Process gateway = start("gateway south --devices docks.csv --address 127.0.0.1:0 --measures-on-request")
                .start();
        try (BufferedReader output = gateway.inputReader(StandardCharsets.UTF_8)) {
            run(
                    0,
                    "gateways put south --reads-per-s 5 --address "
                            + output.readLine().replace("ready ", ""));
            run(0, "import docks.csv --kind bike-dock --gateway south");
            assertThat(run(0, "search --kind bike-dock --gte 5 --confidence 1 --wait-ms 4000"))
                    .contains("verified-match");
            assertThat(run(0, "quality")).contains("bike-dock", "poller's");
            assertThat(run(0, "sensors contacts d1")).contains("reading");
            assertThat(run(0, "sensors estimate d1 --gte 5")).containsPattern("probability +0\\.9");
            try (HarbingerClient client =
                    HarbingerClient.to(environment.get("HARBINGER_URL")).build()) {
                SensorEstimate estimate = client.estimate("d1", Range.atMost(2)).join();
                assertThat(estimate.low()).isBetween(5.0, 7.0);
                assertThat(estimate.probability()).isLessThan(0.1);
            }
        } finally {
            gateway.destroyForcibly().waitFor();
            device.stop(0);
        }
    }

    private String run(int exitCode, String words) throws Exception {
        Process process = start(words).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(process.waitFor()).as("%s: %s", words, output).isEqualTo(exitCode);
        return output;
    }

    private ProcessBuilder start(String words) {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx256m",
                "-XX:TieredStopAtLevel=1",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName()));
        command.addAll(List.of(words.split(" ")));
        ProcessBuilder builder = new ProcessBuilder(command).directory(folder.toFile());
        builder.environment()
                .keySet()
                .removeIf(name -> name.startsWith("HARBINGER_") || name.equals("JAVA_TOOL_OPTIONS"));
        builder.environment().putAll(environment);
        return builder;
    }
}
