package org.harbinger.index.feed;

import org.harbinger.index.feed.wire.Limits;
import org.harbinger.index.metadata.Settings;

/** How much of its feed a shard keeps. */
public final class Retention {
    /** The setting is for a shard of up to this many sensors. A larger one has more in proportion. */
    private static final int USUAL_SENSORS = 25_000;

    /** Readings are dropped a little later than stated, so that a reader who starts with the oldest is not overtaken at once. */
    private static final long GRACE_MILLIS = 600_000;

    private static final int BYTES_PER_GRACE_BYTE = 8;

    private Retention() {}

    public static long keptBytes(Settings settings, int sensors) {
        return settings.feedShardMb() * 1_000_000L / USUAL_SENSORS * Math.max(sensors, USUAL_SENSORS);
    }

    static Limits stated(Settings settings, int sensors, long nowMillis) {
        return Limits.newBuilder()
                .setAtMs(nowMillis)
                .setKeepMs(settings.feedHours() * 3_600_000L)
                .setKeepBytes(keptBytes(settings, sensors))
                .build();
    }

    static Limits withGrace(Limits stated) {
        return stated.toBuilder()
                .setKeepMs(stated.getKeepMs() + GRACE_MILLIS)
                .setKeepBytes(stated.getKeepBytes() + stated.getKeepBytes() / BYTES_PER_GRACE_BYTE)
                .build();
    }
}
