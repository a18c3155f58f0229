package org.harbinger.index.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.harbinger.api.FeedPage;
import org.harbinger.api.Refusal;
import org.harbinger.index.TestCluster;
import org.junit.jupiter.api.Test;

class WaitingReaderTest {
    @Test
    void aReaderNeedsRoomOnlyOnceThereAreLines() {
        TestCluster cluster = new TestCluster(1, 1);
        FeedCity city = new FeedCity(cluster, 1);
        String cursor = city.reader(null).catchUp().cursor;
        Feed.Asker withoutRoom = new Feed.Asker() {
            @Override
            public boolean keepsWaiting() {
                return true;
            }

            @Override
            public void makeRoom() {
                throw Refusal.overloaded();
            }
        };

        CompletableFuture<FeedPage> page =
                cluster.node().feed().read(new Feed.Ask(null, cursor, 100, 30_000), withoutRoom);
        cluster.runSeconds(5);
        assertThat(page).isNotDone();

        city.push(1);
        assertThat(cluster.refusal(page).code()).isEqualTo(Refusal.Code.OVER_QUOTA);
    }
}
