package org.harbinger.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.harbinger.knownbugs.KnownBug;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Every place is taken, each by another host. A null means that the newcomer is closed. */
@Tag("fast")
class StrangersTest {
    private final Strangers<String> strangers = new Strangers<>();

    @BeforeEach
    void fill() {
        strangers.know("s1");
        strangers.know("s2");
        strangers.add("s1", "of s1");
        for (int n = 0; n < 256; n++) {
            strangers.add("stranger " + n, "of stranger " + n);
        }
    }

    private String displacedBy(String host) {
        strangers.add(host, "of " + host);
        return strangers.takeLeastLikely(host);
    }

    @Test
    void aHostThatHasShownACertificateDisplacesTheOldestThatHasNot() {
        assertThat(displacedBy("s2")).isEqualTo("of stranger 0");
    }

    @Test
    void anotherStrangerDisplacesNobody() {
        assertThat(displacedBy("one more stranger")).isNull();
    }

    @Test
    @KnownBug(
            value =
                    "nothing tells it from a stranger before its handshake: journal/bugs/strangers-fill-the-cluster-port.md",
            failsWith = "the stranger that gives way")
    void aNewServerGetsAPlace() {
        assertThat(displacedBy("s3")).as("the stranger that gives way").isNotNull();
    }
}
