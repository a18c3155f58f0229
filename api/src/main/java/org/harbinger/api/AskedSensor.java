package org.harbinger.api;

import org.jspecify.annotations.Nullable;

/**
 * One sensor of a search {@link Query#byId by id}, and what is asked about it.
 *
 * @param range if it is unbounded and there are no {@code ownBounds}, the query's range and own bounds apply
 * @param later null for the query's time
 */
public record AskedSensor(
        String id,
        Range range,
        OwnBounds ownBounds,
        @Nullable LaterTime later) {
    public AskedSensor {
        Names.requireId("id", id);
        ownBounds.requireOpenIn(range);
    }

    public static AskedSensor of(String id, Range range) {
        return new AskedSensor(id, range, OwnBounds.NONE, null);
    }

    public AskedSensor withLater(@Nullable LaterTime later) {
        return new AskedSensor(id, range, ownBounds, later);
    }
}
