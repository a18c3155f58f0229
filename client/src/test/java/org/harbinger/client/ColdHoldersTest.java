package org.harbinger.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.harbinger.api.Area;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.wire.Format;
import org.harbinger.wire.SearchUrl;
import org.junit.jupiter.api.Test;

/** Where searches go when the servers that hold their place, a and b, have just come back. */
class ColdHoldersTest {
    private static final Query QUERY = Query.of("bike-dock", Area.EVERYWHERE, Range.atLeast(5), Mode.RELIABLE)
            .withWaitMillis(0);

    private final VirtualTransport world = new VirtualTransport();
    private final HarbingerClient client = HarbingerClient.to("http://a", "http://b", "http://c", "http://d")
            .format(Format.JSON)
            .buildOn(() -> world);

    @Test
    void afterAPowerCutTheyStillGoToTheHolders() {
        assertThat(askedAfterOutageOf("abcd")).containsOnly("a", "b");
    }

    @Test
    void serversThatStayedUpTakeMost() {
        assertThat(Collections.frequency(askedAfterOutageOf("ab"), "c")).isGreaterThan(50);
    }

    private List<String> askedAfterOutageOf(String hosts) {
        world.replyHeaders = _ -> name -> SearchUrl.HOLDERS_HEADER.contentEquals(name) ? "http://a http://b" : null;
        search(10);
        world.status = server -> hosts.contains(server.getHost()) ? VirtualTransport.SILENCE : 200;
        search(500);
        world.status = _ -> 200;
        search(150);

        List<String> asked = new ArrayList<>();
        world.status = server -> {
            asked.add(server.getHost());
            return 200;
        };
        search(100);
        return asked;
    }

    private void search(int times) {
        for (int i = 0; i < times; i++) {
            var _ = client.search(QUERY);
            world.runMillis(20);
        }
    }
}
