package org.harbinger.core.plan;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.harbinger.core.plan.wire.ShardQuality;
import org.harbinger.core.plan.wire.Sums;

/** Adds shards of one kind up to one, of which a {@link QualityReport} says the same. */
public final class QualityPool {
    private QualityPool() {}

    /** There must be at least one. */
    public static ShardQuality of(List<ShardQuality> shards) {
        int hours = shards.stream().mapToInt(ShardQuality::getHoursCount).max().orElseThrow();
        return shards.getFirst().toBuilder()
                .setSensors(shards.stream().mapToInt(ShardQuality::getSensors).sum())
                .setDay(sum(shards.stream().map(ShardQuality::getDay)).toMessage())
                .setDayS(
                        shards.stream().mapToDouble(ShardQuality::getDayS).max().orElseThrow())
                .setRecent(sum(shards.stream().map(ShardQuality::getRecent)).toMessage())
                .setRecentS(shards.stream()
                        .mapToDouble(ShardQuality::getRecentS)
                        .max()
                        .orElseThrow())
                .clearHours()
                .addAllHours(IntStream.range(0, hours)
                        .mapToObj(hour -> sumOfHour(shards, hour))
                        .toList())
                .build();
    }

    private static Sums sumOfHour(List<ShardQuality> shards, int hour) {
        return sum(shards.stream().filter(shard -> hour < shard.getHoursCount()).map(shard -> shard.getHours(hour)))
                .toFigures()
                .build();
    }

    private static Tally sum(Stream<Sums> parts) {
        Tally sum = new Tally();
        parts.forEach(part -> sum.add(Tally.of(part), 1));
        return sum;
    }
}
