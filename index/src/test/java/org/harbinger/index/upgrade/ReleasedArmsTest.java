package org.harbinger.index.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.harbinger.api.Area;
import org.harbinger.api.Gateway;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Sensor;
import org.harbinger.index.ArmedDocks;
import org.harbinger.index.Founding;
import org.harbinger.index.IndexNode;
import org.harbinger.index.ShardReplicas;
import org.harbinger.index.Site;
import org.harbinger.index.TestCluster;
import org.harbinger.index.directory.BackedUp;
import org.harbinger.index.directory.Registry.Registered;
import org.harbinger.index.metadata.ApiKey;
import org.harbinger.index.shard.OldReplicas;
import org.harbinger.protocol.Relay;
import org.harbinger.runtime.Host;
import org.harbinger.runtime.Loop;
import org.harbinger.runtime.Role;
import org.harbinger.sim.Machine;
import org.harbinger.sim.Simulation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The folders of three real servers of 0.4.0, made by {@code make-armed-samples}. Their devices go on reporting as often as their
 * arms allow, as they may behind a gateway of 0.3.0, and an app wants every sensor read all the time.
 */
class ReleasedArmsTest {
    private static final List<String> ARMED = List.of("armed", "reported", "switched-off", "lowered", "removed");
    private static final String GATEWAY_ADDRESS = "127.0.0.1:18220";
    private static final long HOUR_MILLIS = 3_600_000;

    private final Simulation sim = new Simulation(1, ReleasedFolders.AFTER_THE_SAMPLES_MILLIS);
    private final Site site = new Site(sim);
    private final ArmedDocks docks = new ArmedDocks(sim);
    private final Map<String, Long> shownSeqs = new HashMap<>();
    private final List<String> reporting = new ArrayList<>(ARMED);
    private Machine gateway;
    private Site.Box serving;

    @ParameterizedTest
    @ValueSource(strings = {"armed", "recovered"})
    void shouldKeepEveryBudgetAndNumberThroughAFinalizationAMoveAndARestore(String sample) throws IOException {
        open(sample);
        demand(4_000);
        site.await(node().upgrade().finalizeUpgrade());
        demand(1_800);
        site.await(node().registry().put(dock("removed", 51.5)));
        site.await(node().registry().put(dock("reported", 51.6)));
        site.await(node().registry().put(Sensor.of("armed", "air-monitor", "g", 51.5, -0.12)));
        site.await(node().registry().put(dock("armed", 51.5)));
        site.await(node().registry().put(dock("lowered", 51.5)));
        site.await(node().registry().delete("switched-off"));
        site.await(node().registry().put(dock("switched-off", 51.5)));
        site.boxes.forEach(box -> box.start(Site.seedsOf(site.boxes)));
        site.runSeconds(20);
        demand(4_000);
        Map<String, Integer> caps = caps();
        restoreIntoANewCluster();
        demand(4_500);

        assertThat(caps()).isEqualTo(caps);
        for (String id : List.of("armed", "reported", "switched-off", "removed")) {
            assertThat(mostInAnHour(id)).as(id).isBetween(24L, 30L);
        }
        assertThat(mostInAnHour("lowered")).isBetween(15L, 30L);
        assertThat(mostInAnHour("plain")).isBetween(24L, sample.equals("armed") ? 30L : 25L);
    }

    @Test
    void shouldTurnEachArmIntoTheRateThatItWasReadAt() throws IOException {
        open("armed");
        assertThat(caps()).isEmpty();
        assertThat(get("armed").sensor().reports()).isTrue();

        site.await(node().upgrade().finalizeUpgrade());
        site.await(node().registry().put(dock("removed", 51.5)));
        site.runSeconds(3);

        assertThat(caps())
                .isEqualTo(Map.of("armed", 15, "reported", 15, "switched-off", 15, "lowered", 5, "removed", 15));
        assertThat(get("armed").sensor().reports()).isFalse();
        assertThat(site.await(node().registry().charges("armed")).mayHoldArm()).isTrue();
    }

    /** Those would otherwise take the silence of a sensor that nobody listens to for evidence. */
    @Test
    void shouldTellReplicasOfTheLastReleaseThatEveryArmIsLost() throws IOException {
        start("armed");
        site.runSeconds(20);

        assertThat(site.boxes.stream().flatMap(box -> ShardReplicas.docks(box.node).stream()))
                .hasSize(3)
                .allSatisfy(shard -> assertThat(OldReplicas.arms(shard))
                        .hasSize(4)
                        .allMatch(arm -> arm.isOver() && !arm.wasWatched()));
    }

    @Test
    void shouldRefuseToTurnReportsOnButLetASensorKeepThemUntilTheUpgradeIsFinalized() throws IOException {
        open("armed");
        Sensor plain = get("plain").sensor();

        assertThatThrownBy(() -> site.await(node().registry().put(plain.withReports(true))))
                .hasMessageContaining("no longer asks devices to report");
        site.await(node().registry().put(get("armed").sensor().withAttributes(Map.of("zone", "a"))));
        assertThatThrownBy(() -> site.await(node().registry().clearReadCap("armed")))
                .hasMessageContaining("harbinger upgrade finalize");

        site.await(node().upgrade().finalizeUpgrade());
        site.runSeconds(3);
        assertThatThrownBy(() ->
                        site.await(node().registry().put(get("armed").sensor().withReports(true))))
                .hasMessageContaining("no longer asks devices to report");
    }

    @Test
    void shouldGiveTheWholeBudgetBackOnceTheCapIsClearedAndPayForTheLastReports() throws IOException {
        open("armed");
        site.await(node().upgrade().finalizeUpgrade());
        demand(4_000);
        assertThatThrownBy(() ->
                        site.await(node().registry().put(dock("armed", 51.5).withDevice("post", 10))))
                .hasMessageContaining("harbinger sensors uncap armed");
        reporting.remove("reported");
        site.runSeconds(1_300);
        for (int tries = 0; tries < 5; tries++) {
            docks.dock("reported").contactMillis.add(nowMillis());
        }

        for (String id : List.of("armed", "reported")) {
            reporting.remove(id);
            site.await(node().registry().clearReadCap(id));
        }
        demand(7_200);

        assertThat(caps()).containsOnlyKeys("switched-off", "lowered");
        for (String id : List.of("armed", "reported")) {
            assertThat(mostInAnHour(id)).isLessThanOrEqualTo(30);
            assertThat(docks.dock(id).contactMillis.stream().filter(millis -> millis > nowMillis() - HOUR_MILLIS))
                    .hasSizeGreaterThan(25);
        }
        site.await(node().registry().put(dock("armed", 51.5).withDevice("post", 10)));
    }

    @Test
    void shouldKeepACapThroughAForcedRecovery() throws IOException {
        open("armed");
        site.await(node().upgrade().finalizeUpgrade());
        demand(300);
        Map<String, Integer> caps = caps();

        site.boxes.subList(1, 3).forEach(box -> box.machine.crash());
        site.runSeconds(60);
        sim.await(node().admin().forceRecoveryOfCopies(List.of("s2", "s3")), Duration.ofMinutes(10));

        assertThat(caps()).isEqualTo(caps).hasSize(4);
    }

    private void start(String sample) throws IOException {
        List<Site.Box> boxes = ReleasedFolders.unpack(site, "3c08a826-" + sample, 18_200);
        boxes.forEach(box -> box.start(Site.seedsOf(boxes)));
        serving = boxes.getFirst();
    }

    private void open(String sample) throws IOException {
        start(sample);
        gateway = sim.addMachine("g", Role.GATEWAY, 1);
        startGateway();
        site.runSeconds(20);
        resumeGateway();
        shownSeqs.put("reported", 3L);
        report(3);
    }

    private void startGateway() {
        Host host = gateway.boot();
        Relay relay = new Relay("g", 1_000, docks, host.clock(), host.loops().getFirst(), host.newRandom());
        host.network().listen(GATEWAY_ADDRESS, relay);
    }

    private void resumeGateway() {
        site.await(node().admin().putGateways(List.of(new Gateway("g", GATEWAY_ADDRESS, 50, false))));
    }

    /** An arm for a budget of 30 lets a device save 3 reports, and earn one every 303.3 s. */
    private void report(int saved) {
        for (int n = 0; n < saved; n++) {
            reporting.forEach(id -> docks.dock(id).contactMillis.add(nowMillis()));
        }
        sim.after(Duration.ofMillis(303_334), () -> report(1));
    }

    private void restoreIntoANewCluster() {
        List<BackedUp> backup = registered().stream().map(BackedUp::of).toList();
        site.boxes.forEach(box -> box.machine.crash());
        gateway.crash();
        startGateway();
        serving = site.add("n1").start(Map.of());
        site.await(node().createCluster(Founding.withDefaults("hash")));
        site.runSeconds(10);
        resumeGateway();
        site.await(node().admin().markRestore(true));
        site.await(node().admin().beginRestore(shownSeqs.values().stream().reduce(0L, Math::max), 1, false));
        assertThat(site.await(node().admin().restoreSensors(backup, false)).refused())
                .isEmpty();
        site.await(node().admin().markRestore(false));
    }

    private void demand(int seconds) {
        Query verifying = Query.of(TestCluster.KIND, Area.EVERYWHERE, Range.atLeast(5), Mode.RELIABLE)
                .withThresholds(1, 0)
                .withWaitMillis(500);
        for (long end = nowMillis() + 1_000L * seconds; nowMillis() < end; site.runSeconds(10)) {
            Loop loop = serving.host.queryLoops().getFirst();
            site.await(CompletableFuture.supplyAsync(() -> node().search(verifying, ApiKey.ANONYMOUS, loop), loop)
                    .thenCompose(Function.identity()));
            registered().stream().filter(one -> one.reading() != null).forEach(one -> {
                String id = one.sensor().id();
                assertThat(one.reading().seq()).as(id).isGreaterThanOrEqualTo(shownSeqs.getOrDefault(id, 0L));
                shownSeqs.put(id, one.reading().seq());
            });
        }
    }

    private long mostInAnHour(String id) {
        List<Long> times = docks.dock(id).contactMillis;
        return times.stream()
                .mapToLong(from -> times.stream()
                        .filter(millis -> from <= millis && millis <= from + HOUR_MILLIS)
                        .count())
                .max()
                .orElse(0);
    }

    private List<Registered> registered() {
        List<String> ids = new ArrayList<>(ARMED);
        ids.add("plain");
        return site.await(node().registry().getAll(ids, true));
    }

    private Map<String, Integer> caps() {
        Map<String, Integer> caps = new TreeMap<>();
        registered().stream()
                .filter(one -> one.liabilities().readCap() != null)
                .forEach(one -> caps.put(one.sensor().id(), one.liabilities().readCap()));
        return caps;
    }

    private Registered get(String id) {
        return site.await(node().registry().get(id));
    }

    private static Sensor dock(String id, double lat) {
        return Sensor.of(id, TestCluster.KIND, "g", lat, -0.12);
    }

    private IndexNode node() {
        return serving.node;
    }

    private long nowMillis() {
        return sim.nowNanos() / 1_000_000;
    }
}
