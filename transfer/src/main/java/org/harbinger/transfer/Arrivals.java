package org.harbinger.transfer;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.harbinger.api.Expected;
import org.harbinger.api.Refusal;

/** Where a file's sensors are, by kind and by a reservoir sample, so that the cluster can prepare. For one thread. */
public final class Arrivals {
    /** No usual shard is split for fewer, and a split of so few is quick. */
    private static final int FEWEST_WORTH_TELLING = 10_000;

    private static final int MOST_KINDS = 1_000;

    private static final class Sample {
        final List<Double> lats = new ArrayList<>();
        final List<Double> lons = new ArrayList<>();
        long sensors;
    }

    private final Map<String, Sample> samples = new TreeMap<>();
    private final SplittableRandom random = new SplittableRandom(1);

    public void add(String kind, double lat, double lon) {
        Sample sample =
                samples.size() < MOST_KINDS ? samples.computeIfAbsent(kind, _ -> new Sample()) : samples.get(kind);
        if (sample == null) {
            return;
        }
        long place = random.nextLong(++sample.sensors);
        if (sample.lats.size() < Expected.MOST_PLACES) {
            sample.lats.add(lat);
            sample.lons.add(lon);
        } else if (place < Expected.MOST_PLACES) {
            sample.lats.set((int) place, lat);
            sample.lons.set((int) place, lon);
        }
    }

    /** It only saves time, so a refusal is left for the load itself to meet and report. */
    public void announce(ClusterRegistry registry) {
        try {
            CompletableFuture.allOf(samples.entrySet().stream()
                            .filter(kind -> kind.getValue().sensors >= FEWEST_WORTH_TELLING)
                            .map(kind -> registry.expect(
                                    kind.getKey(),
                                    new Expected(kind.getValue().sensors, kind.getValue().lats, kind.getValue().lons)))
                            .toArray(CompletableFuture[]::new))
                    .join();
        } catch (CompletionException e) {
            if (!(e.getCause() instanceof Refusal)) {
                throw e;
            }
        }
    }
}
