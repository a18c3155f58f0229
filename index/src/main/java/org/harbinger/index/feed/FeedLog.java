package org.harbinger.index.feed;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.harbinger.index.feed.wire.Chunk;
import org.harbinger.index.feed.wire.FeedState;
import org.harbinger.index.feed.wire.FeedStep;
import org.harbinger.index.feed.wire.Limits;
import org.jspecify.annotations.Nullable;

/**
 * One shard's part of the feed: its clock, its newest readings, and a list of the chunks that hold the older ones. All of that is
 * replicated state, so every replica seals the same chunks and knows which it should have. Their bytes are in {@link ChunkFiles}.
 *
 * <p>The readings stay with the shard that saved them, whatever becomes of their sensors. For the group's loop.
 */
public final class FeedLog {
    /** Each shard holds half of this on the heap and in its snapshot, on average. */
    static final int CHUNK_BYTES = 128 << 10;

    /** A chunk is dropped whole, so a quiet shard must not gather one for days. */
    private static final long OPEN_MILLIS = 3_600_000;

    /** The message, and its place in two tables. */
    private static final long LISTED_CHUNK_BYTES = 100;

    private final long group;
    private final ChunkFiles files;

    /** In order of their last stamps. Other threads read it, so it is replaced and never changed. */
    private volatile List<Chunk> chunks = List.of();

    /** The count of {@link ChunkFiles#lackingNotes} at which it last had nothing to copy. Any thread. */
    private volatile long wholeAtNotes = -1;

    private volatile long chunkBytes;
    private Records open = new Records();
    private long openedAtMillis;
    private long clock;
    private long wallMillis;
    private long droppedThrough;

    /** What a reader needs, as of one entry. Any thread may use it. */
    record View(long clock, long newest, long droppedThrough, List<Chunk> chunks, ByteString open) {
        /** Stands for the open chunk, which has no file. */
        static final long OPEN_ID = 0;
    }

    FeedLog(long group, ChunkFiles files) {
        this.group = group;
        this.files = files;
    }

    /** No later reading of this shard has this stamp or a lower one. */
    public long clock() {
        return clock;
    }

    /** Call it before a sensor from another shard has readings here, with that shard's {@link #clock}. */
    public void follow(long stamp) {
        clock = Math.max(clock, stamp);
    }

    /** Call it before an entry that may bring readings, with the entry's Unix time or 0. */
    public void begin(long atMillis) {
        if (atMillis != 0) {
            wallMillis = atMillis;
            follow(Stamps.ofMillis(atMillis));
        }
    }

    public void add(byte[] idUtf8, Said said) {
        if (open.count() == 0) {
            openedAtMillis = wallMillis;
        }
        clock = Stamps.next(clock, group);
        open.add(clock, idUtf8, said);
        if (open.sizeBytes() >= CHUNK_BYTES) {
            sealOpen();
        }
    }

    public void apply(FeedStep step) {
        follow(step.getCloseThrough());
        if (step.getDropThrough() != 0) {
            dropOldest((int) chunks.stream()
                    .takeWhile(chunk -> chunk.getLast() <= step.getDropThrough())
                    .count());
        }
        if (!step.hasTrim()) {
            return;
        }
        if (hasOldOpenChunk(step.getTrim().getAtMs())) {
            sealOpen();
        }
        dropOldest(excess(step.getTrim()));
    }

    private void dropOldest(int excess) {
        for (Chunk dropped : chunks.subList(0, excess)) {
            droppedThrough = Math.max(droppedThrough, dropped.getLast());
            files.delete(dropped.getId());
        }
        list(chunks.stream().skip(excess));
    }

    /** For the leader: the step that keeps the feed within its limits, or null if none is due. */
    public @Nullable FeedStep trimming(Limits stated) {
        Limits limits = Retention.withGrace(stated);
        return hasOldOpenChunk(stated.getAtMs()) || excess(limits) > 0
                ? FeedStep.newBuilder().setTrim(limits).build()
                : null;
    }

    /** The highest stamp that would be gone under these limits. */
    long expiredThrough(Limits limits) {
        int excess = excess(limits);
        return Math.max(droppedThrough, excess == 0 ? 0 : chunks.get(excess - 1).getLast());
    }

    private boolean hasOldOpenChunk(long nowMillis) {
        return open.count() > 0 && Math.abs(nowMillis - openedAtMillis) > OPEN_MILLIS;
    }

    /** How many of the oldest chunks are beyond the limits. */
    private int excess(Limits limits) {
        int excess = 0;
        for (long left = chunkBytes; excess < chunks.size(); excess++) {
            Chunk oldest = chunks.get(excess);
            if (left <= limits.getKeepBytes() && limits.getAtMs() - oldest.getSealedAtMs() <= limits.getKeepMs()) {
                break;
            }
            left -= oldest.getSizeBytes();
        }
        return excess;
    }

    private void sealOpen() {
        Chunk sealed = seal(open, wallMillis);
        open = new Records();
        list(Stream.concat(chunks.stream(), Stream.of(sealed)));
    }

    /** A split's new shard can number waiting pushes before any entry has told it the time, which is then 0. */
    private Chunk seal(Records records, long atMillis) {
        int crc = ChunkFiles.checksum(records.view());
        long id = HashCommon.mix(HashCommon.mix(records.last() ^ HashCommon.mix(group)) + crc) | 1;
        files.save(id, records.view());
        return spanOf(records)
                .setId(id)
                .setSizeBytes(records.sizeBytes())
                .setCrc32C(crc)
                .setSealedAtMs(atMillis == 0 ? Stamps.millisOf(records.last()) : atMillis)
                .build();
    }

    private static Chunk.Builder spanOf(Records records) {
        return Chunk.newBuilder()
                .setFirst(records.first())
                .setLast(records.last())
                .setReadings(records.count());
    }

    private void list(Stream<Chunk> kept) {
        chunks = kept.sorted(Comparator.comparingLong(Chunk::getLast)).toList();
        chunkBytes = chunks.stream().mapToLong(Chunk::getSizeBytes).sum();
    }

    /** The size of its sealed chunks. Any thread. */
    public long chunkBytes() {
        return chunkBytes;
    }

    /** Any thread. */
    List<Chunk> chunks() {
        return chunks;
    }

    /** How many chunks pass a test that can newly hold only after {@link ChunkFiles#noteLacking}. Any thread. */
    long countLacking(Predicate<Chunk> isLacking) {
        long notes = files.lackingNotes();
        long count =
                notes == wholeAtNotes ? 0 : chunks.stream().filter(isLacking).count();
        if (count == 0) {
            wholeAtNotes = notes;
        }
        return count;
    }

    /** With the chunks that end after a stamp, the open one included, in order of their first stamps. */
    View viewAfter(long after) {
        List<Chunk> later = new ArrayList<>();
        if (open.last() > after) {
            later.add(spanOf(open).setId(View.OPEN_ID).build());
        }
        chunks.reversed().stream().takeWhile(chunk -> chunk.getLast() > after).forEach(later::add);
        later.sort(Comparator.comparingLong(Chunk::getFirst));
        long newest =
                Math.max(open.last(), chunks.isEmpty() ? 0 : chunks.getLast().getLast());
        return new View(clock, newest, droppedThrough, later, open.view());
    }

    /** It has the bytes of any chunk that is not yet durable here, since a snapshot takes the place of the entries that made it. */
    public FeedState capture() {
        FeedState.Builder state = FeedState.newBuilder()
                .setClock(clock)
                .setWallMs(wallMillis)
                .addAllChunks(chunks)
                .setOpen(open.view())
                .setOpenedAtMs(openedAtMillis)
                .setDroppedThrough(droppedThrough);
        for (Chunk chunk : chunks) {
            ByteString unsaved = files.unsaved(chunk.getId());
            if (unsaved != null) {
                state.putUnsaved(chunk.getId(), unsaved);
            }
        }
        return state.build();
    }

    /** Replaces everything with a {@link #capture}. */
    public void restore(FeedState state) {
        clock = state.getClock();
        wallMillis = state.getWallMs();
        open = Records.of(Records.read(state.getOpen()));
        openedAtMillis = state.getOpenedAtMs();
        droppedThrough = state.getDroppedThrough();
        list(state.getChunksList().stream());
        takeChunksOf(state);
    }

    /** Takes over the {@link #capture} of a shard that has had its last reading. Call it in the entry that takes that shard's range. */
    public void absorb(FeedState other) {
        follow(other.getClock());
        droppedThrough = Math.max(droppedThrough, other.getDroppedThrough());
        Stream<Chunk> itsNewest = other.getOpen().isEmpty()
                ? Stream.empty()
                : Stream.of(seal(Records.of(Records.read(other.getOpen())), other.getWallMs()));
        list(Stream.concat(Stream.concat(chunks.stream(), other.getChunksList().stream()), itsNewest)
                .distinct());
        takeChunksOf(other);
    }

    private void takeChunksOf(FeedState state) {
        state.getUnsavedMap().forEach(files::save);
        if (state.getChunksCount() > 0) {
            files.noteLacking();
        }
    }

    public long heapBytes() {
        return open.heapBytes() + chunks.size() * LISTED_CHUNK_BYTES;
    }
}
