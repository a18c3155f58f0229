package org.harbinger.index.feed;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.feed.wire.Chunk;
import org.harbinger.index.feed.wire.FilesQuestion;
import org.harbinger.index.metadata.Server;
import org.harbinger.index.metadata.Topology;
import org.harbinger.runtime.Host;

/**
 * The files that replicas have left behind on this server. Each is <em>owed</em> to the cluster until no server has anything left to
 * copy, and for as long as it is the last copy of a chunk that is listed. An owed file is not deleted for its age, and keeps a drain
 * from ending.
 *
 * <p>Only one look of {@link ChunkCopies} at a time uses it, apart from {@link #owedByDrain}.
 */
final class LeftFiles {
    /** A file is kept for this long in any case, since its replica may come back. */
    private static final long KEPT_NANOS = 3_600_000_000_000L;

    private final Host host;
    private final Holders holders;
    private final Supplier<Topology> topology;
    private final ChunkFiles files;

    /** When each file was first found in no replica's list. */
    private Long2LongMap sinceNanos = new Long2LongOpenHashMap();

    /** Those that are owed no longer. It is replaced, and never changed. */
    private volatile LongSet spare = LongSet.of();

    LeftFiles(Host host, Holders holders, Supplier<Topology> topology, ChunkFiles files) {
        this.host = host;
        this.holders = holders;
        this.topology = topology;
        this.files = files;
    }

    /** How many files keep this server from being drained, or 0 if it is not draining. Any thread. */
    long owedByDrain() {
        Server self = topology.get().server(holders.rpc().self());
        LongSet known = spare;
        return self == null || !self.draining()
                ? 0
                : files.ids().longStream().filter(id -> !known.contains(id)).count();
    }

    /** Gives the files that are not {@code listed}. */
    LongSet update(List<Chunk> listed) {
        long nowNanos = host.clock().monotonicNanos();
        LongSet unlisted = files.ids();
        listed.forEach(chunk -> unlisted.remove(chunk.getId()));
        Long2LongMap still = new Long2LongOpenHashMap();
        unlisted.forEach(id -> still.put(id, sinceNanos.getOrDefault(id, nowNanos)));
        sinceNanos = still;
        spare = LongOpenHashSet.toSet(spare.longStream().filter(unlisted::contains));
        return unlisted;
    }

    /** Finds out which files of the last {@link #update} are owed, if anything depends on that, and deletes the old ones that are not. */
    CompletableFuture<Void> settle() {
        long nowNanos = host.clock().monotonicNanos();
        LongSet old = LongOpenHashSet.toSet(
                sinceNanos.keySet().longStream().filter(id -> nowNanos - sinceNanos.get(id) >= KEPT_NANOS));
        if (old.isEmpty() && (sinceNanos.isEmpty() || owedByDrain() == 0)) {
            return Futures.done();
        }
        return spareOf(new LongOpenHashSet(sinceNanos.keySet()))
                .exceptionally(_ -> LongSet.of())
                .thenAccept(found -> {
                    spare = found;
                    old.longStream().filter(found::contains).forEach(files::delete);
                });
    }

    private CompletableFuture<LongSet> spareOf(LongSet unlisted) {
        if (!holders.canBeAsked()) {
            return CompletableFuture.completedFuture(unlisted);
        }
        Topology metadata = topology.get();
        List<String> keepers = metadata.groups().stream()
                .filter(group -> group.hasShard())
                .flatMap(group -> group.getMembersList().stream())
                .filter(server -> !metadata.isDown(server))
                .distinct()
                .toList();
        return holders.askAll(
                        keepers, FilesQuestion.newBuilder().setAsksLacking(true).build())
                .thenCompose(answers -> {
                    if (keepers.isEmpty() || answers.stream().anyMatch(answer -> answer.getLacking() > 0)) {
                        return CompletableFuture.completedFuture(LongSet.of());
                    }
                    List<Long> forgone = answers.stream()
                            .flatMap(answer -> answer.getForgoneList().stream())
                            .filter(id -> unlisted.contains(id.longValue()))
                            .toList();
                    return holders.missingFrom(keepers, forgone).thenApply(lastCopies -> {
                        unlisted.removeAll(lastCopies);
                        return unlisted;
                    });
                });
    }
}
