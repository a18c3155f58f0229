package org.harbinger.cluster.replica;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.harbinger.cluster.ClusterException;
import org.harbinger.cluster.Rpc;
import org.harbinger.cluster.store.SnapshotFiles;
import org.harbinger.cluster.wire.ChunkRequest;
import org.harbinger.cluster.wire.SnapshotInfo;
import org.harbinger.runtime.Host;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies snapshot files between servers. The receiver pulls one chunk after another, so it alone sets the rate, over
 * all of its copies together. Thread-safe.
 */
final class SnapshotCopier {
    private static final Logger LOG = LoggerFactory.getLogger(SnapshotCopier.class);
    private static final int MAX_COPIES = 4;
    private static final int MAX_QUEUED_READS = 256;
    private static final int MAX_TRIES = 4;
    private static final Duration CHUNK_TIMEOUT = Duration.ofSeconds(2);

    /** How a copy ended. */
    enum Outcome {
        COPIED,
        /** The source is gone or the disk is full: worth another try. */
        FAILED,
        /** What the source holds does not match its checksum. */
        DAMAGED
    }

    private final AtomicInteger queuedReads = new AtomicInteger();
    private final Host host;
    private final Rpc rpc;
    private final SnapshotFiles files;
    private final long chunkNanos;
    private int copies;
    private long nextChunkAtNanos;

    SnapshotCopier(Host host, Rpc rpc, SnapshotFiles files, long bytesPerSecond) {
        this.host = host;
        this.rpc = rpc;
        this.files = files;
        this.chunkNanos = SnapshotFiles.CHUNK_BYTES * Duration.ofSeconds(1).toNanos() / bytesPerSecond;
        this.nextChunkAtNanos = host.clock().monotonicNanos();
        rpc.register(Services.CHUNK, (_, request) -> serve(Services.parse(ChunkRequest.parser(), request)));
    }

    /** Copies a server's file to the one that {@code copy} names, and syncs it. Fails at once if too many run. */
    CompletableFuture<Outcome> fetch(String server, String sourceFile, SnapshotInfo copy) {
        synchronized (this) {
            if (copies == MAX_COPIES) {
                return CompletableFuture.completedFuture(Outcome.FAILED);
            }
            copies++;
        }
        Copy running = new Copy(server, sourceFile, copy);
        running.next();
        return running.outcome.whenComplete((outcome, _) -> {
            synchronized (this) {
                copies--;
            }
            if (outcome != Outcome.COPIED) {
                files.delete(copy.getFile());
            }
        });
    }

    private CompletableFuture<ByteString> serve(ChunkRequest request) {
        if (queuedReads.incrementAndGet() > MAX_QUEUED_READS) {
            queuedReads.decrementAndGet();
            return CompletableFuture.failedFuture(
                    new ClusterException(ClusterException.Reason.BUSY, "too many chunks wait for the disk"));
        }
        CompletableFuture<ByteString> chunk = new CompletableFuture<>();
        host.fileWork().execute(() -> {
            queuedReads.decrementAndGet();
            try {
                chunk.complete(files.readChunk(request.getFile(), request.getOffset()));
            } catch (IOException unreadable) {
                if (!(unreadable instanceof NoSuchFileException)) {
                    LOG.warn("{} cannot be read, and is written anew: {}", request.getFile(), unreadable.getMessage());
                }
                chunk.complete(ByteString.EMPTY);
            }
        });
        return chunk;
    }

    private synchronized long reserveChunkDelayNanos() {
        long nowNanos = host.clock().monotonicNanos();
        long delayNanos = Math.max(0, nextChunkAtNanos - nowNanos);
        nextChunkAtNanos = nowNanos + delayNanos + chunkNanos;
        return delayNanos;
    }

    /** One copy. Its steps run one after another, on any thread. */
    private final class Copy {
        final CompletableFuture<Outcome> outcome = new CompletableFuture<>();
        private final String server;
        private final String sourceFile;
        private final SnapshotInfo copy;
        private long offset;
        private int tries;

        Copy(String server, String sourceFile, SnapshotInfo copy) {
            this.server = server;
            this.sourceFile = sourceFile;
            this.copy = copy;
        }

        void next() {
            host.loops().getFirst().schedule(reserveChunkDelayNanos(), this::request);
        }

        private void request() {
            ByteString request = ChunkRequest.newBuilder()
                    .setFile(sourceFile)
                    .setOffset(offset)
                    .build()
                    .toByteString();
            rpc.call(server, Services.CHUNK, request, CHUNK_TIMEOUT).whenComplete((chunk, failure) -> {
                if (failure == null) {
                    tries = 0;
                    host.fileWork().execute(() -> store(chunk));
                } else if (++tries < MAX_TRIES) {
                    next();
                } else {
                    outcome.complete(Outcome.FAILED);
                }
            });
        }

        private void store(ByteString chunk) {
            try {
                files.appendChunk(copy.getFile(), chunk);
                offset += chunk.size();
                if (offset < copy.getSizeBytes() && !chunk.isEmpty()) {
                    next();
                } else if (files.isIntact(copy)) {
                    files.sync(copy.getFile()).whenComplete((_, failure) -> {
                        if (failure == null) {
                            outcome.complete(Outcome.COPIED);
                        } else {
                            failForDisk();
                        }
                    });
                } else {
                    outcome.complete(Outcome.DAMAGED);
                }
            } catch (IOException diskFull) {
                failForDisk();
            }
        }

        private void failForDisk() {
            files.noteFailure();
            outcome.complete(Outcome.FAILED);
        }
    }
}
