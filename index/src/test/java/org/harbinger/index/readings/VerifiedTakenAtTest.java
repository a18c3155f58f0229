package org.harbinger.index.readings;

import static org.assertj.core.api.Assertions.assertThat;
import static org.harbinger.index.TestCluster.KIND;
import static org.harbinger.index.TestCluster.nearby;

import java.time.Duration;
import java.util.Random;
import org.harbinger.api.Answer;
import org.harbinger.api.Label;
import org.harbinger.api.Rows;
import org.harbinger.index.TestCluster;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** An app checks the first promise by an answer's own times: {@code sent_at} less {@code taken_at}. */
@Tag("fast")
class VerifiedTakenAtTest {
    @Test
    void aVerifiedRowIsNeverDatedOverFiveSecondsBeforeItsAnswer() {
        TestCluster cluster = new TestCluster(5, 3);
        cluster.register(40);
        long shard = cluster.node().topology().shardAt(KIND, 0).group();
        String leader = cluster.settle().groups().stream()
                .filter(group -> group.id() == shard)
                .findFirst()
                .orElseThrow()
                .leader();
        Random random = new Random(5);
        long oldestMillis = 0;

        for (int look = 0; look < 3_000; look++) {
            // Now and then the leader stalls between deciding to read ahead and proposing the charge.
            if (random.nextInt(8) == 0) {
                cluster.machine(leader).pause();
                cluster.sim.runFor(Duration.ofMillis(150));
                cluster.machine(leader).resume();
            }
            cluster.sim.runFor(Duration.ofMillis(10));
            Answer answer = cluster.search(leader, nearby());
            Rows rows = answer.rows();
            for (int row = 0; row < rows.size(); row++) {
                long leftNanos = rows.verifiedUntilNanos(row)
                        - cluster.node(leader).clock().monotonicNanos();
                // The encoder demotes a row with under 20 ms left.
                if (rows.label(row) == Label.VERIFIED_MATCH && leftNanos > 20_000_000) {
                    oldestMillis = Math.max(oldestMillis, answer.sentAtMillis() - rows.takenAtMillis(row));
                }
            }
        }

        assertThat(oldestMillis).isBetween(4_000L, 5_000L);
    }
}
