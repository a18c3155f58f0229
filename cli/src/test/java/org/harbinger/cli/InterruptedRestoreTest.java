package org.harbinger.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.harbinger.api.Family;
import org.harbinger.api.Gateway;
import org.harbinger.api.Kind;
import org.harbinger.api.Sensor;
import org.harbinger.cli.Meddler.Fate;
import org.harbinger.ports.Ports;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A backup of one sensor behind a running gateway, whose restore meets lost replies and refusals. */
@Timeout(120)
class InterruptedRestoreTest {
    @TempDir
    Path folder;

    private Path file;
    private OneServer old;

    @BeforeEach
    void backUpAndLoseBoth() throws IOException {
        file = folder.resolve("backup.jsonl.gz");
        old = new OneServer(folder.resolve("old"));
        old.operator
                .putGateways(List.of(new Gateway("g", Ports.freeAddress(), 5, false)))
                .join();
        old.operator.putSensor(Sensor.of("d1", "bike-dock", "g", 51.5, -0.12)).join();
        BackupCommand.save(old.operator, file);
        old.operator.deleteSensor("d1").join();
        old.operator.remove("/v1/gateways/g").join();
    }

    @AfterEach
    void stop() throws IOException {
        old.close();
    }

    @Test
    void anOwnBackupsGatewayRunsThoughTheRestoreStoppedRightAfterAddingIt() throws IOException {
        try (Meddler proxy =
                new Meddler(old, _ -> old.operator.gateways().join().isEmpty() ? Fate.PASSED : Fate.UNAUTHORIZED)) {
            assertThatThrownBy(() -> RestoreCommand.restore(proxy.operator, file))
                    .hasMessageContaining("the proxy says no");
        }

        assertThat(RestoreCommand.restore(old.operator, file)).isOne();

        assertThat(old.operator.gateways().join()).extracting(Gateway::paused).containsExactly(false);
    }

    @Test
    void anotherClustersGatewayStaysPausedThoughTheReplyToAddingItIsLost() throws IOException {
        try (OneServer spare = new OneServer(folder.resolve("spare"));
                Meddler proxy = new Meddler(spare, once("POST .*/gateways", Fate.REPLY_LOST))) {
            spare.operator
                    .putGateways(List.of(new Gateway("own", Ports.freeAddress(), 5, true)))
                    .join();
            spare.operator.putSensor(Sensor.of("t1", "bike-dock", "own", 1, 2)).join();

            assertThat(RestoreCommand.restore(proxy.operator, file)).isOne();

            assertThat(spare.operator.gateways().join()).hasSize(2).allMatch(Gateway::paused);
        }
    }

    @Test
    void aRestoreWaitsForAnOverloadedServerAtEveryStep() throws IOException {
        Set<String> refused = ConcurrentHashMap.newKeySet();
        try (Meddler proxy = new Meddler(
                old,
                request -> request.matches(".*/(restores|gateways).*") && refused.add(request)
                        ? Fate.OVERLOADED
                        : Fate.PASSED)) {
            assertThat(RestoreCommand.restore(proxy.operator, file)).isOne();
        }

        assertThat(refused).contains("POST /v1/restores", "POST /v1/restores/current/end");
        assertThat(Wholeness.basisOf(old.operator).incomplete()).isFalse();
    }

    /** That one request would otherwise take longer than the command waits, in a large cluster. */
    @Test
    void aRestoreLeavesNoVersionForItsLastRequestToRaise() throws IOException {
        List<String> ids = IntStream.range(0, 20).mapToObj(n -> "own" + n).toList();
        try (OneServer spare = new OneServer(folder.resolve("spare"));
                Meddler proxy = new Meddler(spare, once("POST /v1/restores/current/end", Fate.UNAUTHORIZED))) {
            spare.operator
                    .putSensors(
                            ids.stream()
                                    .map(id -> new Sensor(id, "bike-dock", "", 1, 2, "", 0, 0, false))
                                    .toList(),
                            false)
                    .join();

            assertThatThrownBy(() -> RestoreCommand.restore(proxy.operator, file, true))
                    .hasMessageContaining("the proxy says no");

            assertThat(spare.operator.sensors(ids, false).join())
                    .hasSameSizeAs(ids)
                    .allMatch(state -> state.version() > 1);
        }
    }

    @Test
    void aRestoreAccountsForTheSensorsOfABatchWhoseReplyWasLost() throws IOException {
        try (Meddler proxy = new Meddler(old, once("POST /v1/restores/current/sensors", Fate.REPLY_LOST))) {
            assertThat(run(0, proxy, file.toString())).contains("Restored 0 sensors", "other 1 were here");
        }
    }

    @Test
    void aRestoreThatIsStoppedSaysHowToGoOn() throws IOException {
        try (Meddler proxy = new Meddler(old, once("PUT /v1/restores/current", Fate.UNAUTHORIZED))) {
            assertThat(run(1, proxy, file.toString()))
                    .contains("the proxy says no")
                    .doesNotContain("--abandon");
        }
        try (Meddler proxy = new Meddler(old, once("POST /v1/restores", Fate.UNAUTHORIZED))) {
            assertThat(run(1, proxy, file.toString()))
                    .contains("the proxy says no", "no answer is complete", "--abandon");
        }
    }

    @Test
    void abandoningARestoreDoesNotDenyItThoughTheFirstReplyIsLost() throws IOException {
        old.operator.call("PUT", "/v1/restores/current", null).join();

        try (Meddler proxy = new Meddler(old, once("DELETE .*", Fate.REPLY_LOST))) {
            assertThat(run(0, proxy, "--abandon")).startsWith("No restore is under way now.");
        }

        assertThat(Wholeness.basisOf(old.operator).incomplete()).isFalse();
    }

    @Test
    void aRestoreThatASensorStoppedIsNotEndedByAnotherBackups() throws IOException {
        Path empty = folder.resolve("empty.jsonl.gz");
        BackupCommand.save(old.operator, empty);
        try (Meddler proxy = new Meddler(old, request -> {
            if (request.equals("POST /v1/restores/current/sensors")) {
                old.operator.remove("/v1/gateways/g").join();
            }
            return Fate.PASSED;
        })) {
            assertThatThrownBy(() -> RestoreCommand.restore(proxy.operator, file))
                    .hasMessageContaining("stopped at sensor d1");
        }

        assertThatThrownBy(() -> RestoreCommand.restore(old.operator, empty)).hasMessageContaining("another backup");

        assertThat(Wholeness.basisOf(old.operator).incomplete()).isTrue();
        assertThat(RestoreCommand.restore(old.operator, file)).isOne();
        assertThat(Wholeness.basisOf(old.operator).incomplete()).isFalse();
    }

    @Test
    void aRestoreUndoesNoKeyThatIsRevokedOrMadeWhileItRuns() throws IOException {
        Path withKeys = folder.resolve("keys.jsonl.gz");
        putKey(old, "revoked");
        putKey(old, "made");
        putKey(old, "lacking");
        BackupCommand.save(old.operator, withKeys);
        AtomicBoolean read = new AtomicBoolean();
        List<BackupFile.Key> made = new CopyOnWriteArrayList<>();
        try (OneServer spare = new OneServer(folder.resolve("spare"));
                Meddler proxy = new Meddler(spare, request -> {
                    if (request.equals("GET /v1/restores/basis") && !read.getAndSet(true)) {
                        spare.operator.remove("/v1/keys/revoked").join();
                    } else if (read.get() && made.isEmpty()) {
                        putKey(spare, "made");
                        made.addAll(BackupCommand.catalogOf(spare.operator).keys());
                    }
                    return Fate.PASSED;
                })) {
            putKey(spare, "revoked");

            KeyRestore.of(proxy.operator, withKeys).takeAll();

            assertThat(BackupCommand.catalogOf(spare.operator).keys())
                    .containsAll(made)
                    .extracting(BackupFile.Key::name)
                    .containsExactlyInAnyOrder("made", "lacking");
        }
    }

    @Test
    void aRestoreThatIsStoppedAndAbandonedLeavesNoBuiltInKindDeleted() throws IOException {
        Path changed = folder.resolve("changed.jsonl.gz");
        old.operator
                .putKind(new Kind("river-gauge", "mm", Family.CONTINUOUS, 0, 9_000))
                .join();
        BackupCommand.save(old.operator, changed);
        try (OneServer spare = new OneServer(folder.resolve("spare"));
                Meddler proxy = new Meddler(spare, once("PUT /v1/.*kinds/river-gauge", Fate.UNAUTHORIZED))) {
            var _ = catchThrowable(() -> RestoreCommand.restore(proxy.operator, changed));

            spare.operator.remove("/v1/restores/current").join();

            assertThat(spare.operator.kinds().join()).extracting(Kind::name).contains("river-gauge");

            RestoreCommand.restore(proxy.operator, changed);

            assertThat(spare.operator.kinds().join()).extracting(Kind::unit).contains("mm");
        }
    }

    /** The operator may abandon such a restore, and then no later run names the keys. */
    @Test
    void aRestoreThatStopsHasBroughtBackNoKey() throws IOException {
        Path withKeys = folder.resolve("keys.jsonl.gz");
        putKey(old, "first-app");
        putKey(old, "second-app");
        BackupCommand.save(old.operator, withKeys);
        try (OneServer spare = new OneServer(folder.resolve("spare"));
                Meddler proxy = new Meddler(spare, once("POST /v1/restores/current/end", Fate.UNAUTHORIZED));
                Launched restore = new Launched(
                        Map.of("HARBINGER_TOKEN", spare.token, "HARBINGER_URL", proxy.url),
                        "restore",
                        withKeys.toString())) {
            assertThat(restore.awaitExit()).as(restore::output).isOne();

            assertThat(keysOf(spare)).isEmpty();
        }
    }

    private static List<String> keysOf(OneServer server) {
        return BackupCommand.catalogOf(server.operator).keys().stream()
                .map(BackupFile.Key::name)
                .toList();
    }

    private static void putKey(OneServer server, String name) {
        server.operator
                .call("PUT", "/v1/keys/" + name, Map.of("queries_per_s", 9))
                .join();
    }

    private static Function<String, Fate> once(String pattern, Fate fate) {
        AtomicBoolean met = new AtomicBoolean();
        return request -> request.matches(pattern) && !met.getAndSet(true) ? fate : Fate.PASSED;
    }

    private String run(int exit, Meddler proxy, String word) throws IOException {
        try (Launched command =
                new Launched(Map.of("HARBINGER_TOKEN", old.token, "HARBINGER_URL", proxy.url), "restore", word)) {
            assertThat(command.awaitExit()).as(command::output).isEqualTo(exit);
            return command.output();
        }
    }
}
