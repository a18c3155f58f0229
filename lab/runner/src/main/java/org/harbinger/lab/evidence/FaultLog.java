package org.harbinger.lab.evidence;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** When injected faults disturbed the cluster. Thread-safe. */
public final class FaultLog {
    /** A fault, from its start until the cluster has had its time to recover. */
    public record Entry(String action, String target, long fromMillis, long toMillis) {}

    private final List<Entry> entries = new CopyOnWriteArrayList<>();

    public void add(Entry entry) {
        entries.add(entry);
    }

    public List<Entry> entries() {
        return List.copyOf(entries);
    }

    public boolean overlaps(long fromMillis, long toMillis) {
        for (Entry entry : entries) {
            if (fromMillis <= entry.toMillis() && entry.fromMillis() <= toMillis) {
                return true;
            }
        }
        return false;
    }
}
