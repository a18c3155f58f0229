package org.harbinger.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.util.List;
import org.junit.jupiter.api.Test;

class HoldersTest {
    @Test
    void usesOnlyServersThatTheClientWasGiven() {
        Holders holders = new Holders(List.of(URI.create("http://a:1"), URI.create("http://b:1/")));
        Holders.Place place = new Holders.Place("bike-dock", 1, 2);

        holders.learn(place, "http://stranger:1 http://b:1");

        assertThat(holders.of(place)).containsExactly(1);
        assertThat(holders.of(new Holders.Place("parking-bay", 1, 2))).isEmpty();
    }
}
