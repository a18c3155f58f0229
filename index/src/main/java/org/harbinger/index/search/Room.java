package org.harbinger.index.search;

import java.util.concurrent.atomic.AtomicLong;
import org.harbinger.cluster.ClusterException;

/**
 * The memory that the parts of a server's unfinished queries may take. A query's size is unknown until its parts are
 * made, and a burst is let in before the first of them is. So each part is counted as it appears, on whatever thread,
 * and is dropped if it does not fit. Thread-safe.
 */
final class Room {
    /** Smaller parts are not counted, so that large queries never crowd out small ones. */
    private static final int LEAST_COUNTED_BYTES = 16 << 10;

    private final AtomicLong freeBytes;

    Room(long bytes) {
        this.freeBytes = new AtomicLong(bytes);
    }

    /** What one request holds. Close it when the request ends. */
    final class Claim {
        private long heldBytes;
        private boolean closed;

        /** Counts a part. If this gives false, drop it and fail with {@link #full}. */
        boolean tryAdd(long bytes) {
            return bytes < LEAST_COUNTED_BYTES || take(bytes);
        }

        private synchronized boolean take(long bytes) {
            if (closed) {
                return true; // The loser of a race, which nobody keeps.
            }
            if (freeBytes.getAndUpdate(free -> free < bytes ? free : free - bytes) < bytes) {
                return false;
            }
            heldBytes += bytes;
            return true;
        }

        synchronized void close() {
            closed = true;
            if (heldBytes > 0) {
                freeBytes.addAndGet(heldBytes);
                heldBytes = 0;
            }
        }
    }

    static ClusterException full() {
        return new ClusterException(ClusterException.Reason.BUSY, "too many large answers are under way");
    }

    Claim claim() {
        return new Claim();
    }
}
