package org.harbinger.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.util.concurrent.CompletableFuture;
import org.harbinger.wire.BulkReport;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("fast")
class SlowLinkTest {
    private static final long SECOND_NANOS = 1_000_000_000;
    private static final String REPORT = "{\"created\":1,\"updated\":0,\"unchanged\":0,\"refused\":[]}";

    private URI writer;
    private boolean isAnother;
    private final VirtualTransport world = new VirtualTransport();
    private final Operator operator =
            HarbingerClient.to("http://a").buildOn(() -> world).operator("token");

    @Test
    void aLargeBodyIsGivenTimeToArriveButNotForEver() {
        world.answer = REPORT;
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
    void aWriteStaysWithAServerThatTakesItsBodyWhileEveryPingIsStuckBehindThat() {
        Operator several = HarbingerClient.to("http://a", "http://b", "http://c")
                .buildOn(() -> world)
                .operator("token");
        world.answer = REPORT;
        world.onSend = (message, listener) -> {
            boolean isWrite = message.body().length > 0;
            for (int second = 3; isWrite && second < 150; second += 3) {
                world.schedule(second * SECOND_NANOS, () -> listener.progressed(50_000));
            }
            // The first greeting finds the link idle. Later only a ping to another server gets through, by luck.
            world.otherReplyMillis = () -> isWrite ? 160_000 : writes() == 0 || isAnother ? 1 : 160_000;
        };
        world.status = server -> {
            writer = writer == null && writes() > 0 ? server : writer;
            isAnother = !server.equals(writer);
            return 200;
        };

        CompletableFuture<BulkReport> write = several.restoreSensors(new byte[2_900_000]);
        world.runMillis(161_000);

        assertThat(write).isCompleted();
        assertThat(writes()).isOne();
    }

    @Test
    void aSmallWriteOverALongRoundTripIsSentOnce() {
        Operator several =
                HarbingerClient.to("http://a", "http://b").buildOn(() -> world).operator("token");
        world.answer = REPORT;
        world.distanceMillis = _ -> 2_400;

        CompletableFuture<BulkReport> write = several.restoreSensors(new byte[100]);
        world.runMillis(30_000);

        assertThat(write).isCompleted();
        assertThat(writes()).isOne();
    }

    @Test
    void aWriteLeavesASilentServerOnceAnotherAnswers() {
        Operator several =
                HarbingerClient.to("http://a", "http://b").buildOn(() -> world).operator("token");
        world.answer = REPORT;
        world.status = server -> {
            writer = writer == null && writes() > 0 ? server : writer;
            return writes() > 0 && server.equals(writer) ? VirtualTransport.SILENCE : 200;
        };

        CompletableFuture<BulkReport> write = several.restoreSensors(new byte[100]);
        world.runMillis(1_500);

        assertThat(write).isCompleted();
        assertThat(writes()).isEqualTo(2);
    }

    @Test
    void aLongBodyThatEveryServerFailsIsNotSentForEver() {
        world.answer = "{}";
        world.status = _ -> 503;
        world.otherReplyMillis = () -> 20_000;
        world.onSend = (message, listener) ->
                world.schedule(19 * SECOND_NANOS, () -> listener.progressed(message.body().length));

        CompletableFuture<BulkReport> write = operator.restoreSensors(new byte[2_900_000]);
        world.runMillis(200_000);

        assertThat(write).isCompletedExceptionally();
    }

    private long writes() {
        return world.tickets.stream().filter(ticket -> !ticket.isEmpty()).count();
    }

    @Test
    void aListingIsAskedForInGzip() {
        var _ = operator.listSensors(null, Operator.BATCH_ROWS, false);
        world.runMillis(0);

        assertThat(world.lastHeaders).containsEntry("accept-encoding", "gzip");
    }
}
