package org.harbinger.cluster.store;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.harbinger.cluster.wire.LogBlock;
import org.harbinger.cluster.wire.LogRecord;
import org.harbinger.cluster.wire.SyncMark;
import org.harbinger.runtime.AppendFile;
import org.harbinger.runtime.Host;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The one log of all groups on a server. Thread-safe.
 *
 * <p>Records queue up while an fsync runs, and go out together as the next block. Once that is durable, a {@link SyncMarks
 * mark} that says so is synced too. Only then do its records count, and is the next block written. So a crash can tear
 * only a block that has no mark, and anything else that fails its checksum is damage. A block that cannot be written is
 * tried again, from its start, until it can: nothing that was queued is lost or reordered.
 *
 * <p>After a failed fsync Linux goes on showing the bytes, and a later fsync succeeds without saving them (Rebello et
 * al., "Can Applications Recover from fsync Failures?", ATC 2020). So a failed block is written again, never just synced
 * again, and a start, which cannot know how the last process ended, first replaces the last segment with a copy.
 */
public final class SharedLog {
    /** The ticket that stands for everything found on the disk, which may not have been synced before the restart. */
    public static final long RECOVERED = 1;

    private static final Logger LOG = LoggerFactory.getLogger(SharedLog.class);
    private static final String DRAFT = "log.new";
    private static final int BLOCK_BYTES = 8 << 20;
    private static final long BACKLOG_BYTES = 128 << 20;
    private static final long RETRY_NANOS = Duration.ofMillis(500).toNanos();

    /** A write that takes longer counts as failed until it ends. */
    private static final long HUNG_NANOS = Duration.ofSeconds(10).toNanos();

    /** A write that is under way. */
    private record Attempt(long beganNanos, AtomicBoolean reported) {}

    /** Writes something and syncs it, from the start each time that it is called. Runs under the writer's lock. */
    @FunctionalInterface
    private interface Write {
        CompletableFuture<Void> begin() throws IOException;
    }

    /** Asked before each write, which fails if this throws. */
    @FunctionalInterface
    public interface Permit {
        void check() throws IOException;
    }

    private final Host host;
    private final Permit permit;
    private final int segmentBytes;
    private final LongConsumer askForCheckpoint;

    // Guarded by this.
    private final Queue<LogRecord> queue = new ArrayDeque<>();
    private final List<Runnable> listeners = new ArrayList<>();
    private long lastTicket = RECOVERED;
    private boolean writing = true;

    // Guarded by the writer's lock, which appending never waits for.
    private final Object writer = new Object();
    private final Segments segments;
    private long segment;
    private long previousSegmentBytes;
    private BlockFile blocks;
    private BlockFile marks;
    private boolean closed;

    private volatile long durableTicket;
    private final AtomicLong queuedBytes = new AtomicLong();
    private volatile boolean stalled;
    private final RecentSyncs recentSyncs = new RecentSyncs();
    private volatile @Nullable Attempt attempt;

    /** Goes on where {@code recovery} ended. {@code askForCheckpoint} gets a group's id, on any thread. */
    public SharedLog(Host host, LogRecovery recovery, int segmentBytes, LongConsumer askForCheckpoint, Permit permit) {
        this.permit = permit;
        this.host = host;
        this.segmentBytes = segmentBytes;
        this.askForCheckpoint = askForCheckpoint;
        this.segments = recovery.segments();
        this.segment = recovery.lastSegment();
        byte[] found = recovery.takeLastSegment();
        this.previousSegmentBytes = recovery.previousSegmentBytes();
        this.blocks = new BlockFile(host.disk(), Segments.name(segment), segment, found.length);
        this.marks = new BlockFile(host.disk(), Segments.marksName(segment), segment, recovery.lastMarksBytes());
        LogBlock empty = nextBlock().build();
        host.diskWriter().execute(() -> persist(() -> replaceSegment(found, empty), () -> mark(empty, RECOVERED)));
    }

    /** Queues a record, which is durable once {@link #durableTicket} has reached the result. A {@link #flush} must follow. */
    public long append(LogRecord record) {
        int sizeBytes = record.getSerializedSize();
        synchronized (this) {
            queue.add(record);
            queuedBytes.addAndGet(sizeBytes);
            return ++lastTicket;
        }
    }

    /** Starts to write what is queued. Calling this once after many records lets them share one fsync. */
    public synchronized void flush() {
        if (!writing && !queue.isEmpty()) {
            writing = true;
            host.diskWriter().execute(this::writeNext);
        }
    }

    /** The ticket of the last record that was queued. */
    public synchronized long lastTicket() {
        return lastTicket;
    }

    public long durableTicket() {
        return durableTicket;
    }

    /** Runs {@code listener} once, on any thread, when {@link #durableTicket} is past {@code ticket}. */
    public void whenPast(long ticket, Runnable listener) {
        synchronized (this) {
            if (durableTicket <= ticket) {
                listeners.add(listener);
                return;
            }
        }
        listener.run();
    }

    /** Whether the last write failed, as it does on a full disk, or hangs. */
    public boolean isStalled() {
        return stalled || isHung();
    }

    /** How long the last fsync took, or the present one has if that is longer. */
    public long syncNanos() {
        return Math.max(recentSyncs.lastNanos(), attemptNanos());
    }

    /** The median of the last few fsyncs. */
    public long usualSyncNanos() {
        return recentSyncs.medianNanos();
    }

    private long attemptNanos() {
        Attempt current = attempt;
        return current == null ? 0 : host.clock().monotonicNanos() - current.beganNanos;
    }

    private boolean isHung() {
        Attempt current = attempt;
        if (current == null || host.clock().monotonicNanos() - current.beganNanos <= HUNG_NANOS) {
            return false;
        }
        if (!current.reported.getAndSet(true)) {
            LOG.error("A write to the log has not ended, so this server refuses writes until it does");
        }
        return true;
    }

    /** Whether callers should stop adding entries for now. This is what bounds the queue. */
    public boolean isBackedUp() {
        return isStalled() || queuedBytes.get() > BACKLOG_BYTES;
    }

    /** Whether the next block has room for more than is queued. */
    public boolean hasRoomInBlock() {
        return !isStalled() && queuedBytes.get() < BLOCK_BYTES;
    }

    /** Stops writing. What is still queued was never acknowledged, and is dropped. */
    public void close() {
        synchronized (writer) {
            closed = true;
            closeFiles();
        }
    }

    private void writeNext() {
        LogBlock.Builder block = nextBlock();
        long ticket;
        synchronized (this) {
            long sizeBytes = 0;
            while (sizeBytes < BLOCK_BYTES && !queue.isEmpty()) {
                LogRecord record = queue.remove();
                block.addRecords(record);
                sizeBytes += record.getSerializedSize();
            }
            queuedBytes.addAndGet(-sizeBytes);
            ticket = lastTicket - queue.size();
        }
        LogBlock built = block.build();
        persist(() -> blocks.append(built), () -> mark(built, ticket));
    }

    private LogBlock.Builder nextBlock() {
        synchronized (writer) {
            return LogBlock.newBuilder().setPreviousSegmentBytes(blocks.durableBytes() == 0 ? previousSegmentBytes : 0);
        }
    }

    /** Marks a block that has just become durable, and then lets its records count. */
    private void mark(LogBlock block, long ticket) {
        SyncMark mark;
        synchronized (writer) {
            blocks.noteDurable(block);
            mark = SyncMark.newBuilder().setSizeBytes(blocks.durableBytes()).build();
        }
        persist(() -> marks.append(mark), () -> {
            written(block, mark);
            publish(ticket);
        });
    }

    /** The copy ends in an empty block, so that no gap in it can pass for a torn write. */
    private CompletableFuture<Void> replaceSegment(byte[] contents, LogBlock empty) throws IOException {
        String name = Segments.name(segment);
        host.disk().delete(DRAFT);
        try (AppendFile draft = host.disk().append(DRAFT)) {
            draft.write(contents);
            draft.write(Blocks.encode(empty, segment, contents.length));
            return draft.sync().thenCompose(_ -> host.disk().rename(DRAFT, name));
        }
    }

    /** Tries {@code write} until it succeeds, and then runs {@code next}. */
    private void persist(Write write, Runnable next) {
        synchronized (writer) {
            if (closed) {
                return;
            }
            attempt = new Attempt(host.clock().monotonicNanos(), new AtomicBoolean());
            try {
                permit.check();
                write.begin().whenComplete((_, failure) -> synced(write, next, failure));
            } catch (IOException failure) {
                retry(write, next, failure);
            }
        }
    }

    /** Runs in a future, where an exception would go unseen and leave the log waiting for ever. */
    private void synced(Write write, Runnable next, @Nullable Throwable failure) {
        try {
            if (failure == null) {
                next.run();
            } else {
                retry(write, next, failure);
            }
        } catch (RuntimeException | Error bug) {
            host.halt("the log's writer failed", bug);
        }
    }

    private void retry(Write write, Runnable next, Throwable failure) {
        if (!stalled) {
            LOG.error("The log cannot be written, so this server refuses writes until it can: {}", failure.toString());
        }
        stalled = true;
        synchronized (writer) {
            closeFiles();
        }
        host.loops().getFirst().schedule(RETRY_NANOS, () -> host.diskWriter().execute(() -> persist(write, next)));
    }

    private void written(LogBlock block, SyncMark mark) {
        synchronized (writer) {
            stalled = false;
            recentSyncs.add(attemptNanos());
            attempt = null;
            marks.noteDurable(mark);
            long sizeBytes = blocks.durableBytes() + marks.durableBytes();
            segments.resize(segment, sizeBytes);
            boolean released = false;
            for (LogRecord record : block.getRecordsList()) {
                segments.note(segment, record);
                released |= record.hasCheckpoint() || record.hasDropped();
            }
            if (released && !closed) {
                deleteUnneeded();
            }
            if (sizeBytes >= segmentBytes) {
                closeFiles();
                previousSegmentBytes = blocks.durableBytes();
                segment++;
                blocks = new BlockFile(host.disk(), Segments.name(segment), segment, 0);
                marks = new BlockFile(host.disk(), Segments.marksName(segment), segment, 0);
                segments.laggards(segmentBytes).forEach(askForCheckpoint::accept);
            }
        }
    }

    private void publish(long ticket) {
        List<Runnable> due;
        synchronized (this) {
            durableTicket = ticket;
            due = List.copyOf(listeners);
            listeners.clear();
            writing = !queue.isEmpty();
            if (writing) {
                host.diskWriter().execute(this::writeNext);
            }
        }
        due.forEach(Runnable::run);
    }

    private void deleteUnneeded() {
        try {
            segments.deleteUnneeded(host.disk());
        } catch (IOException failure) {
            LOG.warn("An old log segment cannot be deleted yet: {}", failure.toString());
        }
    }

    private void closeFiles() {
        blocks.close();
        marks.close();
    }
}
