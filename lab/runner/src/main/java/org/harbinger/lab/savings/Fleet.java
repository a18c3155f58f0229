package org.harbinger.lab.savings;

import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.harbinger.api.Kind;
import org.harbinger.core.forecast.model.Sampling;

/**
 * A user's sensors of one kind, with their history. Its last part is replayed, and only what came before trains the models.
 *
 * @param sensors at least one
 * @param sampling has noted every sensor's rows
 */
public record Fleet(Kind kind, List<Recording> sensors, Sampling sampling) {
    /** The time that a replay takes grows with the sensors, and a sample of a larger fleet tells the same. */
    public static final int MOST_SENSORS = 5_000;

    private static final long LEAST_MILLIS = Duration.ofDays(2).toMillis();
    private static final long LONGEST_REPLAY_MILLIS = Duration.ofDays(7).toMillis();

    /** Car parks that report only in working hours have over twice this. */
    private static final double LEAST_KNOWN_SHARE = 0.1;

    public Fleet {
        long spanMillis = endOf(sensors) - startOf(sensors);
        if (spanMillis < LEAST_MILLIS) {
            throw new IllegalArgumentException("most sensors' history covers only "
                    + Duration.ofMillis(spanMillis).toHours()
                    + " hours; it takes two days, one to learn from and one to replay, and two weeks are better");
        }
        long endMillis = endOf(sensors);
        long replayedHours = Duration.ofMillis(replayMillis(spanMillis)).toHours();
        long knownHours = LongStream.range(0, replayedHours)
                .filter(hour ->
                        sensors.stream().anyMatch(one -> !Double.isNaN(one.value(endMillis - hour * 3_600_000))))
                .count();
        if (knownHours < LEAST_KNOWN_SHARE * (double) replayedHours) {
            throw new IllegalArgumentException("the history has readings for only " + knownHours + " of its last "
                    + replayedHours + " hours, which would be replayed; leave out the rows after its long gap");
        }
    }

    private static long replayMillis(long spanMillis) {
        return Math.min(LONGEST_REPLAY_MILLIS, spanMillis / 2);
    }

    long startMillis() {
        return startOf(sensors);
    }

    /** Where training ends and the replay begins. */
    long splitMillis() {
        return endMillis() - replayMillis(endMillis() - startMillis());
    }

    long endMillis() {
        return endOf(sensors);
    }

    /** How often the samples were taken. A log of changes does not show how it was made, and gives 0. */
    public long recordedPollSeconds() {
        return sampling.isLog()
                ? 0
                : Math.round(median(sensors.stream().mapToLong(Recording::usualGapMillis)) / 1000.0);
    }

    /** Medians, so that one row with a wrong date does not decide which days are replayed. */
    private static long startOf(List<Recording> sensors) {
        return median(sensors.stream().mapToLong(Recording::firstMillis));
    }

    private static long endOf(List<Recording> sensors) {
        return median(sensors.stream().mapToLong(Recording::lastMillis));
    }

    static long median(LongStream values) {
        long[] sorted = values.sorted().toArray();
        return sorted[sorted.length / 2];
    }
}
