package org.harbinger.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.harbinger.wire.BulkReport;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("fast")
class SlowLinkTest {
    private final VirtualTransport world = new VirtualTransport();
    private final Operator operator =
            HarbingerClient.to("http://a").buildOn(() -> world).operator("token");

    @Test
    void aLargeBodyIsGivenTimeToArriveButNotForEver() {
        world.answer = "{\"created\":1,\"updated\":0,\"unchanged\":0,\"refused\":[]}";
        world.otherReplyMillis = () -> 50_000;
        CompletableFuture<BulkReport> large = operator.restoreSensors(new byte[2_000_000]);
        CompletableFuture<BulkReport> small = operator.restoreSensors(new byte[2_000]);
        world.runMillis(51_000);
        assertThat(large).isCompleted();
        assertThat(small).isCompletedExceptionally();

        world.status = _ -> VirtualTransport.SILENCE;
        CompletableFuture<BulkReport> unanswered = operator.restoreSensors(new byte[4_000_000]);
        world.runMillis(96_000);
        assertThat(unanswered).isCompletedExceptionally();
    }

    @Test
    void aListingIsAskedForInGzip() {
        var _ = operator.listSensors(null, Operator.BATCH_ROWS, false);
        world.runMillis(0);

        assertThat(world.lastHeaders).containsEntry("accept-encoding", "gzip");
    }
}
