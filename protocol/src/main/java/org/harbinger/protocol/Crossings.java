package org.harbinger.protocol;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.harbinger.protocol.wire.Arm;
import org.harbinger.protocol.wire.Outcome;
import org.harbinger.protocol.wire.SensorSeq;
import org.harbinger.protocol.wire.Watch;

/**
 * Each sensor's latest report until a server has saved it, and the servers that want to hear of new ones. A relay does
 * not know who leads a sensor's shard; a leader says which arms it watches. For the relay's loop.
 *
 * @param <A> where a watcher's crossings go
 */
final class Crossings<A> {
    private static final int MOST_AT_ONCE = 512;
    private static final int MOST_WATCHERS = 4_096;
    private static final long WATCH_MILLIS = 10_000;

    private record Unsaved(Arm arm, Outcome outcome, long heardMillis) {
        Outcome at(long nowMillis) {
            return outcome.hasAgeMs()
                    ? outcome.toBuilder()
                            .setAgeMs(outcome.getAgeMs() + nowMillis - heardMillis)
                            .build()
                    : outcome;
        }
    }

    private record Watcher<A>(Watch watch, A asker, long sinceMillis) {}

    private final Map<String, Unsaved> bySensor = new LinkedHashMap<>();
    private final Map<Long, Watcher<A>> watchers = new LinkedHashMap<>();

    /** Keeps a crossing, and says who should have it now. */
    List<A> add(Arm arm, Outcome outcome, long nowMillis) {
        bySensor.put(outcome.getSensor(), new Unsaved(arm, outcome, nowMillis));
        watchers.values().removeIf(watcher -> nowMillis - watcher.sinceMillis > HeldArms.LEASE_MILLIS);
        return watchers.values().stream()
                .filter(watcher -> nowMillis - watcher.sinceMillis <= WATCH_MILLIS && covers(watcher.watch, arm))
                .map(Watcher::asker)
                .toList();
    }

    /** When a server last asked for an arm's crossings, or 0 if none has lately. */
    long lastWatchedMillis(Arm arm) {
        return watchers.values().stream()
                .filter(watcher -> covers(watcher.watch, arm))
                .mapToLong(Watcher::sinceMillis)
                .max()
                .orElse(0);
    }

    void saved(SensorSeq saved) {
        bySensor.computeIfPresent(
                saved.getSensor(), (_, kept) -> kept.outcome.getSeq() <= saved.getSeq() ? null : kept);
    }

    /** Notes a watch, and gives the oldest crossings that it covers. */
    List<Outcome> watch(long sender, Watch watch, A asker, long nowMillis) {
        watchers.remove(sender);
        if (watchers.size() == MOST_WATCHERS) {
            watchers.remove(watchers.keySet().iterator().next());
        }
        watchers.put(sender, new Watcher<>(watch, asker, nowMillis));
        if (bySensor.isEmpty()) {
            return List.of();
        }
        bySensor.values().removeIf(kept -> nowMillis - kept.heardMillis > kept.arm.getLifeMs());
        return bySensor.values().stream()
                .filter(kept -> covers(watch, kept.arm))
                .limit(MOST_AT_ONCE)
                .map(kept -> kept.at(nowMillis))
                .toList();
    }

    static boolean covers(Watch watch, Arm arm) {
        return watch.getFromKey() <= arm.getKey()
                && arm.getKey() < watch.getToKey()
                && watch.getTopic().equals(arm.getTopic());
    }
}
