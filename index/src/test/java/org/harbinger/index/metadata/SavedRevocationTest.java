package org.harbinger.index.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.harbinger.index.IndexNode;
import org.harbinger.index.TestCluster;
import org.harbinger.index.admin.Admin;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What a server has once refused, it still refuses after a power cut that leaves the metadata without a leader. */
class SavedRevocationTest {
    private final TestCluster cluster = new TestCluster(1, 4);

    enum Revocation {
        KEY(admin -> admin.deleteKey("app"), metadata -> metadata.keyWithHash("secret") == null),
        SECRET(
                admin -> admin.putKey(new ApiKey("app", "other", 5)),
                metadata -> metadata.keyWithHash("secret") == null),
        TOKEN(
                admin -> admin.setOperatorTokenHash("other"),
                metadata -> metadata.operatorTokenHash().equals("other")),
        ANONYMOUS(
                admin -> admin.changeSettings(SavedRevocationTest::keysOnly),
                metadata -> metadata.settings().anonymousQueriesPerSecond() == 0);

        @SuppressWarnings("ImmutableEnumChecker") // A lambda without state.
        final Function<Admin, CompletableFuture<?>> make;

        @SuppressWarnings("ImmutableEnumChecker") // The same.
        final Predicate<Topology> shows;

        Revocation(Function<Admin, CompletableFuture<?>> make, Predicate<Topology> shows) {
            this.make = make;
            this.shows = shows;
        }
    }

    @BeforeEach
    void giveOutAKey() {
        cluster.await(cluster.admin().putKey(new ApiKey("app", "secret", 5)));
        cluster.settle();
    }

    @ParameterizedTest
    @EnumSource
    void shouldOutlastAPowerCutFromTheMomentThatServersGoByIt(Revocation revocation) {
        var _ = revocation.make.apply(cluster.admin());
        for (int millis = 0; !cluster.running().isEmpty(); millis++) {
            assertThat(millis).isLessThan(400);
            cluster.sim.runFor(Duration.ofMillis(1));
            if (cluster.running().stream().allMatch(server -> goesBy(revocation, server))) {
                cluster.running().forEach(server -> cluster.machine(server).losePower());
            }
        }

        for (int n = 0; n < 4; n++) {
            cluster.start("s" + n);
            cluster.runSeconds(5);
            assertThat(goesBy(revocation, "s" + n)).as("s%d alone", n).isTrue();
            cluster.machine("s" + n).losePower();
        }
    }

    @Test
    void shouldNotCountAsSavedUntilAFullDiskHasRoom() {
        cluster.machine("s3").disk().setFullFor("map.c");
        cluster.await(cluster.admin().deleteKey("app"));
        cluster.runSeconds(5);
        IndexNode node = cluster.node("s3");
        cluster.await(node.revocations().awaitSaved());
        assertThat(node.topology().key("app")).isNull();
        assertThat(node.revocations().areSaved()).isFalse();

        cluster.machine("s3").disk().setFull(false);
        cluster.runSeconds(2);

        assertThat(node.revocations().areSaved()).isTrue();
    }

    private boolean goesBy(Revocation revocation, String server) {
        IndexNode node = cluster.node(server);
        return revocation.shows.test(node.topology()) && node.revocations().areSaved();
    }

    private static Settings keysOnly(Settings old) {
        return new Settings(
                old.shardSensors(),
                old.shardQueriesPerSecond(),
                old.qualityPollSeconds(),
                0,
                old.deadAfterSeconds(),
                old.appReadsPerHour(),
                old.replicas(),
                old.metadataReplicas());
    }
}
