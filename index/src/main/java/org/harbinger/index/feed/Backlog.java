package org.harbinger.index.feed;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.harbinger.cluster.Group;
import org.harbinger.cluster.Replicas;
import org.harbinger.index.feed.wire.Chunk;
import org.harbinger.index.feed.wire.FilesAnswer;
import org.harbinger.index.feed.wire.FilesQuestion;
import org.harbinger.index.metadata.Topology;
import org.harbinger.runtime.Host;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds the chunks that wait on the heap for this server's disk, without losing any. Thread-safe.
 *
 * <p>A server lets go of a waiting chunk only once a majority of its group has the file, and copies it later. So one slow disk holds
 * nobody up. If that leaves too much waiting, the server is <em>behind</em>, and its groups take no pushes.
 */
final class Backlog {
    private static final Logger LOG = LoggerFactory.getLogger(Backlog.class);

    /** Above this, the server asks the others what they have saved. */
    private static final long RELIEVED_BYTES = 6 << 20;

    private static final long BEHIND_BYTES = 8 << 20;

    /** A leader of 0.5.0 cannot be told to wait. So until an upgrade is finalized, a follower leaves what is above this to it. */
    private static final long MOST_UNTOLD_BYTES = 32 << 20;

    private static final long ROUND_NANOS = 200_000_000;

    /** A server that is behind says so in every round, so one that has died is not waited for. */
    private static final long NOTICE_NANOS = 1_000_000_000;

    private static final long WARNING_NANOS = 600_000_000_000L;

    private final Host host;
    private final Holders holders;
    private final Replicas replicas;
    private final Supplier<Topology> topology;
    private final ChunkFiles files;
    private final Map<String, Long> behindAtNanos = new ConcurrentHashMap<>();
    private final AtomicBoolean relieving = new AtomicBoolean();

    /** Only one round at a time uses it. */
    private long quietUntilNanos;

    Backlog(Host host, Holders holders, Replicas replicas, Supplier<Topology> topology, ChunkFiles files) {
        this.host = host;
        this.holders = holders;
        this.replicas = replicas;
        this.topology = topology;
        this.files = files;
        this.quietUntilNanos = host.clock().monotonicNanos();
    }

    /** Whether this server or another member of the group is behind. */
    boolean holdsUp(long group) {
        if (isBehind() || behindAtNanos.isEmpty()) {
            return isBehind();
        }
        long nowNanos = host.clock().monotonicNanos();
        behindAtNanos.values().removeIf(atNanos -> nowNanos - atNanos > NOTICE_NANOS);
        return topology.get().membersOf(group).stream().anyMatch(behindAtNanos::containsKey);
    }

    boolean isBehind() {
        return files.unsavedBytes() > BEHIND_BYTES;
    }

    void hear(String server, boolean isBehind) {
        if (isBehind) {
            behindAtNanos.put(server, host.clock().monotonicNanos());
        } else {
            behindAtNanos.remove(server);
        }
    }

    /** Call it when the backlog may have grown. */
    void tend() {
        if (files.unsavedBytes() > RELIEVED_BYTES && !relieving.getAndSet(true)) {
            host.background().execute(this::round);
        }
    }

    /** The next round does not wait for this one's answers, since a silent server must not delay the notices to the others. */
    private void round() {
        Topology metadata = topology.get();
        LongSet unsaved = files.unsavedIds();
        List<String> fellows = replicas.groups().stream()
                .filter(group -> group.machine() instanceof FeedShard)
                .flatMap(group -> metadata.membersOf(group.id()).stream())
                .filter(server -> !metadata.isDown(server))
                .toList();
        if (holders.canBeAsked()) {
            FilesQuestion question = FilesQuestion.newBuilder()
                    .addAllIds(unsaved)
                    .setIsBehind(isBehind())
                    .build();
            var _ = holders.ask(fellows, question)
                    .thenAcceptAsync(answers -> relieve(unsaved, answers), host.background());
        } else if (files.unsavedBytes() > MOST_UNTOLD_BYTES) {
            replicas.groups().stream()
                    .filter(group ->
                            !group.isLeading() && metadata.membersOf(group.id()).size() > 1)
                    .flatMap(group -> FeedShard.listedBy(group).reversed().stream())
                    .takeWhile(_ -> files.unsavedBytes() > MOST_UNTOLD_BYTES)
                    .forEach(chunk -> files.letGo(chunk.getId()));
        }
        warnIfBehind();
        host.loops().getFirst().schedule(ROUND_NANOS, () -> {
            relieving.set(false);
            tend();
        });
    }

    private void relieve(LongSet unsaved, Map<String, FilesAnswer> answers) {
        Map<String, LongSet> savedBy = new HashMap<>();
        answers.forEach((server, answer) -> savedBy.put(server, new LongOpenHashSet(answer.getSavedList())));
        for (Group group : replicas.groups()) {
            List<String> members = topology.get().membersOf(group.id());
            for (Chunk chunk : FeedShard.listedBy(group)) {
                if (unsaved.contains(chunk.getId()) && isOnMajority(chunk.getId(), members, savedBy)) {
                    files.letGo(chunk.getId());
                }
            }
        }
    }

    private static boolean isOnMajority(long id, List<String> members, Map<String, LongSet> savedBy) {
        long copies = members.stream()
                .filter(member -> savedBy.getOrDefault(member, LongSet.of()).contains(id))
                .count();
        return copies > members.size() / 2;
    }

    private void warnIfBehind() {
        long nowNanos = host.clock().monotonicNanos();
        if (isBehind() && nowNanos - quietUntilNanos >= 0) {
            quietUntilNanos = nowNanos + WARNING_NANOS;
            LOG.warn("Pushes come faster than this server's disk takes the feed's files, so they are slowed down");
        }
    }
}
