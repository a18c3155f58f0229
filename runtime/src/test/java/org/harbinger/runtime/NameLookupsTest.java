package org.harbinger.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The name server here knows the names that start with "good", until it goes silent about some. */
@Tag("fast")
@Timeout(60)
class NameLookupsTest {
    private static final InetAddress OWN = InetAddress.getLoopbackAddress();

    private final CompletableFuture<Void> testEnded = new CompletableFuture<>();
    private final AtomicInteger asked = new AtomicInteger();
    private volatile String silentAbout = "none";
    private final NameLookups lookups = new NameLookups(host -> {
        asked.incrementAndGet();
        if (host.startsWith(silentAbout)) {
            testEnded.join();
        }
        if (!host.startsWith("good")) {
            throw new UnknownHostException(host);
        }
        return OWN;
    });

    @AfterEach
    void end() {
        testEnded.complete(null);
        lookups.close();
    }

    @Test
    void aNumberDoesNotWaitBehindSilentNames() {
        silentAbout = "far";
        IntStream.range(0, 400).forEach(n -> lookups.addressOf("far" + n));

        assertThat(lookups.addressOf("127.0.0.1")).isCompletedWithValue(OWN);
        assertThat(lookups.addressOf("[::1]")).isCompleted();
    }

    @Test
    void namesThatHaveFailedDoNotHoldUpTheOthers() {
        for (int n = 0; n < 400; n++) {
            assertThatThrownBy(lookups.addressOf("far" + n)::join).hasRootCauseInstanceOf(UnknownHostException.class);
        }
        silentAbout = "far";
        IntStream.range(0, 400).forEach(n -> lookups.addressOf("far" + n));

        assertThat(lookups.addressOf("good").join()).isEqualTo(OWN);
    }

    @Test
    void aSilentNameKeepsItsLastAddressAndTakesOneThread() {
        lookups.addressOf("good").join();
        silentAbout = "good";

        assertThat(lookups.addressOf("good").join()).isEqualTo(OWN);
        assertThat(lookups.addressOf("good").join()).isEqualTo(OWN);
        assertThat(asked).hasValueLessThanOrEqualTo(2);
    }

    @Test
    void aListenerWaitsUntilItsNameIsItsOwn() {
        Iterator<InetSocketAddress> answers = List.of(
                        new InetSocketAddress(InetAddress.ofLiteral("192.0.2.6"), 7400),
                        InetSocketAddress.createUnresolved("pod", 7400),
                        new InetSocketAddress(OWN, 7400))
                .iterator();
        List<String> warnings = new ArrayList<>();

        InetSocketAddress found = new HostPort("pod", 7400).resolveOnceOwn(Duration.ZERO, answers::next, warnings::add);

        assertThat(found.getAddress()).isEqualTo(OWN);
        assertThat(warnings).singleElement().asString().contains("pod stands for 192.0.2.6");
    }
}
