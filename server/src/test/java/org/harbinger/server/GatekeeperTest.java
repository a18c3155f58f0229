package org.harbinger.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.harbinger.server.http.Route.Access.APP;
import static org.harbinger.server.http.Route.Access.OPERATOR;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.harbinger.api.Refusal;
import org.harbinger.index.Founding;
import org.harbinger.index.IndexNode;
import org.harbinger.index.NodeConfig;
import org.harbinger.index.metadata.ApiKey;
import org.harbinger.index.metadata.Settings;
import org.harbinger.runtime.Role;
import org.harbinger.server.access.Origins;
import org.harbinger.server.access.Secrets;
import org.harbinger.server.access.StandInToken;
import org.harbinger.server.http.Route;
import org.harbinger.server.routes.WatchRoute;
import org.harbinger.sim.Machine;
import org.harbinger.sim.Simulation;
import org.harbinger.wire.Problem;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The statuses that keys and tokens get from one server of three simulated ones, while it is in trouble. */
class GatekeeperTest {
    private static final Map<String, String> SEEDS = Map.of("s0", "s0:1", "s1", "s1:1", "s2", "s2:1");

    private final Simulation sim = new Simulation(1);
    private final List<Machine> machines = List.of("s0", "s1", "s2").stream()
            .map(name -> sim.addMachine(name, Role.SERVER, 2))
            .toList();
    private final IndexNode node =
            machines.stream().map(GatekeeperTest::start).toList().getFirst();
    private Gatekeeper gatekeeper;

    @BeforeEach
    void create(@TempDir Path credentials) throws IOException {
        ClusterFolder.create(credentials);
        gatekeeper = new Gatekeeper(node, StandInToken.load(credentials), Origins.NONE);
        await(node.createCluster(new Founding(Secrets.hash("first"), Settings.DEFAULT, 1)));
        await(node.admin().putKey(new ApiKey("app", Secrets.hash("secret"), 1_000)));
        sim.runFor(Duration.ofSeconds(10));
    }

    @Test
    void shouldSendKeysElsewhereWhileItsMapLoopIsStalledAndNobodyConfirmsItsCopy() {
        sim.network().isolate(machines.getFirst());
        machines.getFirst().stallLastLoop(Duration.ofSeconds(2));
        sim.runFor(Duration.ofSeconds(1));

        assertThat(withKey("secret")).isEqualTo(503);
        assertThat(withKey("made meanwhile")).isEqualTo(503);
        assertThat(withToken(APP, "first")).isEqualTo(503);
        assertThat(withToken(OPERATOR, "made meanwhile")).isEqualTo(503);
        assertThat(withToken(OPERATOR, "first")).isEqualTo(200);
        assertThat(status(APP, "Accept", "*/*")).isEqualTo(200);

        sim.runFor(Duration.ofMillis(1_100));
        assertThat(withKey("secret")).isEqualTo(200);
        assertThat(withKey("never made")).isEqualTo(401);
    }

    @Test
    void shouldSayWhereAKeyGoesIfItIsSentAsAToken() {
        String hash = Secrets.hash("first");

        assertThatThrownBy(() -> gatekeeper.checkOperator(APP, hash, "Bearer " + Secrets.newApiKey()))
                .hasMessageEndingWith("which goes in X-Api-Key");
        assertThatThrownBy(() -> gatekeeper.checkOperator(APP, hash, "Bearer " + Secrets.newOperatorToken()))
                .hasMessage("that is not the operator's token");
    }

    @Test
    void shouldNeitherTakeNorRefuseARevokedKeyUntilThatIsSaved() {
        await(node.admin().putKey(new ApiKey("other", Secrets.hash("kept"), 1_000)));
        machines.getFirst().disk().setFullFor("map.c");
        await(node.admin().deleteKey("app"));
        sim.runFor(Duration.ofSeconds(3));

        assertThat(withKey("secret")).isEqualTo(503);
        assertThat(withKey("kept")).isEqualTo(200);
        assertThat(withKey("ended long ago")).isEqualTo(401);

        machines.getFirst().disk().setFull(false);
        sim.runFor(Duration.ofSeconds(2));
        assertThat(withKey("secret")).isEqualTo(401);
    }

    @Test
    void shouldKeepTheTokenThroughARecoveryOfTheMetadataAndTurnTheKeysOff() {
        machines.subList(1, 3).forEach(Machine::losePower);
        sim.runFor(Duration.ofSeconds(20));
        assertThat(withKey("secret")).as("while the map has no majority").isEqualTo(200);

        CompletableFuture<?> recovery = node.admin().forceRecoveryOfCopies(List.of("s1", "s2"));
        while (!recovery.isDone()) {
            assertThat(withToken(OPERATOR, "first")).isEqualTo(200);
            sim.runFor(Duration.ofMillis(100));
        }
        await(recovery);

        assertThat(withToken(OPERATOR, "first")).isEqualTo(200);
        assertThat(withKey("secret")).isEqualTo(503);
    }

    @Test
    void shouldSendAllButAFewSearchesElsewhereWhileItWarmsUp(@TempDir Path credentials) throws IOException {
        ClusterFolder.create(credentials);
        machines.getFirst().losePower();
        CompletableFuture<Void> warmUp = new CompletableFuture<>();
        IndexNode cold = IndexNode.start(
                machines.getFirst().boot(), new NodeConfig("s0", "s0:1", "", "", SEEDS), usual -> usual, warmUp);
        gatekeeper = new Gatekeeper(cold, StandInToken.load(credentials), Origins.NONE);
        sim.runFor(Duration.ofSeconds(10));

        assertThat(Stream.generate(() -> withKey("secret")).limit(500).toList())
                .startsWith(200)
                .containsOnly(200, 503);
        assertThat(withToken(OPERATOR, "first")).isEqualTo(200);

        warmUp.complete(null);
        assertThat(Stream.generate(() -> withKey("secret")).limit(500)).containsOnly(200);
    }

    @Test
    void shouldTellKeysToTryAgainAfterTheMetadataIsForcedUntilTheyAreConfirmed() {
        await(node.admin().putKey(new ApiKey("bridge", Secrets.hash("pushes"), 0, "north")));
        WatchRoute.Permit watch = gatekeeper.permitWatch(new DefaultHttpHeaders().add("X-Api-Key", "secret"));
        machines.subList(1, 3).forEach(Machine::losePower);

        await(node.admin().forceRecoveryOfCopies(List.of("s1", "s2")));

        assertThat(withKey("secret")).isEqualTo(503);
        assertThat(status(Route.Access.PUSHER, "X-Api-Key", "pushes")).isEqualTo(503);
        assertThatThrownBy(watch::requireValid).hasMessageEndingWith("harbinger keys confirm");
        assertThat(withKey("never made")).isEqualTo(401);
        assertThat(status(APP, "Accept", "*/*")).isEqualTo(200);

        await(node.admin().confirmKeys(null));
        assertThat(withKey("secret")).isEqualTo(200);
        assertThat(status(Route.Access.PUSHER, "X-Api-Key", "pushes")).isEqualTo(200);
    }

    @Test
    void shouldHoldAKeysWatchesToItsQuotaEvenAfterThatIsLowered() {
        await(node.admin().putKey(new ApiKey("app", Secrets.hash("secret"), 1.5)));
        HttpHeaders headers = new DefaultHttpHeaders().add("X-Api-Key", "secret");
        sim.runFor(Duration.ofSeconds(1));
        List<WatchRoute.Permit> permits =
                Stream.generate(() -> gatekeeper.permitWatch(headers)).limit(3).toList();
        assertThatThrownBy(() -> gatekeeper.permitWatch(headers)).hasMessageContaining("allows 3 watches");

        permits.getLast().release();
        gatekeeper.permitWatch(headers).release();
        await(node.admin().putKey(new ApiKey("app", Secrets.hash("secret"), 0.5)));
        sim.runFor(Duration.ofSeconds(1));

        assertThatThrownBy(permits.get(0)::requireValid).hasMessageContaining("allows 1 watches");
        permits.get(1).requireValid();
    }

    @ParameterizedTest
    @ValueSource(strings = {"(operator)", "(anonymous)", "(stranger)", "(newcomer)"})
    void shouldNotTakeAKeyForTheCallerThatItIsNamedAfter(String name) {
        await(node.admin().putKey(new ApiKey(name, Secrets.hash("namesake"), 1_000, "north")));
        HttpHeaders headers = new DefaultHttpHeaders().add("X-Api-Key", "namesake");

        assertThat(gatekeeper.check(APP, headers)).isEqualTo("key " + name);
        assertThat(gatekeeper.check(Route.Access.PUSHER, headers)).isEqualTo("key " + name);
    }

    private static IndexNode start(Machine machine) {
        return IndexNode.start(machine.boot(), new NodeConfig(machine.name(), machine.name() + ":1", "", "", SEEDS));
    }

    private void await(CompletableFuture<?> step) {
        sim.await(step, Duration.ofMinutes(2));
    }

    private int withKey(String secret) {
        return status(APP, "X-Api-Key", secret);
    }

    private int withToken(Route.Access access, String token) {
        return status(access, "Authorization", "Bearer " + token);
    }

    private int status(Route.Access access, String header, String value) {
        try {
            gatekeeper.check(access, new DefaultHttpHeaders().add(header, value));
            return 200;
        } catch (Refusal refusal) {
            return Problem.statusOf(refusal.code());
        }
    }
}
