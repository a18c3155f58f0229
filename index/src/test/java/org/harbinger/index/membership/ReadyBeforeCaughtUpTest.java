package org.harbinger.index.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.harbinger.index.Site;
import org.harbinger.index.TestCluster;
import org.junit.jupiter.api.Test;

class ReadyBeforeCaughtUpTest {
    private final Site site = new Site(1, 3);

    @Test
    void shouldAnswerWithAllThatItMissed() {
        Site.Box late = site.boxes.getLast();
        late.machine.crash();
        site.boxes.getFirst().register(20);
        site.runSeconds(20);
        late.machine.disk().slow(Duration.ofSeconds(2));
        site.await(late.start(Site.seedsOf(site.boxes)).node.ready());

        var answer = late.search();

        assertThat(late.node.isCaughtUp()).isFalse();
        assertThat(answer.complete()).isTrue();
        assertThat(TestCluster.ids(answer)).hasSize(120).containsExactlyInAnyOrderElementsOf(site.saved);
    }
}
