package org.harbinger.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.harbinger.api.ClusterGeneration;
import org.harbinger.api.Gateway;
import org.harbinger.api.GenerationFence;
import org.harbinger.ports.Ports;
import org.harbinger.server.ClusterFolder;
import org.harbinger.server.access.Secrets;
import org.harbinger.wire.RestoreBasis;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** What a cluster that replaces another may share with it. ReturningClusterTest has the old cluster's return in a simulation. */
@Timeout(120)
class ReplacementTest {
    @TempDir
    Path folder;

    private Path file;
    private OneServer old;

    @BeforeEach
    void create() throws IOException {
        file = folder.resolve("backup.jsonl.gz");
        old = new OneServer(folder.resolve("old"));
        old.operator
                .call("PUT", "/v1/sensors/d", Map.of("kind", "bike-dock", "lat", 1, "lon", 2, "reads_per_hour", 0))
                .join();
    }

    @AfterEach
    void stop() throws IOException {
        old.close();
    }

    @Test
    void aClusterWithTheOldCredentialsTakesNothing() throws IOException {
        putKey(old, "app", Map.of());
        BackupCommand.save(old.operator, file);
        try (OneServer twin = new OneServer(withOldFiles("ca.pem", "server.pem"))) {
            assertThatThrownBy(() -> RestoreCommand.restore(twin.operator, file, true))
                    .hasMessageContainingAll("the same credentials", "harbinger init");
            assertThatThrownBy(() -> KeyRestore.of(twin.operator, file)).hasMessageContaining("the same credentials");

            assertUntouched(twin);
        }
    }

    @Test
    void aBackupThatNamesNoCredentialsNeedsOnesThatNoEarlierReleaseMade() {
        RestoreBasis real = Wholeness.basisOf(old.operator);
        RestoredAccess older = new RestoredAccess(
                old.operator, new BackupFile.Head(BackupCommand.catalogOf(old.operator), BackupFile.Origin.UNKNOWN));
        String released = "harbinger-1715ce71-383f-4856-8bcf-aec45f27d8a5";

        older.requireAllowed(real);
        older.requireAllowed(new RestoreBasis("", 0, false, List.of(), released, "1.0"));
        assertThatThrownBy(() -> older.requireAllowed(new RestoreBasis("ab", 0, false, List.of(), released, "ab.0")))
                .hasMessageContainingAll("from before 0.5.0", "harbinger init");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aClusterThatWasCreatedWithTheOldTokenTakesNothing(boolean replaced) throws IOException {
        BackupCommand.save(
                replaced ? old.client.operator(replaceToken(old, Secrets.newOperatorToken())) : old.operator, file);
        try (OneServer next = new OneServer(withOldFiles("operator.token"))) {
            assertThatThrownBy(() -> RestoreCommand.restore(next.operator, file, true))
                    .hasMessageContaining("harbinger replace-token");

            assertUntouched(next);
        }
    }

    @Test
    void noTokenOrPushKeyOfTheOldClusterIsEverTakenAgain() throws IOException {
        old.operator.call("PUT", "/v1/gateways/lora", Map.of()).join();
        String pushSecret = putKey(old, "bridge", Map.of("push", "lora"));
        putKey(old, "app", Map.of());
        String lastToken = replaceToken(old, Secrets.newOperatorToken());
        BackupCommand.save(old.client.operator(lastToken), file);
        try (OneServer next = new OneServer(folder.resolve("new"))) {
            RestoreCommand.restore(next.operator, file, true);
            KeyRestore.Result keys = KeyRestore.of(next.operator, file).takeAll();

            assertThat(keys.restored()).containsExactly("app");
            assertThat(KeyRestore.wayToNew(keys.pushers())).last().asString().contains("keys put bridge --push lora");
            assertThat(next.operator.gateways().join()).noneMatch(Gateway::paused);
            for (String secret : List.of(old.token, lastToken, pushSecret)) {
                assertThatThrownBy(() -> replaceToken(next, secret)).hasMessageContaining("never taken again");
                assertThatThrownBy(() -> putKey(next, "again", Map.of("proposed_secret", secret)))
                        .hasMessageContaining("never taken again");
            }
        }
    }

    @Test
    void aKeyThatWasOffComesBackOnlyByItsName() {
        KeyRestore keys = new KeyRestore(
                old.operator,
                List.of(
                        new BackupFile.Key("on", 5, Secrets.hash("a"), null, null, null),
                        new BackupFile.Key("off", 5, Secrets.hash("b"), null, null, true)));

        assertThat(keys.takeAll().restored()).containsExactly("on");
        assertThat(keys.take(List.of("off")).restored()).containsExactly("off");
    }

    @Test
    void takingTheFeedFromAKeyKeepsItsQuota() {
        old.operator
                .call("PUT", "/v1/keys/archive", Map.of("feed", true, "queries_per_s", 7))
                .join();

        JsonNode key = old.operator
                .call("PUT", "/v1/keys/archive", Map.of("feed", false))
                .join();

        assertThat(key.path("feed").asBoolean(false)).isFalse();
        assertThat(key.path("queries_per_s").asInt()).isEqualTo(7);
    }

    @Test
    void theCommandForANewPushKeyKeepsItsOtherRights() {
        assertThat(KeyRestore.wayToNew(List.of(new BackupFile.Key("bridge", 0, "hash", "lora", true, null))))
                .endsWith("  harbinger keys put bridge --push lora --feed");
    }

    @Test
    void aSecretThatWasRenewedUnderANameWhichTheBackupLacksStaysEnded() throws IOException {
        String secret = putKey(old, "web", Map.of());
        BackupCommand.save(old.operator, file);
        try (OneServer next = new OneServer(folder.resolve("new"))) {
            putKey(next, "stopgap", Map.of("secret_hash", Secrets.hash(secret)));
            putKey(next, "stopgap", Map.of("new_secret", true));

            assertThat(KeyRestore.of(next.operator, file).takeAll().leftOut()).containsExactly("web");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLaterBackupEndsAKeyOfAnEarlierOneInEitherOrder(boolean keysFirst) throws IOException {
        putKey(old, "leaked", Map.of());
        putKey(old, "sound", Map.of());
        BackupCommand.save(old.operator, file);
        old.operator.call("DELETE", "/v1/keys/leaked", null).join();
        // More than one request can carry.
        for (int request = 0; request < 2; request++) {
            String prefix = request + "-";
            List<String> hashes = IntStream.range(0, 500)
                    .mapToObj(n -> Secrets.hash(prefix + n))
                    .toList();
            old.operator
                    .call("POST", "/v1/restores/current/ended-secrets", Map.of("hashes", hashes))
                    .join();
        }
        Path later = folder.resolve("later.jsonl.gz");
        BackupCommand.save(old.operator, later);
        try (OneServer next = new OneServer(folder.resolve("new"))) {
            if (keysFirst) {
                assertThat(KeyRestore.of(next.operator, file).takeAll().restored())
                        .hasSize(2);
            }
            RestoreCommand.restore(next.operator, later);
            KeyRestore.of(next.operator, file).takeAll();

            SecretHashes now = SecretHashes.of(next.operator);
            assertThat(now.keys()).extracting(BackupFile.Key::name).containsExactly("sound");
            assertThat(now.endedHashes())
                    .hasSize(1_001)
                    .isEqualTo(SecretHashes.of(old.operator).endedHashes());
        }
    }

    @Test
    void aGatewayWithTheOldCredentialsStaysPausedUntilItHasTheNewOnes() throws IOException {
        String address = Ports.freeAddress();
        old.operator
                .putGateways(List.of(new Gateway("north", address, 5, false)))
                .join();
        BackupCommand.save(old.operator, file);
        try (OneServer next = new OneServer(folder.resolve("new"))) {
            try (IdleGateway _ = new IdleGateway(folder.resolve("old"), "north", address);
                    Launched restore = new Launched(
                            Map.of("HARBINGER_URL", next.url, "HARBINGER_TOKEN", next.token),
                            "restore",
                            file.toString(),
                            "--old-cluster-stopped")) {
                assertThat(restore.awaitExit()).isZero();
                assertThat(restore.output()).contains("do not answer this cluster", "behind them: north.");
                assertThat(next.operator.gateways().join())
                        .extracting(Gateway::paused)
                        .containsExactly(true);
            }
            next.startGateways("north");

            next.operator
                    .call("PATCH", "/v1/gateways/north", Map.of("paused", false))
                    .join();

            assertThat(next.operator.gateways().join())
                    .extracting(Gateway::paused)
                    .containsExactly(false);
        }
    }

    @Test
    void clientsRefuseTheOldClusterOnlyOnceAnotherHasTakenOver() throws IOException {
        BackupCommand.save(old.operator, file);
        GenerationFence client = new GenerationFence();
        try (OneServer next = new OneServer(folder.resolve("new"))) {
            RestoreCommand.restore(next.operator, file);
            assertThat(client.admits(statedBy(next))).isTrue();
            assertThat(client.admits(statedBy(old))).isTrue();

            RestoreCommand.restore(next.operator, file, true);

            assertThat(client.admits(statedBy(next))).isTrue();
            assertThat(client.admits(statedBy(old))).isFalse();
        }
    }

    private static ClusterGeneration statedBy(OneServer server) throws IOException {
        HttpURLConnection connection =
                (HttpURLConnection) URI.create(server.url + "/v1/kinds").toURL().openConnection();
        try {
            return ClusterGeneration.parse(connection.getHeaderField(ClusterGeneration.HEADER));
        } finally {
            connection.disconnect();
        }
    }

    /** New credentials, but for these files. */
    private Path withOldFiles(String... names) throws IOException {
        Path copy = folder.resolve("copy");
        ClusterFolder.create(copy);
        for (String name : names) {
            Files.write(
                    copy.resolve(name), Files.readAllBytes(folder.resolve("old").resolve(name)));
        }
        return copy;
    }

    private static void assertUntouched(OneServer server) {
        assertThat(Wholeness.basisOf(server.operator).incomplete()).isFalse();
        assertThatThrownBy(
                        () -> server.operator.call("GET", "/v1/sensors/d", null).join())
                .hasMessageContaining("no sensor");
        assertThat(BackupCommand.keysOf(server.operator)).isEmpty();
    }

    private static String replaceToken(OneServer server, String token) {
        server.operator
                .call("PUT", "/v1/operator-token", Map.of("token", token))
                .join();
        return token;
    }

    private static String putKey(OneServer server, String name, Map<String, Object> more) {
        Map<String, Object> body = new HashMap<>(more);
        body.put("queries_per_s", 9);
        return server.operator
                .call("PUT", "/v1/keys/" + name, body)
                .join()
                .path("secret")
                .asString("");
    }
}
