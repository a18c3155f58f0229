package org.harbinger.index.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.harbinger.api.Gateway;
import org.harbinger.api.Kind;
import org.harbinger.api.Label;
import org.harbinger.api.Query;
import org.harbinger.api.Reading;
import org.harbinger.api.Refusal;
import org.harbinger.api.Sensor;
import org.harbinger.cluster.Group;
import org.harbinger.index.TestCluster;
import org.harbinger.index.admin.Admin;
import org.harbinger.index.admin.ClusterStatus.GroupStatus;
import org.harbinger.index.directory.BackedUp;
import org.harbinger.index.shard.wire.Command;
import org.harbinger.index.shard.wire.Distrust;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Once a change to a kind or a gateway's pause is acknowledged, no shard goes by what it was before. The dock reads 7. */
class MetadataChangeInShardsTest {
    private static final Sensor DOCK = Sensor.of("d", TestCluster.KIND, "north", 51.5, -0.12);
    private static final Query PREDICTING =
            TestCluster.verifying(DOCK).withThresholds(0.5, 0).withWaitMillis(0);

    private final TestCluster cluster = TestCluster.withThreeCopies(3, 6);

    @BeforeEach
    void register() {
        cluster.await(cluster.registry().put(DOCK));
        cluster.settle();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldNotVerifyANewFaultCode(boolean put) {
        assertThat(cluster.demand(DOCK).rows().label(0)).isEqualTo(Label.VERIFIED_MATCH);

        CompletableFuture<?> changed =
                put ? cluster.admin().putKind(withFaultCode(Kind.BIKE_DOCK)) : addFaultCode(cluster.admin());
        cluster.await(changed);

        assertThat(cluster.demand(DOCK).rows().label(0)).isEqualTo(Label.UNCHECKED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldPredictByNoOlderReadingThanTheKindNowAllows(boolean rebuilds) {
        cluster.demand(DOCK);
        cluster.await(pause(cluster.admin()));
        cluster.runSeconds(150);
        assertThat(cluster.search("s0", PREDICTING).rows().label(0)).isEqualTo(Label.PREDICTED_MATCH);

        Kind kind = new Kind(TestCluster.KIND, "bikes", Kind.BIKE_DOCK.family(), 0, rebuilds ? 900 : 1000);
        cluster.await(cluster.admin().putKind(kind.withMaxAgeSeconds(130)));

        assertThat(cluster.search("s0", PREDICTING).rows().label(0)).isEqualTo(Label.UNCHECKED);
    }

    @Test
    void shouldRestoreAReadingThatOnlyAWidenedKindAllows() {
        Sensor gauge = Sensor.of("g", "river-gauge", "north", 51.5, -0.12);
        Reading high = new Reading(1_200, 1, cluster.sim.nowMillis());
        cluster.await(cluster.admin().markRestore(true));
        cluster.await(cluster.admin().beginRestore(1));

        cluster.await(cluster.admin().putKind(new Kind(gauge.kind(), "m", Kind.RIVER_GAUGE.family(), -100, 3_000)));
        cluster.await(cluster.admin().restoreSensors(List.of(new BackedUp(gauge, high, 0, false, ByteString.EMPTY))));

        assertThat(cluster.await(cluster.registry().get("g")).reading()).isNotNull();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 20})
    void shouldAcknowledgeNeitherWhileAShardGoesOnApartFromTheMap(int seconds) {
        Admin outside = cutShardOffFromTheMetadata();
        cluster.runSeconds(seconds);

        assertThat(cluster.refusal(pause(outside)).code()).isEqualTo(Refusal.Code.UNAVAILABLE);
        assertThat(cluster.refusal(pause(outside)).code()).isEqualTo(Refusal.Code.UNAVAILABLE);
        assertThat(cluster.refusal(addFaultCode(outside)).code()).isEqualTo(Refusal.Code.UNAVAILABLE);
    }

    @Test
    void shouldPauseAndResumeAGatewayBesideADeadServer() {
        cluster.machine("s5").crash();
        cluster.runSeconds(20);

        cluster.await(pause(cluster.admin()));
        cluster.transmissions.clear();
        assertThat(cluster.demand(DOCK).rows().label(0)).isEqualTo(Label.UNCHECKED);
        assertThat(cluster.transmissions).isEmpty();

        cluster.await(cluster.admin().putGateways(List.of(new Gateway("north", "north:1", 1_000, false))));
        cluster.runSeconds(10);
        assertThat(cluster.demand(DOCK).rows().label(0)).isEqualTo(Label.VERIFIED_MATCH);
    }

    @Test
    void shouldReadNothingWhileItsLeaderLacksTheMapThatTheLogNames() {
        cluster.register(20);
        cluster.search("s0", TestCluster.nearby());
        long version = cluster.node().topology().version() + 1_000;
        Command closing = Command.newBuilder()
                .setDistrust(Distrust.newBuilder().setMetadataVersion(version).setCautious(true))
                .build();
        GroupStatus shard = shard();
        Group led = cluster.node(shard.leader()).groups().stream()
                .filter(group -> group.id() == shard.id())
                .findFirst()
                .orElseThrow();
        cluster.await(CompletableFuture.supplyAsync(() -> led.propose(closing.toByteString()), led.loop())
                .thenCompose(Function.identity()));

        cluster.runSeconds(1);
        cluster.transmissions.clear();
        cluster.runSeconds(60);
        assertThat(cluster.transmissions).isEmpty();
    }

    private GroupStatus shard() {
        return cluster.status().groups().stream()
                .filter(group -> group.sensors() > 0)
                .findFirst()
                .orElseThrow();
    }

    /** Gives the admin of a server on the metadata's side. */
    private Admin cutShardOffFromTheMetadata() {
        List<String> metadataHolders = cluster.status().groups().getFirst().members();
        List<String> apart = shard().members().stream()
                .sorted((one, other) -> Boolean.compare(metadataHolders.contains(one), metadataHolders.contains(other)))
                .limit(2)
                .toList();
        assertThat(metadataHolders).doesNotContain(apart.getFirst());
        List<String> rest =
                cluster.running().stream().filter(name -> !apart.contains(name)).toList();
        for (String one : apart) {
            for (String other : rest) {
                cluster.sim.network().cut(cluster.machine(one), cluster.machine(other));
                cluster.sim.network().cut(cluster.machine(other), cluster.machine(one));
            }
        }
        return cluster.node(rest.getFirst()).admin();
    }

    private static CompletableFuture<?> pause(Admin admin) {
        return admin.putGateways(List.of(new Gateway("north", "north:1", 1_000, true)));
    }

    private static CompletableFuture<?> addFaultCode(Admin admin) {
        return admin.changeKind(TestCluster.KIND, MetadataChangeInShardsTest::withFaultCode);
    }

    private static Kind withFaultCode(Kind kind) {
        return new Kind(kind.name(), kind.unit(), kind.family(), kind.min(), kind.max(), null, List.of(7.0));
    }
}
