package org.harbinger.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.harbinger.api.Area;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.client.transport.Line;
import org.harbinger.client.transport.Transport;
import org.harbinger.wire.Format;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("fast")
class HerdTest {
    @Test
    void aHerdLeavesItsPlacesServerOnlyIfEncodingIsTheCost() {
        assertThat(serversAsked(Format.PACKED, false)).isEqualTo(1);
        assertThat(serversAsked(Format.PACKED, true)).isGreaterThan(5);
        assertThat(serversAsked(Format.JSON, false)).isGreaterThan(5);
    }

    private static int serversAsked(Format format, boolean gzip) {
        Unanswering network = new Unanswering();
        Query query = Query.of("bike-dock", new Area.Circle(51.5, -0.12, 2000), Range.atLeast(5), Mode.RELIABLE);
        try (HarbingerClient client = HarbingerClient.to(
                        IntStream.range(0, 40).mapToObj(n -> "http://s" + n).toList())
                .format(format)
                .gzip(gzip)
                .buildOn(() -> network)) {
            assertThat(IntStream.range(0, 200).mapToObj(_ -> client.search(query)))
                    .noneMatch(answer -> answer.isDone());
            return network.asked.size();
        }
    }

    /** Time stands still, so every request stays under way. */
    private static final class Unanswering implements Transport {
        final Set<URI> asked = new HashSet<>();
        private final RandomGenerator random = new SplittableRandom(1);

        @Override
        public Line lineTo(URI server, Runnable onHeard) {
            return (_, _) -> {
                asked.add(server);
                return () -> {};
            };
        }

        @Override
        public long monotonicNanos() {
            return 0;
        }

        @Override
        public long wallMillis() {
            return 0;
        }

        @Override
        public RandomGenerator random() {
            return random;
        }

        @Override
        public void execute(Runnable task) {
            task.run();
        }

        @Override
        public void schedule(long delayNanos, Runnable task) {}

        @Override
        public void close() {}
    }
}
