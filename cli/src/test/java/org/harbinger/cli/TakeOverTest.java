package org.harbinger.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.harbinger.api.Gateway;
import org.harbinger.api.Sensor;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The command's part in a spare's take-over. SuccessiveClustersTest has the rest. */
@Timeout(120)
class TakeOverTest {
    private static final Sensor DOCK = new Sensor("d", "bike-dock", "", 1, 2, "", 0, 0, false);

    @Test
    void versionsLeapAgainOnlyWhenTheSpareTakesOver(@TempDir Path folder) throws IOException {
        Path file = folder.resolve("backup.jsonl.gz");
        try (OneServer old = new OneServer(folder.resolve("old"));
                OneServer spare = new OneServer(folder.resolve("spare"))) {
            old.operator
                    .call("PUT", "/v1/sensors/d", Map.of("kind", "bike-dock", "lat", 1, "lon", 2, "reads_per_hour", 0))
                    .join();
            BackupCommand.save(old.operator, file);
            RestoreCommand.restore(spare.operator, file);
            long tested = version(spare);
            RestoreCommand.restore(spare.operator, file);
            assertThat(version(spare)).isEqualTo(tested);

            RestoreCommand.restore(spare.operator, file, true);

            assertThat(version(spare)).isGreaterThan(tested + 1_000);
        }
    }

    @Test
    void aSpareThatHoldsAnEarlierBackupRefusesToTakeOver(@TempDir Path folder) throws IOException {
        Path monday = folder.resolve("monday.jsonl.gz");
        Path friday = folder.resolve("friday.jsonl.gz");
        try (OneServer old = new OneServer(folder.resolve("old"));
                OneServer spare = new OneServer(folder.resolve("spare"))) {
            old.operator.putSensor(DOCK).join();
            BackupCommand.save(old.operator, monday);
            old.operator.putSensor(DOCK.withReadsPerDay(2)).join();
            BackupCommand.save(old.operator, friday);
            RestoreCommand.restore(spare.operator, monday);

            for (boolean testedToo : new boolean[] {false, true}) {
                if (testedToo) {
                    RestoreCommand.restore(spare.operator, friday);
                }
                assertThatThrownBy(() -> RestoreCommand.restore(spare.operator, friday, true))
                        .hasMessageContainingAll("another backup", "Nothing was restored", "empty data folders");
                assertThat(Wholeness.basisOf(spare.operator).incomplete()).isFalse();
                assertThat(Wholeness.basisOf(spare.operator).tookOver()).isFalse();
            }
        }
    }

    @Test
    void gatewaysAreResumedOnlyOnceEverySensorHasItsLimits(@TempDir Path folder) throws IOException {
        Path file = folder.resolve("backup.jsonl.gz");
        try (OneServer old = new OneServer(folder.resolve("old"));
                OneServer next = new OneServer(folder.resolve("next"))) {
            old.operator.putGateways(List.of(Gateway.pushOnly("g"))).join();
            old.operator
                    .putSensor(new Sensor("d", "bike-dock", "g", 1, 2, "", 0, 0, false))
                    .join();
            BackupCommand.save(old.operator, file);
            List<Boolean> pausedAsSensorsCame = new CopyOnWriteArrayList<>();

            try (Meddler proxy = new Meddler(next, request -> {
                if (request.startsWith("POST /v1/restores/current/sensors")) {
                    pausedAsSensorsCame.add(
                            next.operator.gateways().join().getFirst().paused());
                }
                return Meddler.Fate.PASSED;
            })) {
                RestoreCommand.restore(proxy.operator, file, true);
            }

            assertThat(pausedAsSensorsCame).containsExactly(true);
            assertThat(next.operator.gateways().join()).noneMatch(Gateway::paused);
        }
    }

    @Test
    void aRemovedSensorsCapGoesThroughTwoBackups(@TempDir Path folder) throws IOException {
        try (OneServer old = new OneServer(folder.resolve("old"));
                OneServer next = new OneServer(folder.resolve("next"));
                OneServer last = new OneServer(folder.resolve("last"))) {
            old.operator.call("PUT", "/v1/restores/current", null).join();
            old.operator.call("POST", "/v1/restores", Map.of("highest_seq", 0)).join();
            old.operator.restoreOwnSensors("""
                            {"id":"d","kind":"bike-dock","lat":1,"lon":2,"reads_per_hour":0,"liabilities":{"read_cap":15}}
                            """.getBytes(StandardCharsets.UTF_8)).join();
            old.operator.remove("/v1/restores/current").join();
            old.operator.remove("/v1/sensors/d").join();

            BackupCommand.save(old.operator, folder.resolve("first.jsonl.gz"));
            RestoreCommand.restore(next.operator, folder.resolve("first.jsonl.gz"), true);
            BackupCommand.save(next.operator, folder.resolve("second.jsonl.gz"));
            RestoreCommand.restore(last.operator, folder.resolve("second.jsonl.gz"), true);
            last.operator.putSensor(DOCK).join();

            assertThat(last.operator
                            .call("GET", "/v1/sensors/d", null)
                            .join()
                            .at("/liabilities/read_cap")
                            .asInt())
                    .isEqualTo(15);
        }
    }

    private static long version(OneServer server) {
        return server.operator
                .call("GET", "/v1/sensors/d", null)
                .join()
                .path("version")
                .asLong();
    }
}
