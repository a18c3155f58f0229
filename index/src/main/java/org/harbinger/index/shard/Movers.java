package org.harbinger.index.shard;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.harbinger.api.Area;
import org.harbinger.core.geo.Shape;
import org.harbinger.index.shard.wire.Mover;
import org.harbinger.index.shard.wire.Point;
import org.harbinger.index.shard.wire.Step;

/**
 * A shard's sensors that are changing shards, or lately did. One thread writes; any may read.
 *
 * <p>A query reads its shards at slightly different moments, so it can meet such a sensor twice or not at all. Each
 * shard's reply names its movers, which tells the coordinator which ids to merge and when to look again.
 */
public final class Movers {
    /** How long an arrival or departure is reported. A query's round of shards must take less. */
    public static final long LIFE_NANOS = 10_000_000_000L;

    private record Noted(Mover mover, long atNanos) {
        Mover at(long nowNanos) {
            return mover.toBuilder().setAgeNs(nowNanos - atNanos).build();
        }

        boolean isFreeze() {
            return mover.getStep() == Step.STEP_FROZEN;
        }

        boolean isOld(long nowNanos) {
            return !isFreeze() && nowNanos - atNanos > LIFE_NANOS;
        }
    }

    /** Each id's steps, in order. A later one hides no arrival or departure, since a reader may show the table before it. */
    private final Map<String, List<Noted>> byId = new ConcurrentHashMap<>();

    /** The writer's latest look at the clock. */
    private long latestNanos;

    /** Adds a step, which ends the id's last freeze. Call it before the table publishes the mover's change. */
    void note(Mover mover, long nowNanos) {
        latestNanos = nowNanos;
        byId.merge(
                mover.getId(),
                List.of(new Noted(mover, nowNanos - mover.getAgeNs())),
                (earlier, step) -> Stream.concat(earlier.stream().filter(noted -> !noted.isFreeze()), step.stream())
                        .toList());
    }

    /** Adds a step that another shard has noted. It ends no freeze here, which may be the later of the two. */
    void adopt(Mover mover, long nowNanos) {
        if (mover.getStep() == Step.STEP_FROZEN) {
            note(mover, nowNanos);
        } else {
            byId.merge(
                    mover.getId(),
                    List.of(new Noted(mover, nowNanos - mover.getAgeNs())),
                    (own, step) -> Stream.concat(step.stream(), own.stream()).toList());
        }
    }

    void forgetOld(long nowNanos) {
        latestNanos = nowNanos;
        byId.replaceAll((_, steps) -> steps.getFirst().isOld(nowNanos)
                ? steps.stream().filter(noted -> !noted.isOld(nowNanos)).toList()
                : steps);
        byId.values().removeIf(List::isEmpty);
    }

    int size() {
        return byId.values().stream().mapToInt(List::size).sum();
    }

    /** Each has its age, so that a shard which is rebuilt every few seconds still forgets it. */
    List<Mover> all() {
        return steps().map(noted -> noted.at(latestNanos)).toList();
    }

    /**
     * Those whose place here is in an area. Call it after reading the table. A destination outside the area is left out, since
     * a coordinator's loop has no time to test an intricate shape.
     */
    public List<Mover> within(Area area, long nowNanos) {
        if (byId.isEmpty()) {
            return List.of();
        }
        Shape shape = Shape.of(area);
        return steps().filter(noted -> contains(shape, noted.mover.getPlace()))
                .map(noted -> noted.at(nowNanos))
                .map(mover -> mover.hasDestination() && !contains(shape, mover.getDestination())
                        ? mover.toBuilder().clearDestination().build()
                        : mover)
                .toList();
    }

    private static boolean contains(Shape shape, Point place) {
        return shape.contains(place.getLat(), place.getLon());
    }

    private Stream<Noted> steps() {
        return byId.values().stream().flatMap(List::stream);
    }
}
