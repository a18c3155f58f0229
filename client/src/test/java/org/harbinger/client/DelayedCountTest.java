package org.harbinger.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.harbinger.api.Answer;
import org.harbinger.api.Area;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.wire.Format;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("fast")
class DelayedCountTest {
    /** An older server, which gives no time, counted at once, and the network held its reply for 3.9 s. */
    @Test
    void matchesThatRanOutOnTheWayAreNotVerified() {
        VirtualTransport world = new VirtualTransport();
        world.answer = """
                {"candidates":[],"counts":{"verified_match":7},"complete":true}""";
        world.replyMillis = 3_900;
        HarbingerClient client =
                HarbingerClient.to("http://a").format(Format.JSON).buildOn(() -> world);

        CompletableFuture<Answer> count =
                client.search(Query.of("bike-dock", Area.EVERYWHERE, Range.atLeast(5), Mode.COUNT)
                        .withWaitMillis(4_000));
        world.runMillis(world.replyMillis);

        assertThat(count.resultNow().counts().verifiedMatch()).isZero();
    }
}
