package org.harbinger.lab.evidence;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** When injected faults disturbed the cluster. Thread-safe. */
public final class FaultLog {
    /** A fault counts as over this long after it ends, which is the time that a restart may take. */
    public static final long RECOVERY_MILLIS = 15_000;

    public static final String ALL_SERVERS = "all";

    /** The action of an operator's step that may drop saved readings. */
    public static final String FORCED_RECOVERY = "forced recovery";

    /** A fault, from its start until the cluster has had its time to recover. */
    public record Entry(String action, String target, long fromMillis, long toMillis) {
        boolean overlaps(long firstMillis, long lastMillis) {
            return firstMillis <= toMillis && fromMillis <= lastMillis;
        }
    }

    private final List<Entry> entries = new CopyOnWriteArrayList<>();

    public void add(Entry entry) {
        entries.add(entry);
    }

    public List<Entry> entries() {
        return List.copyOf(entries);
    }

    /** The time since the cluster was due back from a fault of all its servers; the largest long before any. */
    public long sinceOutageMillis(long timeMillis) {
        long sinceMillis = Long.MAX_VALUE;
        for (Entry entry : entries) {
            if (entry.target().equals(ALL_SERVERS) && entry.toMillis() - RECOVERY_MILLIS <= timeMillis) {
                sinceMillis = Math.min(sinceMillis, timeMillis - entry.toMillis());
            }
        }
        return sinceMillis;
    }

    public boolean hasForcedRecovery(long fromMillis, long toMillis) {
        return entries.stream()
                .anyMatch(entry -> entry.action().equals(FORCED_RECOVERY) && entry.overlaps(fromMillis, toMillis));
    }

    public boolean overlaps(long fromMillis, long toMillis) {
        for (Entry entry : entries) {
            if (entry.overlaps(fromMillis, toMillis)) {
                return true;
            }
        }
        return false;
    }
}
