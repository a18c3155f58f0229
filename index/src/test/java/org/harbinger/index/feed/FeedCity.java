package org.harbinger.index.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.harbinger.api.FeedGap;
import org.harbinger.api.FeedPage;
import org.harbinger.api.FeedReading;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;

/** A cluster whose sensors push, and the readers of its feed. */
final class FeedCity {
    final TestCluster cluster;
    final List<Sensor> sensors;

    /** Each as {@link #nameOf} gives it. */
    final List<String> pushed = new ArrayList<>();

    FeedCity(TestCluster cluster, int sensors) {
        this.cluster = cluster;
        this.sensors = new ArrayList<>(cluster.register(sensors));
        cluster.settle();
    }

    static String nameOf(FeedReading reading) {
        return reading.id() + "@" + reading.takenAtMillis();
    }

    /** Every sensor pushes so many readings, a millisecond apart. */
    void push(int each) {
        cluster.runSeconds(1 + each / 1_000);
        long firstMillis = cluster.sim.nowMillis() - each;
        List<PushedReading> readings = sensors.stream()
                .flatMap(sensor ->
                        IntStream.range(0, each).mapToObj(n -> PushedReading.of(sensor.id(), n % 20, firstMillis + n)))
                .toList();
        readings.stream()
                .gather(Gatherers.windowFixed(10_000))
                .forEach(batch -> assertThat(cluster.await(cluster.registry().push(batch, ""))
                                .refused())
                        .isEmpty());
        readings.forEach(reading -> pushed.add(reading.id() + "@" + reading.takenAtMillis()));
    }

    CompletableFuture<FeedPage> ask(String server, String after, int limit, long waitMillis) {
        return cluster.node(server).feed().read(new Feed.Ask(null, after, limit, waitMillis), () -> true);
    }

    Reader reader(String after) {
        return new Reader(after);
    }

    /** It fails at once if a sensor's numbers do not rise. */
    final class Reader {
        final List<FeedReading> readings = new ArrayList<>();
        final List<FeedGap> gaps = new ArrayList<>();
        private final Map<String, Long> seqs = new HashMap<>();
        String cursor;
        int pages;

        Reader(String after) {
            cursor = after;
        }

        void take(FeedPage page) {
            pages++;
            cursor = page.cursor();
            if (page.gap() != null) {
                gaps.add(page.gap());
            }
            for (FeedReading reading : page.readings()) {
                readings.add(reading);
                reading.seq().ifPresent(seq -> {
                    assertThat(seq)
                            .as("%s in %s", reading, cluster.sim)
                            .isGreaterThan(seqs.getOrDefault(reading.id(), 0L));
                    seqs.put(reading.id(), seq);
                });
            }
        }

        /** Asks each running server in turn. */
        Reader catchUp(int limit) {
            for (boolean more = true; more; ) {
                List<String> servers = cluster.running();
                FeedPage page = cluster.await(ask(servers.get(pages % servers.size()), cursor, limit, 0));
                assertThat(page.readings()).hasSizeLessThanOrEqualTo(limit);
                take(page);
                more = page.more();
            }
            return this;
        }

        Reader catchUp() {
            return catchUp(FeedPage.MOST_READINGS);
        }

        /** Of the pushes. The planner reads a few sensors too. */
        List<String> names() {
            return readings.stream()
                    .filter(reading -> reading.source() == FeedReading.Source.PUSH)
                    .map(FeedCity::nameOf)
                    .sorted()
                    .toList();
        }

        List<FeedGap.Cause> causes() {
            return gaps.stream().map(FeedGap::cause).distinct().toList();
        }

        void assertHasAll() {
            assertThat(gaps).isEmpty();
            assertThat(names()).isEqualTo(pushed.stream().sorted().toList());
        }
    }
}
