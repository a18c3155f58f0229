package org.harbinger.api;

import org.jspecify.annotations.Nullable;

/** What can be registered: a whole {@link Sensor}, or a {@link SensorDraft} that keeps the fields it leaves out. */
public sealed interface SensorWrite permits Sensor, SensorDraft, SameGateway {
    String id();

    String kind();

    String gateway();

    /** Empty for none. Null in a draft that keeps the registered one. */
    @Nullable
    String device();

    /** The sensor that results from writing this over {@code registered}, which is null for a new id. */
    Sensor over(@Nullable Sensor registered);
}
