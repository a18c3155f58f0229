package org.harbinger.index.feed;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.harbinger.cluster.Group;
import org.harbinger.cluster.Replicas;
import org.harbinger.cluster.Rpc;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.RetryDeadline;
import org.harbinger.index.calls.Service;
import org.harbinger.index.feed.wire.Chunk;
import org.harbinger.index.feed.wire.FeedStep;
import org.harbinger.index.feed.wire.FilesAnswer;
import org.harbinger.index.feed.wire.FilesQuestion;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.shard.wire.Command;
import org.harbinger.runtime.Host;
import org.harbinger.runtime.Loop;
import org.jspecify.annotations.Nullable;

/**
 * Gives this server the chunks that its replicas list, and in time takes away those that none does. Thread-safe.
 *
 * <p>A snapshot lists chunks without bringing them, so a move of a replica never waits for the feed. The server that it left keeps them
 * as {@link LeftFiles}, in case the whole group has moved before any newcomer has copied them.
 */
final class ChunkCopies {
    private static final Duration TIMEOUT = Duration.ofSeconds(3);
    private static final long LOOK_NANOS = 1_000_000_000;
    private static final int LOOKS_PER_SWEEP = 30;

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
    private final Holders holders;
    private final Backlog backlog;
    private final LeftFiles left;
    private final AtomicBoolean started = new AtomicBoolean();

    /** The last server that had a chunk which its group's members lacked. It is likely to have the next one too. */
    private volatile @Nullable String lastHolder;

    /** The listed chunks that none of {@link #searched} had. Nothing waits for them. */
    private final Set<Long> nowhere = ConcurrentHashMap.newKeySet();

    private List<String> searched = List.of();
    private boolean mayHaveShed;
    private int looks;

    ChunkCopies(Host host, Rpc rpc, Replicas replicas, Supplier<Topology> topology) {
        this.host = host;
        this.loop = host.loops().getFirst();
        this.rpc = rpc;
        this.replicas = replicas;
        this.topology = topology;
        this.files = new ChunkFiles(host, this::tend);
        this.room = new DiskRoom(host.clock(), host.disk(), files);
        this.holders = new Holders(rpc);
        this.backlog = new Backlog(host, holders, replicas, topology, files);
        this.left = new LeftFiles(host, holders, topology, files);
        rpc.register(
                Service.FEED_FILES.number(),
                (asker, request) -> CompletableFuture.supplyAsync(
                        () -> answer(asker, Futures.parse(FilesQuestion.parser(), request))
                                .toByteString(),
                        host.background()));
        rpc.register(Service.FEED_CHUNK.number(), (_, request) -> files.read(Futures.parse(Chunk.parser(), request)));
        if (!files.ids().isEmpty()) {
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

    Backlog backlog() {
        return backlog;
    }

    /** See {@link LeftFiles#owedByDrain}. */
    long owedByDrain() {
        return left.owedByDrain();
    }

    /** How many chunks this server has yet to copy. That leaves out those that it has no room for, and those that no server has. */
    long lacking() {
        return replicas.groups().stream()
                .mapToLong(group -> group.machine() instanceof FeedShard shard
                        ? shard.feed().countLacking(chunk -> !files.isDurable(chunk.getId()) && !isForgone(chunk))
                        : 0)
                .sum();
    }

    /** How many chunks this server has room for, and has found on no running server. One that is down may have them. */
    long unfound() {
        return nowhere.isEmpty()
                ? 0
                : listed().stream()
                        .filter(chunk -> nowhere.contains(chunk.getId()) && isWanted(chunk))
                        .count();
    }

    private boolean isForgone(Chunk chunk) {
        return chunk.getLast() <= room.shedThrough() || nowhere.contains(chunk.getId());
    }

    private FilesAnswer answer(String asker, FilesQuestion question) {
        if (question.hasIsBehind()) {
            backlog.hear(asker, question.getIsBehind());
        }
        FilesAnswer.Builder answer = FilesAnswer.newBuilder();
        for (long id : question.getIdsList()) {
            if (files.isSaved(id)) {
                answer.addSaved(id);
            } else if (files.has(id)) {
                answer.addUnsaved(id);
            }
        }
        if (question.getAsksLacking()) {
            answer.setLacking(lacking());
            listed().stream()
                    .filter(chunk -> !files.isDurable(chunk.getId()) && isForgone(chunk))
                    .forEach(chunk -> answer.addForgone(chunk.getId()));
        }
        return answer.build();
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

    private void tend() {
        start();
        backlog.tend();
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
        forgetOutdatedSearch();
        boolean copies = files.takeLacking() || sweeps;
        boolean endsDrain = left.owedByDrain() > 0
                && replicas.groups().stream().noneMatch(group -> group.machine() instanceof FeedShard);
        if (endsDrain) {
            left.update(List.of());
        }
        return (sweeps || endsDrain ? left.settle() : Futures.done())
                .thenComposeAsync(
                        _ -> copies ? Futures.inTurn(replicas.groups(), this::copyFor) : Futures.done(),
                        host.fileWork())
                .thenComposeAsync(_ -> dropWhatAllGaveUp(), host.fileWork());
    }

    /** A server that has come back may have what was found nowhere. */
    private void forgetOutdatedSearch() {
        List<String> running = running();
        if (!running.equals(searched) && !nowhere.isEmpty()) {
            nowhere.clear();
            files.noteLacking();
        }
        searched = running;
    }

    private List<String> running() {
        Topology metadata = topology.get();
        return metadata.serverNames().stream()
                .filter(server -> !metadata.isDown(server))
                .toList();
    }

    private List<Chunk> listed() {
        return replicas.groups().stream()
                .flatMap(group -> FeedShard.listedBy(group).stream())
                .toList();
    }

    private List<Chunk> lackedBy(Group group) {
        return FeedShard.listedBy(group).stream().filter(this::isWanted).toList();
    }

    private boolean isWanted(Chunk chunk) {
        return chunk.getLast() > room.shedThrough() && !files.has(chunk.getId());
    }

    /** Newest first, since readers want those. Of the chunks that were found nowhere, only one is sought everywhere again. */
    private CompletableFuture<Void> copyFor(Group group) {
        AtomicBoolean triedAgain = new AtomicBoolean();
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
                                            chunk -> copy(
                                                    group,
                                                    chunk,
                                                    !nowhere.contains(chunk.getId()) || !triedAgain.getAndSet(true)))
                                    .thenCompose(_ -> Futures.after(loop, COPY_PAUSE_NANOS))
                                    .thenRunAsync(this::keepRoom, host.fileWork());
                })
                .exceptionally(_ -> {
                    files.noteLacking();
                    return null;
                });
    }

    private CompletableFuture<Void> copy(Group group, Chunk chunk, boolean everywhere) {
        return find(group.id(), chunk, everywhere).thenAccept(bytes -> {
            if (bytes.isEmpty()) {
                nowhere.add(chunk.getId());
                return;
            }
            files.saveCopy(chunk.getId(), bytes);
            if (nowhere.contains(chunk.getId())) {
                // Its holder may have the rest too.
                nowhere.clear();
                files.noteLacking();
            }
        });
    }

    /** A copy can fill a disk long before the next look. */
    private void keepRoom() {
        if (room.isDue()) {
            sweep();
        }
    }

    private void sweep() {
        List<Chunk> listed = listed();
        if (!nowhere.isEmpty()) {
            nowhere.retainAll(listed.stream().map(Chunk::getId).collect(Collectors.toSet()));
        }
        room.check(listed, left.update(listed));
        mayHaveShed |= room.shedThrough() != 0;
    }

    /** The last server to give a chunk up has its shard drop it, so that every server knows where the feed begins, for good. */
    private CompletableFuture<Void> dropWhatAllGaveUp() {
        if (!mayHaveShed || !holders.canBeAsked()) {
            return Futures.done();
        }
        mayHaveShed = false;
        return Futures.inTurn(
                replicas.groups(), group -> dropWhatAllGaveUp(group).exceptionally(_ -> null));
    }

    /** A member that is down may come back with the files, so every member must answer. */
    private CompletableFuture<Void> dropWhatAllGaveUp(Group group) {
        List<Chunk> shed = FeedShard.listedBy(group).stream()
                .takeWhile(chunk -> chunk.getLast() <= room.shedThrough() && !files.has(chunk.getId()))
                .toList();
        List<String> members = topology.get().membersOf(group.id());
        return holders.missingFrom(members, shed.stream().map(Chunk::getId).toList())
                .thenCompose(missing -> holders.missingFrom(running(), missing))
                .thenCompose(missing -> {
                    long through = shed.stream()
                            .takeWhile(chunk -> missing.contains(chunk.getId()))
                            .mapToLong(Chunk::getLast)
                            .max()
                            .orElse(0);
                    Command drop = Command.newBuilder()
                            .setFeed(FeedStep.newBuilder().setDropThrough(through))
                            .build();
                    return through == 0
                            ? Futures.done()
                            : Futures.discard(replicas.submit(group.id(), members, drop.toByteString(), TIMEOUT));
                });
    }
}
