package org.harbinger.sim;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * A machine's disk, and its faults. Changes to names reach the platter in order, as in a journalling file system, so a
 * loss of power keeps some prefix of those not yet synced.
 */
public final class SimDisk {
    /** How long a sync takes at most on a healthy disk. */
    public static final Duration USUAL_SYNC = Duration.ofMillis(1);

    /** A copy of every file at one moment. */
    public static final class Image {
        private final SortedMap<String, SimFile> files;

        private Image(SortedMap<String, SimFile> files) {
            this.files = files;
        }
    }

    private final RandomGenerator random;
    private final ArrayDeque<Consumer<Map<String, SimFile>>> unsyncedNameChanges = new ArrayDeque<>();
    private SortedMap<String, SimFile> files = new TreeMap<>();
    private SortedMap<String, SimFile> syncedNames = new TreeMap<>();
    private long nameChanges;
    private long maxSyncNanos = USUAL_SYNC.toNanos();
    private Predicate<String> full = _ -> false;
    private long sizeBytes = Long.MAX_VALUE;
    private long syncs;
    private boolean failingSyncs;
    private boolean hung;
    private final ArrayDeque<Runnable> heldSyncs = new ArrayDeque<>();

    SimDisk(RandomGenerator random) {
        this.random = random;
    }

    /** Makes each sync take between half of {@code maxSync} and all of it. */
    public void slow(Duration maxSync) {
        maxSyncNanos = maxSync.toNanos();
    }

    /** While the disk is full, a write stores a part of its bytes and fails. */
    public void setFull(boolean isFull) {
        full = _ -> isFull;
    }

    /** Makes the disk full only for files whose name begins so, as when small writes still fit and large ones do not. */
    public void setFullFor(String prefix) {
        full = name -> name.startsWith(prefix);
    }

    /** While syncs fail, the bytes that they should have saved stay readable until the power goes, and no longer. */
    public void setFailingSyncs(boolean failing) {
        failingSyncs = failing;
    }

    /** While the disk hangs, no sync that begins ends. They all go on when it does. */
    public void setHung(boolean hangs) {
        hung = hangs;
        while (!hung && !heldSyncs.isEmpty()) {
            heldSyncs.remove().run();
        }
    }

    /** Flips one bit of one file, and names the file unless all are empty. */
    public Optional<String> damage() {
        return spoil("", file -> file.flipBit(random));
    }

    /** Makes reads fail from some point of one file whose name begins so, and names it unless there is none. */
    public Optional<String> makeUnreadable(String prefix) {
        return spoil(prefix, file -> file.makeUnreadable(random));
    }

    private Optional<String> spoil(String prefix, Consumer<SimFile> harm) {
        List<Map.Entry<String, SimFile>> candidates = files.entrySet().stream()
                .filter(file ->
                        file.getKey().startsWith(prefix) && file.getValue().size() > 0)
                .toList();
        if (candidates.isEmpty()) {
            return Optional.empty();
        }
        Map.Entry<String, SimFile> victim = candidates.get(random.nextInt(candidates.size()));
        harm.accept(victim.getValue());
        return Optional.of(victim.getKey());
    }

    /** Deletes every file. The machine should be down. */
    public void wipe() {
        replaceFiles(new TreeMap<>());
    }

    public Image copy() {
        return new Image(copyOf(files));
    }

    /** Puts a copy back in place of all files. The machine should be down. */
    public void restore(Image image) {
        replaceFiles(copyOf(image.files));
    }

    public long usedBytes() {
        return files.values().stream().mapToLong(SimFile::size).sum();
    }

    /** The size that it reports. Only {@link #setFull} makes it refuse writes. */
    public void setSizeBytes(long bytes) {
        sizeBytes = bytes;
    }

    long freeBytes() {
        return Math.max(0, sizeBytes - usedBytes());
    }

    /** Loses unsynced writes. No process may be running. */
    public void losePower() {
        syncNamesUpTo(nameChanges - random.nextInt(unsyncedNameChanges.size() + 1));
        syncedNames.values().forEach(file -> file.losePower(random));
        replaceFiles(syncedNames);
    }

    SortedMap<String, SimFile> files() {
        return files;
    }

    void changeNames(Consumer<Map<String, SimFile>> change) {
        change.accept(files);
        unsyncedNameChanges.add(change);
        nameChanges++;
    }

    /** Begins a sync of the changes to names so far. Running the result finishes it. */
    Runnable beginNameSync() {
        long changesThen = nameChanges;
        return () -> syncNamesUpTo(changesThen);
    }

    void onceNotHung(Runnable sync) {
        if (hung) {
            heldSyncs.add(sync);
        } else {
            sync.run();
        }
    }

    boolean isFailingSyncs() {
        return failingSyncs;
    }

    /** How many syncs have begun. */
    public long syncs() {
        return syncs;
    }

    long drawSyncNanos() {
        syncs++;
        return random.nextLong(maxSyncNanos / 2, maxSyncNanos + 1);
    }

    /** How many of {@code length} bytes there is room for. */
    int roomFor(String name, int length) {
        return full.test(name) && length > 0 ? random.nextInt(length) : length;
    }

    private void syncNamesUpTo(long changes) {
        while (nameChanges - unsyncedNameChanges.size() < changes) {
            unsyncedNameChanges.remove().accept(syncedNames);
        }
    }

    private void replaceFiles(SortedMap<String, SimFile> replacement) {
        files = replacement;
        syncedNames = new TreeMap<>(replacement);
        unsyncedNameChanges.clear();
    }

    private static SortedMap<String, SimFile> copyOf(SortedMap<String, SimFile> originals) {
        SortedMap<String, SimFile> copies = new TreeMap<>();
        originals.forEach((name, file) -> copies.put(name, file.copy()));
        return copies;
    }
}
