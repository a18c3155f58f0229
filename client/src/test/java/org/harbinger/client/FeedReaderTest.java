package org.harbinger.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.FeedPage;
import org.harbinger.wire.FeedLines;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("fast")
class FeedReaderTest {
    private final VirtualTransport world = new VirtualTransport();

    FeedReaderTest() {
        world.answer = "";
        world.replyHeaders = _ -> name -> name.equalsIgnoreCase(FeedLines.CURSOR_HEADER) ? "next" : null;
    }

    @Test
    void aPageMayTakeAsLongAsItsBytesKeepComing() {
        FeedReader feed = HarbingerClient.to("http://a").buildOn(() -> world).feed("token");
        world.distanceMillis = _ -> 60_000;

        world.bytesASecond = 16_000;
        CompletableFuture<FeedPage> steady = feed.next(null, Duration.ZERO);
        world.runMillis(61_000);
        world.bytesASecond = 10;
        CompletableFuture<FeedPage> trickling = feed.next(null, Duration.ZERO);
        world.runMillis(20_000);

        assertThat(steady).isCompleted();
        assertThat(trickling).isCompletedExceptionally();
    }

    /** A server that is cut off answers pings, and refuses a page only after 8 s. */
    @Test
    void aFollowerSeldomReturnsToAServerThatIsSlowToRefuse() {
        FeedReader feed = HarbingerClient.to("http://a", "http://b", "http://cut")
                .buildOn(() -> world)
                .feed("token");
        int[] returns = {0};
        boolean[] asksCut = {false};
        world.status = server -> {
            asksCut[0] =
                    server.getHost().equals("cut") && world.targets.getLast().startsWith(FeedLines.PATH);
            returns[0] += asksCut[0] ? 1 : 0;
            return asksCut[0] ? 503 : 200;
        };
        world.otherReplyMillis =
                () -> asksCut[0] ? 8_000 : world.targets.getLast().startsWith(FeedLines.PATH) ? 500 : 1;

        follow(feed);
        world.runMillis(120_000);

        assertThat(returns[0]).isBetween(1, 2);
    }

    private static void follow(FeedReader feed) {
        var _ = feed.next("next", Duration.ofSeconds(30)).thenRun(() -> follow(feed));
    }
}
