package org.harbinger.cluster.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.harbinger.cluster.StateMachine;
import org.harbinger.cluster.wire.SnapshotInfo;
import org.harbinger.runtime.AppendFile;
import org.harbinger.runtime.Disk;
import org.harbinger.runtime.Host;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The snapshots on a server's disk. Thread-safe; a method that returns no future blocks.
 *
 * <p>A file is a version byte and what the machine wrote. It counts only once a checkpoint in the log names it, with
 * its size and checksum, so it needs no rename, and a file that is left over from a crash is simply deleted.
 */
public final class SnapshotFiles {
    /** The most that {@link #readChunk} returns. Pulses wait behind several at once, on links that may be slow. */
    public static final int CHUNK_BYTES = 256 << 10;

    private static final Logger LOG = LoggerFactory.getLogger(SnapshotFiles.class);
    private static final String PREFIX = "snapshot-";
    private static final Pattern OWN_NAME = Pattern.compile(PREFIX + "[0-9]+-[0-9a-f]{12,16}");
    private static final String SET_ASIDE = "unused-";
    private static final int VERSION = 1;
    private static final int BUFFER_BYTES = 64 << 10;

    /** Outlasts the pause before a failed snapshot is tried again. */
    private static final long FAILING_NANOS = Duration.ofSeconds(10).toNanos();

    private final Host host;
    private final Disk disk;
    private final AtomicLong serial;
    private volatile long failedNanos;

    public SnapshotFiles(Host host) {
        this.host = host;
        this.disk = host.disk();
        this.serial = new AtomicLong(host.newRandom().nextLong());
        this.failedNanos = host.clock().monotonicNanos() - FAILING_NANOS;
    }

    /** Whether the disk has lately refused a snapshot, as one does that has room left only for the log. */
    public boolean isFailing() {
        return host.clock().monotonicNanos() - failedNanos < FAILING_NANOS;
    }

    public void noteFailure() {
        failedNanos = host.clock().monotonicNanos();
    }

    /** A name that no file has had. */
    public String newName(long group) {
        return PREFIX + group + "-" + Long.toHexString(serial.incrementAndGet());
    }

    /** Writes and syncs a capture in the background, and returns {@code place} with the file filled in. */
    public CompletableFuture<SnapshotInfo> write(long group, SnapshotInfo place, StateMachine.Snapshot capture) {
        String name = newName(group);
        CompletableFuture<SnapshotInfo> result = new CompletableFuture<>();
        host.fileWork().execute(() -> {
            CRC32C crc = new CRC32C();
            try (AppendFile file = disk.append(name)) {
                OutputStream out = new BufferedOutputStream(new CheckedOutputStream(file, crc), BUFFER_BYTES);
                out.write(VERSION);
                capture.writeTo(out);
                out.flush();
                SnapshotInfo info = place.toBuilder()
                        .setFile(name)
                        .setSizeBytes(file.size())
                        .setChecksum((int) crc.getValue())
                        .build();
                file.sync().whenComplete((_, failure) -> {
                    if (failure == null) {
                        result.complete(info);
                    } else {
                        result.completeExceptionally(failure);
                    }
                });
            } catch (IOException | UncheckedIOException failure) {
                result.completeExceptionally(failure);
            }
        });
        return result.whenComplete((_, failure) -> {
            if (failure != null) {
                noteFailure();
                delete(name);
            }
        });
    }

    /** Gives a checked file to a machine. */
    public void restore(SnapshotInfo snapshot, StateMachine machine) throws IOException {
        try (InputStream in = disk.read(snapshot.getFile())) {
            skipVersion(snapshot, in);
            machine.restore(in);
        }
    }

    /** The same, for {@link StateMachine#prepareRestore}. */
    public StateMachine.Restore prepareRestore(SnapshotInfo snapshot, StateMachine machine) throws IOException {
        try (InputStream in = disk.read(snapshot.getFile())) {
            skipVersion(snapshot, in);
            return machine.prepareRestore(in);
        }
    }

    private static void skipVersion(SnapshotInfo snapshot, InputStream in) throws IOException {
        int version = in.read();
        if (version != VERSION) {
            throw new IOException(snapshot.getFile() + " has format " + version + ", not " + VERSION);
        }
    }

    /** The bytes from {@code offset} on; none if the file is shorter. */
    public ByteString readChunk(String name, long offset) throws IOException {
        if (!name.matches(PREFIX + "[-0-9a-f]+")) {
            throw new NoSuchFileException(name);
        }
        try (InputStream in = disk.read(name)) {
            in.skipNBytes(offset);
            return UnsafeByteOperations.unsafeWrap(in.readNBytes(CHUNK_BYTES));
        }
    }

    /** Adds a chunk to a file that is being fetched. */
    public void appendChunk(String name, ByteString chunk) throws IOException {
        try (AppendFile file = disk.append(name)) {
            file.write(chunk.toByteArray());
        }
    }

    public CompletableFuture<Void> sync(String name) throws IOException {
        try (AppendFile file = disk.append(name)) {
            return file.sync();
        }
    }

    /** Whether the file has the size and checksum that it should. */
    public boolean isIntact(SnapshotInfo snapshot) throws IOException {
        if (snapshot.getFile().isEmpty()) {
            return true;
        }
        CRC32C crc = new CRC32C();
        try (InputStream in = disk.read(snapshot.getFile())) {
            long sizeBytes = in.transferTo(new CheckedOutputStream(OutputStream.nullOutputStream(), crc));
            return sizeBytes == snapshot.getSizeBytes() && (int) crc.getValue() == snapshot.getChecksum();
        } catch (NoSuchFileException missing) {
            return false;
        }
    }

    /** Deletes a file in the background. */
    public void delete(String name) {
        if (!name.isEmpty()) {
            host.fileWork().execute(() -> deleteNow(name));
        }
    }

    /** The files that have both the name and the first byte of a snapshot. Any other is somebody else's. */
    List<String> list() throws IOException {
        return disk.list().stream()
                .filter(name -> OWN_NAME.matcher(name).matches() && beginsAsSnapshot(name))
                .toList();
    }

    private boolean beginsAsSnapshot(String name) {
        try (InputStream in = disk.read(name)) {
            return in.read() <= VERSION; // A loss of power can leave it empty, or zeroed.
        } catch (IOException unreadable) {
            return true;
        }
    }

    /** After damage to the log an unused file may be the last copy, so it is only renamed. */
    void clearAway(String name, boolean logIsDamaged) {
        if (logIsDamaged) {
            disk.rename(name, SET_ASIDE + name);
        } else {
            deleteNow(name);
        }
    }

    private void deleteNow(String name) {
        try {
            disk.delete(name);
        } catch (IOException failure) {
            LOG.warn("{} cannot be deleted until the next start: {}", name, failure.toString());
        }
    }
}
