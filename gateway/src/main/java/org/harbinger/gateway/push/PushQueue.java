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

    /** An entry that may be added more than once, and is sent only the first time. */
    public static final class Line {
        private final Uploader.Entry entry;

        /** It is saved, or is in the request that is out. That one ends before the next confirms anything. */
        private boolean isSent;

        private boolean isQueued;

        public Line(Uploader.Entry entry) {
            this.entry = entry;
        }
    }

    private record Confirmed(List<Line> lines, Runnable confirm) {
        int weight() {
            return 1 + lines.size();
        }
    }

    private final Uploader uploader;
    private final ArrayDeque<Confirmed> confirmed = new ArrayDeque<>();
    private final ArrayDeque<Line> unconfirmed = new ArrayDeque<>();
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
            breakCoverage(coverage.throughMillis() + Coverage.PERIOD_MILLIS);
        }
        long sinceMillis = Math.max(coverage.sinceMillis(), wholeSinceMillis);
        if (unstated == null && sinceMillis <= coverage.throughMillis()) {
            unstated = new Coverage(sinceMillis, coverage.throughMillis());
            notifyAll();
        }
    }

    /** The source may have missed a reading up to that time. */
    public synchronized void breakCoverage(long untilMillis) {
        wholeSinceMillis = Math.max(wholeSinceMillis, untilMillis);
    }

    /** Runs {@code confirm} once the entries are saved or refused. Their source must hold back unless {@link #hasRoom}. */
    public void add(List<Uploader.Entry> entries, Runnable confirm) {
        addLines(entries.stream().map(Line::new).toList(), confirm);
    }

    /** The same, for lines that may be in this queue already, or have been saved. */
    public synchronized void addLines(List<Line> lines, Runnable confirm) {
        confirmed.add(new Confirmed(lines, confirm));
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
    public void add(Uploader.Entry entry) {
        add(new Line(entry));
    }

    /** The same, for a line that may be in this queue already, or have been saved. */
    public synchronized void add(Line line) {
        if (line.isQueued || line.isSent) {
            return;
        }
        line.isQueued = true;
        if (unconfirmed.size() == MOST_UNCONFIRMED && !unconfirmed.remove().isSent) {
            hasDropped = true;
            unstated = null;
            uploader.refuse("The oldest readings", "are dropped, since " + MOST_UNCONFIRMED + " wait for the cluster");
        }
        unconfirmed.add(line);
        notifyAll();
    }

    /** Saves what is added, until this thread is interrupted or {@link Uploader#save} throws. */
    public void run() throws InterruptedException {
        while (true) {
            saveNext();
        }
    }

    /** Whether {@link #saveNext} would not block. */
    public synchronized boolean hasWork() {
        return !confirmed.isEmpty() || !unconfirmed.isEmpty() || unstated != null;
    }

    /** Waits for something to save, and saves one batch. */
    public void saveNext() throws InterruptedException {
        List<Line> batch = new ArrayList<>();
        List<Runnable> confirmations = new ArrayList<>();
        Coverage covered = null;
        synchronized (this) {
            while (!hasWork()) {
                wait();
            }
            while (!confirmed.isEmpty() && batch.size() < Uploader.BATCH_READINGS) {
                Confirmed next = confirmed.remove();
                confirmedWeight -= next.weight();
                next.lines.forEach(line -> takeOnce(line, batch));
                confirmations.add(next.confirm);
            }
            for (int taken = 0; !unconfirmed.isEmpty() && taken < Uploader.BATCH_READINGS; taken++) {
                takeOnce(unconfirmed.remove(), batch);
            }
            if (confirmed.isEmpty() && unconfirmed.isEmpty()) {
                covered = unstated;
                unstated = null;
            }
        }
        if (!uploader.save(batch.stream().map(line -> line.entry).toList(), !confirmations.isEmpty())) {
            synchronized (this) {
                batch.forEach(line -> line.isSent = false);
            }
        }
        confirmations.forEach(Runnable::run);
        if (covered != null) {
            coverages.accept(covered);
        }
    }

    private static void takeOnce(Line line, List<Line> batch) {
        if (!line.isSent) {
            line.isSent = true;
            batch.add(line);
        }
    }
}
