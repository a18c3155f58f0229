package org.harbinger.index.feed;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.harbinger.cluster.Group;
import org.harbinger.cluster.Replicas;
import org.harbinger.cluster.Rpc;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.RetryDeadline;
import org.harbinger.index.calls.Service;
import org.harbinger.index.feed.wire.Chunk;
import org.harbinger.index.metadata.Topology;
import org.harbinger.runtime.Host;
import org.harbinger.runtime.Loop;
import org.jspecify.annotations.Nullable;

/**
 * Gives this server the chunks that its replicas list, and in time takes away those that none does. Thread-safe.
 *
 * <p>A snapshot lists chunks without bringing them, so a move of a replica never waits for the feed. The server that it left keeps its
 * files for a while, in case the whole group has moved before any newcomer has copied them.
 */
final class ChunkCopies {
    private static final Duration TIMEOUT = Duration.ofSeconds(3);
    private static final long LOOK_NANOS = 1_000_000_000;
    private static final int LOOKS_PER_SWEEP = 30;
    private static final long UNLISTED_NANOS = 3_600_000_000_000L;

    /** Together, these keep copying under 32 MB a second. */
    private static final int COPIED_AT_ONCE = 4;

    private static final long COPY_PAUSE_NANOS = 16_000_000;

    private static final int STRANGERS_AT_ONCE = 8;

    private final Host host;
    private final Loop loop;
    private final Rpc rpc;
    private final Replicas replicas;
    private final Supplier<Topology> topology;
    private final ChunkFiles files;
    private final DiskRoom room;
    private final AtomicBoolean started = new AtomicBoolean();

    /** The last server that had a chunk which its group's members lacked. It is likely to have the next one too. */
    private volatile @Nullable String lastHolder;

    /** When each file was first found in no replica's list. Only one look at a time uses it. */
    private Long2LongMap unlistedSinceNanos = new Long2LongOpenHashMap();

    private int looks;

    ChunkCopies(Host host, Rpc rpc, Replicas replicas, Supplier<Topology> topology) {
        this.host = host;
        this.loop = host.loops().getFirst();
        this.rpc = rpc;
        this.replicas = replicas;
        this.topology = topology;
        this.files = new ChunkFiles(host, this::start);
        this.room = new DiskRoom(host.disk(), files);
        rpc.register(Service.FEED_CHUNK.number(), (_, request) -> files.read(Futures.parse(Chunk.parser(), request)));
        if (!files.savedIds().isEmpty()) {
            start();
        }
    }

    ChunkFiles files() {
        return files;
    }

    /** See {@link DiskRoom#shedThrough}. */
    long shedThrough() {
        return room.shedThrough();
    }

    /** How many chunks this server's replicas list that it does not have. */
    long lacking() {
        return replicas.groups().stream()
                .mapToLong(group -> lackedBy(group).size())
                .sum();
    }

    /**
     * A chunk's bytes, from this server or another; none if no server has them. Fails if one that may have them does not answer.
     *
     * @param everywhere false asks only the likely servers
     */
    CompletableFuture<ByteString> find(long group, Chunk chunk, boolean everywhere) {
        return files.read(chunk)
                .thenCompose(own -> own.isEmpty()
                        ? ask(candidates(group, everywhere), 0, chunk, true)
                        : CompletableFuture.completedFuture(own));
    }

    /** The servers to ask, a few at a time. */
    private List<List<String>> candidates(long group, boolean everywhere) {
        Topology metadata = topology.get();
        List<String> likely = Stream.concat(metadata.membersOf(group).stream(), Stream.ofNullable(lastHolder))
                .distinct()
                .filter(server -> !server.equals(rpc.self()) && !metadata.isDown(server))
                .toList();
        List<List<String>> turns = new ArrayList<>(likely.stream().map(List::of).toList());
        if (everywhere) {
            metadata.serverNames().stream()
                    .filter(server ->
                            !server.equals(rpc.self()) && !metadata.isDown(server) && !likely.contains(server))
                    .gather(Gatherers.windowFixed(STRANGERS_AT_ONCE))
                    .forEach(turns::add);
        }
        return turns;
    }

    private CompletableFuture<ByteString> ask(List<List<String>> turns, int turn, Chunk chunk, boolean allAnswered) {
        if (turn == turns.size()) {
            return allAnswered
                    ? CompletableFuture.completedFuture(ByteString.EMPTY)
                    : CompletableFuture.failedFuture(
                            RetryDeadline.notYet("a server that may hold a part of the feed does not answer"));
        }
        List<String> servers = turns.get(turn);
        return Futures.each(
                        servers,
                        server -> rpc.call(server, Service.FEED_CHUNK.number(), chunk.toByteString(), TIMEOUT)
                                .handle((bytes, failure) ->
                                        Map.entry(failure == null, failure == null ? bytes : ByteString.EMPTY)))
                .thenCompose(replies -> {
                    for (int i = 0; i < replies.size(); i++) {
                        if (ChunkFiles.isWhole(chunk, replies.get(i).getValue())) {
                            lastHolder = servers.get(i);
                            return CompletableFuture.completedFuture(
                                    replies.get(i).getValue());
                        }
                    }
                    return ask(
                            turns,
                            turn + 1,
                            chunk,
                            allAnswered && replies.stream().allMatch(Map.Entry::getKey));
                });
    }

    /** A server that has never had a chunk runs no timer. */
    private void start() {
        if (!started.getAndSet(true)) {
            lookLater();
        }
    }

    private void lookLater() {
        loop.schedule(LOOK_NANOS, () -> {
            var _ = Futures.done()
                    .thenComposeAsync(_ -> look(), host.fileWork())
                    .whenComplete((_, _) -> lookLater());
        });
    }

    private CompletableFuture<Void> look() {
        boolean sweeps = ++looks % LOOKS_PER_SWEEP == 0;
        if (sweeps || room.isDue()) {
            sweep();
        }
        return files.takeLacking() || sweeps ? Futures.inTurn(replicas.groups(), this::copyFor) : Futures.done();
    }

    private static List<Chunk> listedBy(Group group) {
        return group.machine() instanceof FeedShard shard ? shard.feed().chunks() : List.of();
    }

    private List<Chunk> lackedBy(Group group) {
        return listedBy(group).stream().filter(this::isWanted).toList();
    }

    private boolean isWanted(Chunk chunk) {
        return chunk.getLast() > room.shedThrough() && !files.has(chunk.getId());
    }

    /** Newest first, since readers want those. Once a chunk is found nowhere, the rest are sought only in likely places. */
    private CompletableFuture<Void> copyFor(Group group) {
        AtomicBoolean everywhere = new AtomicBoolean(true);
        List<List<Chunk>> batches = lackedBy(group).reversed().stream()
                .gather(Gatherers.windowFixed(COPIED_AT_ONCE))
                .toList();
        return Futures.inTurn(batches, batch -> {
                    if (!files.hasRoom() || !Objects.equals(replicas.local(group.id()), group)) {
                        throw RetryDeadline.notYet("the disk is behind, or the replica has left");
                    }
                    List<Chunk> wanted = batch.stream().filter(this::isWanted).toList();
                    return wanted.isEmpty()
                            ? Futures.done()
                            : Futures.each(
                                            wanted,
                                            chunk -> find(group.id(), chunk, everywhere.get())
                                                    .thenAccept(bytes -> {
                                                        if (bytes.isEmpty()) {
                                                            everywhere.set(false);
                                                        } else {
                                                            files.save(chunk.getId(), bytes);
                                                        }
                                                    }))
                                    .thenCompose(_ -> Futures.after(loop, COPY_PAUSE_NANOS))
                                    .thenRunAsync(this::keepRoom, host.fileWork());
                })
                .exceptionally(_ -> {
                    files.noteLacking();
                    return null;
                });
    }

    /** A copy can fill a disk long before the next look. */
    private void keepRoom() {
        if (room.isDue()) {
            sweep();
        }
    }

    private void sweep() {
        long nowNanos = host.clock().monotonicNanos();
        LongSet unlisted = new LongOpenHashSet(files.savedIds());
        List<Chunk> listed = replicas.groups().stream()
                .flatMap(group -> listedBy(group).stream())
                .toList();
        listed.forEach(chunk -> unlisted.remove(chunk.getId()));
        Long2LongMap stillUnlisted = new Long2LongOpenHashMap();
        for (long id : unlisted.toLongArray()) {
            long sinceNanos = unlistedSinceNanos.getOrDefault(id, nowNanos);
            if (nowNanos - sinceNanos >= UNLISTED_NANOS) {
                files.delete(id);
            } else {
                stillUnlisted.put(id, sinceNanos);
            }
        }
        unlistedSinceNanos = stillUnlisted;
        room.check(listed, stillUnlisted.keySet());
    }
}
