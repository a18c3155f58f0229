package org.harbinger.lab.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.harbinger.api.Answer;
import org.harbinger.api.Area;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Sensor;
import org.harbinger.cli.Launched;
import org.harbinger.client.HarbingerClient;
import org.harbinger.client.Operator;
import org.harbinger.field.scenario.Scenario;
import org.harbinger.field.world.City;
import org.harbinger.lab.evidence.CitySensors;
import org.harbinger.lab.evidence.Members;
import org.harbinger.lab.evidence.Roster;
import org.harbinger.lab.report.ReportFiles;
import org.harbinger.lab.trial.LocalCluster.Description;
import org.harbinger.wire.SensorState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the demo as a newcomer would, on real processes. */
@Timeout(value = 240, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DemoTest {
    @TempDir
    Path folder;

    @Test
    void answersAsAScanWouldAndKeepsItsDataThroughAStopOfEverything() throws IOException {
        SensorState verified;
        try (Launched demo = launch()) {
            Description cluster = awaitReady(demo);
            List<ProcessHandle> children = demo.process().descendants().toList();
            try (HarbingerClient client = connect(cluster)) {
                assertAnswersMatchAScan(client, cluster);
                verified = verifyOneDock(client, cluster);
                client.operator(cluster.operatorToken())
                        .putSensor(Sensor.of("added", "bike-dock", "g0", 10, 10))
                        .join();
            }
            try (Launched second = launch()) {
                assertThat(second.awaitExit()).isEqualTo(1);
                assertThat(second.output()).contains("is in use");
            }
            demo.process().destroyForcibly();
            children.forEach(child -> child.onExit().join());
        }
        try (Launched demo = launch()) {
            Description cluster = awaitReady(demo);
            try (HarbingerClient client = connect(cluster)) {
                Operator operator = client.operator(cluster.operatorToken());
                assertThat(operator.sensor("added").join().sensor().lat()).isEqualTo(10);
                SensorState again = operator.sensor(verified.sensor().id()).join();
                assertThat(again.modelVersion())
                        .isEqualTo(verified.modelVersion())
                        .isPositive();
                assertThat(again.reading().seq())
                        .isGreaterThanOrEqualTo(verified.reading().seq());
                assertAnswersMatchAScan(client, cluster);
            }
            demo.process().toHandle().destroy();
            demo.awaitExit();
            assertThat(cluster.servers())
                    .allMatch(server -> ProcessHandle.of(server.pid()).isEmpty());
        }
    }

    private Launched launch() throws IOException {
        return new Launched(LabMain.class, "demo", "--port=0", "--dir=" + folder);
    }

    private Description awaitReady(Launched demo) throws IOException {
        String url = demo.awaitLine("ready ");
        Path file = folder.resolve("cluster.json");
        assertThat(Files.getPosixFilePermissions(file)).isEqualTo(PosixFilePermissions.fromString("rw-------"));
        Description cluster = ReportFiles.JSON.readValue(file, Description.class);
        assertThat(cluster.servers())
                .hasSize(3)
                .first()
                .extracting(Description.Server::url)
                .isEqualTo(url);
        return cluster;
    }

    private static HarbingerClient connect(Description cluster) {
        return HarbingerClient.to(
                        cluster.servers().stream().map(Description.Server::url).toList())
                .build();
    }

    private void assertAnswersMatchAScan(HarbingerClient client, Description cluster) {
        Scenario scenario = Scenario.read(folder.resolve("demo.yaml"));
        City city = new City(scenario);
        Roster roster = new Roster(new CitySensors(city));
        double lat = cluster.centre().lat();
        double lon = cluster.centre().lon();
        for (String kind : scenario.kinds()) {
            for (Area area : List.of(new Area.Circle(lat, lon, 2000), new Area.Box(lon, lat - 0.02, lon + 0.02, lat))) {
                Query query = Query.of(kind, area, Range.atLeast(1), Mode.RELIABLE);
                List<Integer> listed = new ArrayList<>();
                client.newSession()
                        .forEachPage(
                                query.withWaitMillis(0).withLimit(700),
                                page -> IntStream.of(roster.resolve(page.rows()))
                                        .forEach(listed::add))
                        .join();
                Members scope = roster.scope(kind, area, 0, 0);
                listed.removeAll(IntStream.of(scope.doubtful()).boxed().toList());
                assertThat(listed.stream().sorted().toList())
                        .isNotEmpty()
                        .isEqualTo(
                                IntStream.of(scope.certain()).sorted().boxed().toList());
            }
        }
    }

    private static SensorState verifyOneDock(HarbingerClient client, Description cluster) {
        Area near = new Area.Circle(cluster.centre().lat(), cluster.centre().lon(), 2000);
        Query query = Query.of("bike-dock", near, Range.atLeast(1), Mode.TOP);
        Answer answer =
                client.search(query.withThresholds(1, 0.1).withWaitMillis(4000)).join();
        assertThat(answer.counts().verifiedMatch()).isPositive();
        int row = IntStream.range(0, answer.rows().size())
                .filter(answer.rows()::hasReading)
                .findFirst()
                .orElseThrow();
        return client.operator(cluster.operatorToken())
                .sensor(answer.rows().id(row))
                .join();
    }
}
