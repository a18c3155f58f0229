package org.harbinger.index.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.Answer;
import org.harbinger.api.Gateway;
import org.harbinger.api.Kind;
import org.harbinger.api.Label;
import org.harbinger.api.Query;
import org.harbinger.api.Refusal;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.index.admin.Admin;
import org.harbinger.index.admin.ClusterStatus.GroupStatus;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Changes to kinds, gateways and settings while some servers cannot hear of them. The dock reads 7. */
class MetadataChangeBesideFaultsTest {
    private static final Sensor DOCK = Sensor.of("d", TestCluster.KIND, "north", 51.5, -0.12);
    private static final Query PREDICTING =
            TestCluster.verifying(DOCK).withThresholds(0.5, 0).withWaitMillis(0);
    private static final Gateway PAUSED = new Gateway("north", "north:1", 1_000, true);

    private final TestCluster cluster = TestCluster.withThreeCopies(3, 6);
    private List<String> metadataHolders = List.of();
    private GroupStatus shard;

    @BeforeEach
    void register() {
        cluster.await(cluster.registry().put(DOCK));
        List<GroupStatus> groups = cluster.settle().groups();
        metadataHolders = groups.getFirst().members();
        shard = groups.stream().filter(one -> one.sensors() > 0).findFirst().orElseThrow();
    }

    @Test
    void shouldNotAcknowledgeAnAddressThatAShardCannotHearOfEvenWhenItIsRepeated() {
        Admin admin = cutOff(shardsMajority());
        List<Gateway> moved = List.of(new Gateway("north", "elsewhere:1", 1_000, false));

        assertSavedButUnconfirmed(admin.putGateways(moved));
        assertSavedButUnconfirmed(admin.putGateways(moved));
    }

    @Test
    void shouldAskTheShardsOnlyAboutWhatTheyMayGoBy() {
        Admin admin = cutOff(shardsMajority());

        cluster.await(admin.putGateways(List.of(new Gateway("new", "new:1", 5, true))));
        cluster.await(admin.changeSettings(old -> old.withShardSensors(60)));
        assertSavedButUnconfirmed(admin.changeSettings(old -> old.withQualityPollSeconds(600)));
        assertSavedButUnconfirmed(admin.changeSettings(old -> old.withQualityPollSeconds(600)));
        assertSavedButUnconfirmed(admin.changeSettings(_ -> Settings.DEFAULT));
    }

    @Test
    void shouldSaveChangesWhileAShardHasNoLeaderAndGoByThemOnceItHasOne() {
        List<String> stopped = shardsMajority();
        stopped.forEach(server -> cluster.machine(server).crash());
        cluster.runSeconds(20);

        assertSavedButUnconfirmed(cluster.admin().putGateways(List.of(PAUSED)));
        assertSavedButUnconfirmed(cluster.admin().changeKind(TestCluster.KIND, kind -> kind.withMaxAgeSeconds(130)));
        Topology metadata = cluster.await(cluster.admin().currentTopology());
        assertThat(metadata.gateway("north")).isEqualTo(PAUSED);
        assertThat(metadata.maxAgeSeconds(TestCluster.KIND)).isEqualTo(130);

        cluster.transmissions.clear();
        stopped.forEach(cluster::start);
        cluster.await(cluster.admin().putGateways(List.of(PAUSED)));
        cluster.settle();
        assertThat(cluster.demand(DOCK).rows().label(0)).isEqualTo(Label.UNCHECKED);
        assertThat(cluster.transmissions).isEmpty();
    }

    @Test
    void shouldNotPredictByAnOldLimitOnAFollowerThatHearsOnlyItsLeader() {
        cluster.demand(DOCK);
        cluster.await(cluster.admin().putGateways(List.of(PAUSED)));
        cluster.await(cluster.admin().changeSettings(old -> new Settings(50, 5_000, 121, 1_000, 3_600, 30, 3, 3)));
        cluster.runSeconds(150);
        String leader = cluster.settle().groups().stream()
                .filter(one -> one.sensors() > 0)
                .findFirst()
                .orElseThrow()
                .leader();
        String follower = shard.members().stream()
                .filter(name -> !name.equals(leader) && !metadataHolders.contains(name))
                .findFirst()
                .orElseThrow();
        assertThat(cluster.search(follower, PREDICTING).rows().label(0)).isEqualTo(Label.PREDICTED_MATCH);
        cluster.running().stream()
                .filter(name -> !name.equals(leader) && !name.equals(follower))
                .forEach(name -> cut(name, follower));

        cluster.await(cluster.node(leader).admin().putKind(Kind.BIKE_DOCK.withMaxAgeSeconds(130)));

        Answer answer = cluster.search(follower, PREDICTING);
        assertThat(answer.rows().size() == 0 ? Label.UNCHECKED : answer.rows().label(0))
                .isEqualTo(Label.UNCHECKED);
    }

    private void assertSavedButUnconfirmed(CompletableFuture<?> write) {
        Refusal refusal = cluster.refusal(write);
        assertThat(refusal.code()).isEqualTo(Refusal.Code.UNAVAILABLE);
        assertThat(refusal).hasMessageContaining("is saved");
    }

    /** Two of the shard's servers, without which the metadata still has a majority. */
    private List<String> shardsMajority() {
        List<String> two = shard.members().stream()
                .sorted((one, other) -> Boolean.compare(metadataHolders.contains(one), metadataHolders.contains(other)))
                .limit(2)
                .toList();
        assertThat(metadataHolders).doesNotContain(two.getFirst());
        return two;
    }

    /** Gives the admin of a server on the other side. */
    private Admin cutOff(List<String> apart) {
        List<String> rest =
                cluster.running().stream().filter(name -> !apart.contains(name)).toList();
        apart.forEach(one -> rest.forEach(other -> cut(one, other)));
        return cluster.node(rest.getFirst()).admin();
    }

    private void cut(String one, String other) {
        cluster.sim.network().cut(cluster.machine(one), cluster.machine(other));
        cluster.sim.network().cut(cluster.machine(other), cluster.machine(one));
    }
}
