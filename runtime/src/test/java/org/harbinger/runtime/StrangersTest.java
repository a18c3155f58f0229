package org.harbinger.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import org.harbinger.knownbugs.KnownBug;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Every place is taken, each by another host. A null means that the newcomer is closed. */
@Tag("fast")
class StrangersTest {
    private final Strangers<String> strangers = new Strangers<>();
    private final Set<String> stalled = new HashSet<>();

    private void add(String host) {
        strangers.add(host, "of " + host, () -> stalled.contains(host));
    }

    @BeforeEach
    void fill() {
        strangers.know("s1");
        strangers.know("s2");
        add("s1");
        for (int n = 0; n < 256; n++) {
            add("stranger " + n);
        }
    }

    private String displacedBy(String host) {
        add(host);
        return strangers.takeLeastLikely(host);
    }

    @Test
    void aHostThatHasShownACertificateDisplacesTheOldestThatHasNot() {
        assertThat(displacedBy("s2")).isEqualTo("of stranger 0");
    }

    @Test
    void anUnknownHostDisplacesNoHandshakeThatIsGoingOn() {
        assertThat(displacedBy("one more stranger")).isNull();
    }

    @Test
    @KnownBug(
            value = "it looks like one more stranger: journal/bugs/strangers-fill-the-cluster-port.md",
            failsWith = "the place of a new server")
    void aNewServerGetsAPlaceAmongStrangersThatKeepRenewing() {
        assertThat(displacedBy("s3")).as("the place of a new server").isNotNull();
    }

    @Test
    void aNewServerGetsThePlaceOfTheOldestStrangerThatHasStalled() {
        stalled.addAll(Set.of("s1", "stranger 7", "stranger 9"));

        assertThat(displacedBy("s3")).isEqualTo("of stranger 7");
    }
}
