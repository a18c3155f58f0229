package org.harbinger.index.shard;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.harbinger.api.Area;
import org.harbinger.core.geo.Shape;
import org.harbinger.index.shard.wire.Mover;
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
    }

    private final Map<String, Noted> byId = new ConcurrentHashMap<>();

    /** The writer's latest look at the clock. */
    private long latestNanos;

    /** Replaces what was known of this id. Call it before the table publishes the mover's change. */
    void note(Mover mover, long nowNanos) {
        latestNanos = nowNanos;
        byId.put(mover.getId(), new Noted(mover, nowNanos - mover.getAgeNs()));
    }

    void forgetOld(long nowNanos) {
        latestNanos = nowNanos;
        byId.values()
                .removeIf(noted -> noted.mover.getStep() != Step.STEP_FROZEN && nowNanos - noted.atNanos > LIFE_NANOS);
    }

    int size() {
        return byId.size();
    }

    /** Each has its age, so that a shard which is rebuilt every few seconds still forgets it. */
    List<Mover> all() {
        return byId.values().stream().map(noted -> noted.at(latestNanos)).toList();
    }

    /** Those whose place here is in an area. Call it after reading the table. */
    public List<Mover> within(Area area, long nowNanos) {
        if (byId.isEmpty()) {
            return List.of();
        }
        Shape shape = new Shape(area);
        return byId.values().stream()
                .filter(noted -> shape.contains(
                        noted.mover.getPlace().getLat(), noted.mover.getPlace().getLon()))
                .map(noted -> noted.at(nowNanos))
                .toList();
    }
}
