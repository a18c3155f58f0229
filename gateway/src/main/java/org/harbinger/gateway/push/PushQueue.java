package org.harbinger.gateway.push;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.harbinger.api.Coverage;
import org.jspecify.annotations.Nullable;

/**
 * Readings that wait to be saved. One request is out at a time, and the next takes all that came meanwhile. So a lone reading leaves at
 * once, and a flood leaves in large batches. Any thread may add to it.
 */
public final class PushQueue {
    /** About 50 MB. */
    static final int MOST_UNCONFIRMED = 200_000;

    /** Counts readings and confirmations alike. About 40 MB. */
    static final int MOST_CONFIRMED = 200_000;

    private record Confirmed(List<Uploader.Entry> entries, Runnable confirm) {
        int weight() {
            return 1 + entries.size();
        }
    }

    private final Uploader uploader;
    private final ArrayDeque<Confirmed> confirmed = new ArrayDeque<>();
    private final ArrayDeque<Uploader.Entry> unconfirmed = new ArrayDeque<>();
    private final Consumer<Coverage> coverages;
    private int confirmedWeight;
    private @Nullable Coverage unstated;
    private boolean hasDropped;
    /** No coverage begins before this, since readings were dropped until then. */
    private long wholeSinceMillis;

    public PushQueue(Uploader uploader) {
        this(uploader, _ -> {});
    }

    /** {@code coverages} gets those of {@link #cover}, and must not block. */
    public PushQueue(Uploader uploader, Consumer<Coverage> coverages) {
        this.uploader = uploader;
        this.coverages = coverages;
    }

    /**
     * Says that all readings of some time have been added. That is passed on once they are saved. While one waits, later ones are
     * ignored, since a source may have been holding back for want of confirmations.
     */
    public synchronized void cover(Coverage coverage) {
        if (hasDropped) {
            hasDropped = false;
            wholeSinceMillis = coverage.throughMillis() + Coverage.PERIOD_MILLIS;
        }
        long sinceMillis = Math.max(coverage.sinceMillis(), wholeSinceMillis);
        if (unstated == null && sinceMillis <= coverage.throughMillis()) {
            unstated = new Coverage(sinceMillis, coverage.throughMillis());
            notifyAll();
        }
    }

    /** Runs {@code confirm} once the entries are saved or refused. Their source must hold back unless {@link #hasRoom}. */
    public synchronized void add(List<Uploader.Entry> entries, Runnable confirm) {
        confirmed.add(new Confirmed(entries, confirm));
        confirmedWeight += confirmed.getLast().weight();
        notifyAll();
    }

    public synchronized boolean hasRoom() {
        return confirmedWeight < MOST_CONFIRMED;
    }

    /** Call it when the source will add again all that it has no confirmation for. While there is room, the first copies stay too. */
    public synchronized void makeRoomForRepeats() {
        if (confirmedWeight > MOST_CONFIRMED / 2) {
            confirmed.clear();
            unstated = null;
            confirmedWeight = 0;
        }
    }

    /** For a source that cannot be held back. If the queue is full, the oldest such reading gives way. */
    public synchronized void add(Uploader.Entry entry) {
        if (unconfirmed.size() == MOST_UNCONFIRMED) {
            unconfirmed.remove();
            hasDropped = true;
            unstated = null;
            uploader.refuse("The oldest readings", "are dropped, since " + MOST_UNCONFIRMED + " wait for the cluster");
        }
        unconfirmed.add(entry);
        notifyAll();
    }

    /** Saves what is added, until this thread is interrupted or {@link Uploader#save} throws. */
    public void run() throws InterruptedException {
        while (true) {
            saveNext();
        }
    }

    void saveNext() throws InterruptedException {
        List<Uploader.Entry> batch = new ArrayList<>();
        List<Runnable> confirmations = new ArrayList<>();
        Coverage covered = null;
        synchronized (this) {
            while (confirmed.isEmpty() && unconfirmed.isEmpty() && unstated == null) {
                wait();
            }
            while (!confirmed.isEmpty() && batch.size() < Uploader.BATCH_READINGS) {
                Confirmed next = confirmed.remove();
                confirmedWeight -= next.weight();
                batch.addAll(next.entries);
                confirmations.add(next.confirm);
            }
            for (int taken = 0; !unconfirmed.isEmpty() && taken < Uploader.BATCH_READINGS; taken++) {
                batch.add(unconfirmed.remove());
            }
            if (confirmed.isEmpty() && unconfirmed.isEmpty()) {
                covered = unstated;
                unstated = null;
            }
        }
        uploader.save(batch, !confirmations.isEmpty());
        confirmations.forEach(Runnable::run);
        if (covered != null) {
            coverages.accept(covered);
        }
    }
}
