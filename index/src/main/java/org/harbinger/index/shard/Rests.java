package org.harbinger.index.shard;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The sensors that may have answered in the last five seconds, so that another read would be wasted. They are kept by id, since
 * a write can give a sensor another slot, and take its reading away. Only the group's loop may use it.
 */
public final class Rests {
    public static final long MILLIS = 5_000;

    private final SequencedMap<String, Long> sinceMillis = new LinkedHashMap<>();

    public void begin(String id, long nowMillis) {
        sinceMillis.putLast(id, nowMillis);
    }

    public void endThoseOver(long nowMillis) {
        while (!sinceMillis.isEmpty() && nowMillis - sinceMillis.firstEntry().getValue() >= MILLIS) {
            sinceMillis.pollFirstEntry();
        }
    }

    public boolean includes(String id) {
        return sinceMillis.containsKey(id);
    }
}
