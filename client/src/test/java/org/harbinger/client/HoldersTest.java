package org.harbinger.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("fast")
class HoldersTest {
    @Test
    void usesOnlyServersThatTheClientWasGiven() {
        Holders holders = new Holders(List.of(URI.create("http://a:1"), URI.create("http://b:1/")));
        Holders.Place place = new Holders.Place("bike-dock", 1, 2);

        holders.learn(place, "http://stranger:1 http://b:1");

        assertThat(holders.of(place)).containsExactly(1);
        assertThat(holders.of(new Holders.Place("bike-dock", 100, 2))).isEmpty();
    }

    @Test
    void asksAboutANewPlaceWhereTheNearestKnownOneOfAnyKindIs() {
        Holders holders = new Holders(List.of(URI.create("http://a:1"), URI.create("http://b:1")));
        Holders.Place everywhere = new Holders.Place("bike-dock", Integer.MIN_VALUE, 0);

        holders.learn(new Holders.Place("bike-dock", 1, 2), "http://a:1");
        holders.learn(new Holders.Place("bike-dock", 40, 2), "http://b:1");
        holders.learn(everywhere, "http://a:1");

        assertThat(holders.of(new Holders.Place("parking-bay", 1, 2))).containsExactly(0);
        assertThat(holders.of(new Holders.Place("bike-dock", 9, 9))).containsExactly(0);
        assertThat(holders.of(new Holders.Place("bike-dock", 60, 60))).containsExactly(1);
        assertThat(holders.of(new Holders.Place("parking-bay", Integer.MIN_VALUE, 0)))
                .isEmpty();
    }

    @Test
    void inALargeClusterClientsAgreeOnWhomToAskAboutANewPlaceAndUseAllServers() {
        List<URI> servers = IntStream.range(0, 100)
                .mapToObj(n -> URI.create("http://s" + n))
                .toList();
        Holders one = new Holders(servers);
        Holders other = new Holders(servers);
        Set<Integer> asked = new HashSet<>();
        for (int square = 0; square < 1600; square++) {
            int[] chosen = one.of(new Holders.Place("bike-dock", square / 40, square % 40));
            assertThat(other.of(new Holders.Place("bike-dock", square / 40, square % 40)))
                    .isEqualTo(chosen);
            asked.add(chosen[0]);
        }
        assertThat(asked).hasSize(100);
    }
}
