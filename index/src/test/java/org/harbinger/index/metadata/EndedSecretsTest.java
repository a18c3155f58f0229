package org.harbinger.index.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.harbinger.api.Refusal;
import org.harbinger.index.TestCluster;
import org.harbinger.index.admin.Admin;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EndedSecretsTest {
    /** Writes overlap on three servers, so only what was in force between rounds is judged, beside what was acknowledged as ended. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void noSequenceOfWritesBringsAnEndedSecretBack(long seed) {
        TestCluster cluster = new TestCluster(seed, 3);
        Random random = new Random(seed);
        Set<String> ended = new HashSet<>();
        Set<String> before = inForce(cluster);
        int refused = 0;
        for (int round = 0; round < 60; round++) {
            List<CompletableFuture<Boolean>> writes = new ArrayList<>();
            Set<String> toldToEnd = new HashSet<>();
            for (String server : cluster.running()) {
                Admin admin = cluster.node(server).admin();
                String hash = "secret " + (round + random.nextInt(-6, 2));
                ApiKey key = new ApiKey("key" + random.nextInt(8), hash, 9);
                CompletableFuture<?> write = switch (random.nextInt(8)) {
                    case 0 -> admin.deleteKey(key.name());
                    case 1 -> admin.setOperatorTokenHash(hash);
                    case 2 -> admin.endSecrets(Set.of(hash)).thenRun(() -> toldToEnd.add(hash));
                    case 3 -> admin.restoreKey(new ApiKey("restored" + round, hash, 9), List.of());
                    default -> admin.putKey(key);
                };
                writes.add(write.handle(
                        (_, failure) -> failure != null && failure.getMessage().contains("never taken again")));
            }
            refused += (int) writes.stream().filter(cluster::await).count();
            Set<String> now = inForce(cluster);
            before.stream().filter(hash -> !now.contains(hash)).forEach(ended::add);
            ended.addAll(toldToEnd);
            assertThat(now).as("round %d", round).noneMatch(ended::contains);
            before = now;
        }

        assertThat(refused).isGreaterThan(10);
        assertThat(EndedSecrets.in(cluster.node().topology())).containsAll(ended);
    }

    @Test
    void aReplacedTokenIsRefusedAfterARestartBeforeTheUpgradeIsFinalized() {
        TestCluster cluster = TestCluster.upgradedFrom(9, 1, 1);
        cluster.await(cluster.admin().setOperatorTokenHash("second"));
        cluster.machine("s0").losePower();
        cluster.start("s0");
        cluster.runSeconds(10);

        assertThat(cluster.refusal(cluster.admin().setOperatorTokenHash("hash")))
                .hasMessageContaining("never taken again");
        assertThat(cluster.refusal(cluster.admin().putKey(new ApiKey("app", "hash", 9))))
                .hasMessageContaining("never taken again");
        assertThat(cluster.refusal(cluster.admin().putKey(new ApiKey("app", "second", 9))))
                .hasMessageContaining("both a key and");
        assertThat(cluster.refusal(cluster.admin().endSecrets(Set.of("second"))))
                .hasMessageContaining("replace-token");
        assertThat(cluster.refusal(cluster.admin().restoreKey(new ApiKey("feed", "third", 0, "north"), List.of()))
                        .parameter())
                .isEqualTo("push");
    }

    @Test
    void atTheLimitNoKeyGetsANewSecretButEverySecretCanStillBeEnded() {
        TestCluster cluster = new TestCluster(1, 1);
        Admin admin = cluster.admin();
        int batch = EndedSecrets.MOST / 10;
        for (int from = 0; from < EndedSecrets.MOST; from += batch) {
            cluster.await(admin.endSecrets(IntStream.range(Math.max(1, from), from + batch)
                    .mapToObj(Integer::toString)
                    .collect(Collectors.toSet())));
        }
        cluster.await(admin.putKey(new ApiKey("last", "a", 9)));

        Refusal refusal = cluster.refusal(admin.putKey(new ApiKey("too many", "b", 9)));

        assertThat(refusal).hasMessageContaining("50000 secrets");
        cluster.await(admin.putKey(new ApiKey("last", "a", 20)));
        assertThat(cluster.await(admin.deleteKey("last"))).isTrue();
        cluster.await(admin.setOperatorTokenHash("second"));
        assertThat(EndedSecrets.in(cluster.node().topology())).hasSize(EndedSecrets.MOST + 1);
    }

    private static Set<String> inForce(TestCluster cluster) {
        Topology now = cluster.await(cluster.admin().currentTopology());
        return Stream.concat(
                        Stream.of(now.operatorTokenHash()), now.keys().stream().map(ApiKey::secretHash))
                .collect(Collectors.toSet());
    }
}
