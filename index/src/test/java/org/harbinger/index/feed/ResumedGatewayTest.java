package org.harbinger.index.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.harbinger.api.FeedGap.Cause;
import org.harbinger.api.Gateway;
import org.harbinger.index.TestCluster;
import org.harbinger.index.metadata.BackupMark;
import org.junit.jupiter.api.Test;

/** Resuming a gateway that a restore paused spends budgets as a restore does, but the feed loses nothing. */
class ResumedGatewayTest {
    private final TestCluster cluster = new TestCluster(11, 3);

    @Test
    void shouldGiveNoGapUntilTheNextRestore() {
        FeedCity city = new FeedCity(cluster, 10);
        cluster.await(cluster.admin().putGateways(List.of(new Gateway("south", "south:1", 1_000, true))));
        restore();
        FeedCity.Reader reader = city.reader(null).catchUp();

        cluster.await(cluster.admin().putGateways(List.of(new Gateway("south", "south:1", 1_000, false))));
        city.push(1);

        assertThat(reader.catchUp().causes()).isEmpty();
        assertThat(reader.readings).hasSize(10);
        restore();
        assertThat(reader.catchUp().causes()).containsExactly(Cause.RESTORE);
    }

    private void restore() {
        cluster.await(cluster.admin().markRestore(true));
        cluster.await(cluster.admin().beginRestore(0));
        cluster.await(cluster.admin().endRestore(BackupMark.NONE));
    }
}
