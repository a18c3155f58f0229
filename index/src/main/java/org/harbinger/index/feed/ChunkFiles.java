package org.harbinger.index.feed;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.feed.wire.Chunk;
import org.harbinger.runtime.AppendFile;
import org.harbinger.runtime.Host;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The chunks of the feed that one server has, each in a file. {@link Backlog} bounds those that wait for the disk. Thread-safe. */
final class ChunkFiles {
    private static final Logger LOG = LoggerFactory.getLogger(ChunkFiles.class);
    private static final String PREFIX = "feed-";
    private static final String PARTIAL = "feed.partial";
    private static final Pattern NAME = Pattern.compile(PREFIX + "[0-9a-f]{16}");

    /** Copies from other servers wait while the disk has so many chunks to write. */
    private static final int MOST_UNSAVED_FOR_COPIES = 16;

    private static final long RETRY_NANOS = 5_000_000_000L;

    private final Host host;
    private final Runnable needsUpkeep;
    private final LongSet saved = new LongOpenHashSet();
    private final SequencedMap<Long, ByteString> unsaved = new LinkedHashMap<>();
    private final LongList doomed = new LongArrayList();

    /** Those of {@link #unsaved} that came from another server, so that no log here could make them again. */
    private final LongSet unsavedCopies = new LongOpenHashSet();

    private volatile long unsavedBytes;
    private volatile long lackingNotes;
    private boolean working;
    private boolean failing;
    private boolean mayLack;

    /** Lists the folder. {@code needsUpkeep} runs whenever there is a chunk to look after. */
    ChunkFiles(Host host, Runnable needsUpkeep) {
        this.host = host;
        this.needsUpkeep = needsUpkeep;
        try {
            host.disk().list().stream()
                    .filter(NAME.asMatchPredicate())
                    .forEach(name -> saved.add(HexFormat.fromHexDigitsToLong(name.substring(PREFIX.length()))));
        } catch (IOException unreadable) {
            throw new UncheckedIOException(unreadable);
        }
    }

    static int checksum(ByteString bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes.asReadOnlyByteBuffer());
        return (int) crc.getValue();
    }

    static boolean isWhole(Chunk chunk, ByteString bytes) {
        return bytes.size() == chunk.getSizeBytes() && checksum(bytes) == chunk.getCrc32C();
    }

    synchronized void save(long id, ByteString bytes) {
        if (has(id)) {
            return;
        }
        unsaved.put(id, bytes);
        unsavedBytes += bytes.size();
        work();
    }

    synchronized void saveCopy(long id, ByteString bytes) {
        if (!has(id)) {
            unsavedCopies.add(id);
            save(id, bytes);
        }
    }

    /** Leaves a chunk that waits for the disk to the other replicas, from which it is copied later. */
    synchronized void letGo(long id) {
        if (endWait(id)) {
            noteLacking();
        }
    }

    /** Says whether the chunk was waiting. */
    private synchronized boolean endWait(long id) {
        ByteString bytes = unsaved.remove(id);
        unsavedCopies.remove(id);
        unsavedBytes -= bytes == null ? 0 : bytes.size();
        return bytes != null;
    }

    synchronized void delete(long id) {
        endWait(id);
        if (saved.remove(id)) {
            doomed.add(id);
            work();
        }
    }

    synchronized boolean has(long id) {
        return saved.contains(id) || unsaved.containsKey(id);
    }

    synchronized boolean isSaved(long id) {
        return saved.contains(id);
    }

    /** Whether this server would still have the chunk after a power cut. */
    synchronized boolean isDurable(long id) {
        return has(id) && !unsavedCopies.contains(id);
    }

    long unsavedBytes() {
        return unsavedBytes;
    }

    synchronized LongSet unsavedIds() {
        return new LongOpenHashSet(unsaved.keySet());
    }

    /** Null unless the chunk is waiting to become durable. */
    synchronized @Nullable ByteString unsaved(long id) {
        return unsaved.get(id);
    }

    /** Whether so few wait for the disk that copies from other servers would not crowd out new chunks. */
    synchronized boolean hasRoom() {
        return unsaved.size() < MOST_UNSAVED_FOR_COPIES;
    }

    synchronized LongSet ids() {
        LongSet all = unsavedIds();
        all.addAll(saved);
        return all;
    }

    /** A replica here may list a chunk that this server does not have. */
    synchronized void noteLacking() {
        mayLack = true;
        lackingNotes++;
        needsUpkeep.run();
    }

    /** How often {@link #noteLacking} has been called. */
    long lackingNotes() {
        return lackingNotes;
    }

    /** Whether {@link #noteLacking} has been called since this last was. */
    synchronized boolean takeLacking() {
        boolean noted = mayLack;
        mayLack = false;
        return noted;
    }

    /** Gives no bytes if this server has no sound copy. */
    CompletableFuture<ByteString> read(Chunk chunk) {
        synchronized (this) {
            if (!saved.contains(chunk.getId())) {
                return CompletableFuture.completedFuture(unsaved.getOrDefault(chunk.getId(), ByteString.EMPTY));
            }
        }
        return CompletableFuture.supplyAsync(() -> readFile(chunk), host.fileWork());
    }

    private ByteString readFile(Chunk chunk) {
        String problem = "it fails its checksum";
        try (InputStream in = host.disk().read(nameOf(chunk.getId()))) {
            byte[] bytes = new byte[chunk.getSizeBytes()];
            ByteString read = UnsafeByteOperations.unsafeWrap(bytes, 0, in.readNBytes(bytes, 0, bytes.length));
            if (isWhole(chunk, read)) {
                return read;
            }
        } catch (IOException unreadable) {
            problem = unreadable.toString();
        }
        synchronized (this) {
            // The file is left, since the error may pass. A copy replaces it, or the next start finds it again.
            if (saved.remove(chunk.getId())) {
                LOG.warn("{} will be copied from another server, because {}", nameOf(chunk.getId()), problem);
                noteLacking();
            }
        }
        return ByteString.EMPTY;
    }

    /** One thing at a time, so a disk that hangs takes only one thread. */
    private synchronized void work() {
        needsUpkeep.run();
        if (!working && !(unsaved.isEmpty() && doomed.isEmpty())) {
            working = true;
            var _ = Futures.done()
                    .thenComposeAsync(_ -> step(), host.fileWork())
                    .whenComplete((_, failure) -> stepped(failure));
        }
    }

    private synchronized void stepped(@Nullable Throwable failure) {
        if (failure != null && !failing) {
            LOG.warn(
                    "The feed's files cannot be written: {}",
                    Futures.cause(failure).toString());
        }
        failing = failure != null;
        if (failing) {
            host.loops().getFirst().schedule(RETRY_NANOS, this::resume);
        } else {
            resume();
        }
    }

    private synchronized void resume() {
        working = false;
        work();
    }

    private CompletableFuture<Void> step() {
        long[] deletions;
        Map.Entry<Long, ByteString> next;
        synchronized (this) {
            deletions = doomed.toLongArray();
            doomed.clear();
            next = unsaved.firstEntry();
        }
        try {
            for (long id : deletions) {
                host.disk().delete(nameOf(id));
            }
            return next == null ? Futures.done() : write(next.getKey(), next.getValue());
        } catch (IOException failure) {
            return CompletableFuture.failedFuture(failure);
        }
    }

    private CompletableFuture<Void> write(long id, ByteString bytes) throws IOException {
        return writeWhole(host, PARTIAL, nameOf(id), bytes).thenRun(() -> written(id));
    }

    /** A crash leaves the file whole, or as it was. It touches the disk. */
    static CompletableFuture<Void> writeWhole(Host host, String draft, String name, ByteString bytes)
            throws IOException {
        host.disk().delete(draft);
        try (AppendFile file = host.disk().append(draft)) {
            file.write(bytes.toByteArray());
            return file.sync().thenComposeAsync(_ -> host.disk().rename(draft, name), host.fileWork());
        }
    }

    private synchronized void written(long id) {
        if (!endWait(id)) {
            doomed.add(id);
        } else {
            saved.add(id);
        }
    }

    private static String nameOf(long id) {
        return PREFIX + HexFormat.of().toHexDigits(id);
    }
}
