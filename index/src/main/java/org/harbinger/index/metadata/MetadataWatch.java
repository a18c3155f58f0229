package org.harbinger.index.metadata;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.harbinger.cluster.Group;
import org.harbinger.cluster.Holder;
import org.harbinger.cluster.Replicas;
import org.harbinger.cluster.Roster;
import org.harbinger.cluster.Rpc;
import org.harbinger.cluster.node.Cluster;
import org.harbinger.cluster.wire.Forcing;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.Service;
import org.harbinger.index.metadata.wire.Delta;
import org.harbinger.index.metadata.wire.Outset;
import org.harbinger.index.metadata.wire.Watch;
import org.harbinger.index.metadata.wire.WatchReply;
import org.harbinger.runtime.Clock;
import org.harbinger.runtime.Host;
import org.harbinger.runtime.Loop;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a {@link MetadataCache} current, and knows who leads the metadata.
 *
 * <p>A server without a sound replica of the metadata keeps one long poll open at the metadata leader, which answers with the
 * entries that changed as soon as there are any. So a quiet cluster costs each server one small call every two seconds
 * whatever its size. Any server answers a poll from its own copy and names the leader, so one that is new, or has been
 * away while the metadata moved, finds its way from any server that it knows. A poll may be stuck at a former
 * leader that hangs, so a leader with a change calls in the servers that have not polled it lately.
 */
public final class MetadataWatch {
    /** A running cluster calls a server of its own that has started within this time. */
    public static final long LISTEN_NANOS = 3_000_000_000L;

    private static final long HOLD_NANOS = 2_000_000_000;
    private static final Duration TIMEOUT = Duration.ofSeconds(3);
    /** Lets a burst of changes share one reply. */
    private static final long LEAST_GAP_NANOS = 50_000_000;
    /** Keeps the leader to 2,500 replies a second, however large and busy the cluster. */
    private static final long GAP_PER_SERVER_NANOS = 400_000;

    private static final long SEARCH_GAP_NANOS = 250_000_000;
    private static final long IDLE_GAP_NANOS = 1_000_000_000;

    private final Clock clock;
    private final MetadataCache metadata;
    private final Rpc rpc;
    private final Replicas replicas;
    private final Roster roster;
    private final Absence absence;
    private final @Nullable MarkedGeneration marked;
    private final RescueNote rescueNote;
    private final Server self;
    private final Loop loop;
    private final RandomGenerator random;
    /** Polls that wait for a change; owned by the loop. */
    private final List<CompletableFuture<Void>> held = new ArrayList<>();

    /** When each server last polled this one as the leader, or was called in; owned by the loop. */
    private final Map<String, Long> servedNanos = new HashMap<>();

    /** The same for polls alone. */
    private final Map<String, Long> polledNanos = new HashMap<>();

    /** Only the last poll is followed by another; owned by the loop. */
    private long polls;

    private volatile @Nullable String reportedLeader;
    private volatile long heardLeaderNanos;

    public MetadataWatch(
            Host host, MetadataCache metadata, Cluster cluster, Server self, @Nullable GenerationMark mark) {
        this.marked = mark == null ? null : new MarkedGeneration(host, metadata, mark);
        this.rescueNote = new RescueNote(host, metadata);
        this.clock = host.clock();
        this.heardLeaderNanos = clock.monotonicNanos() - TIMEOUT.toNanos();
        this.metadata = metadata;
        this.rpc = cluster.rpc();
        this.replicas = cluster.replicas();
        this.roster = cluster.roster();
        this.absence = new Absence(host, replicas, roster);
        this.self = self;
        this.loop = metadata.loop();
        this.random = host.newRandom();
        rpc.register(
                Service.WATCH_METADATA.number(),
                (from, request) -> answer(from, Futures.parse(Watch.parser(), request)));
        rpc.register(Service.METADATA_CHANGED.number(), (from, _) -> {
            loop.execute(() -> turnTo(from));
            return CompletableFuture.completedFuture(ByteString.EMPTY);
        });
        rpc.register(Service.EXCUSE_ABSENCE.number(), (_, _) -> {
            absence.excuse();
            return CompletableFuture.completedFuture(ByteString.EMPTY);
        });
        rpc.register(Service.SAVE_METADATA.number(), (_, request) -> {
            metadata.adopt(Futures.parse(Delta.parser(), request));
            return metadata.flush().thenApply(_ -> ByteString.EMPTY);
        });
        metadata.listen(_ -> {
            releaseHeld();
            callInOthers();
        });
    }

    public void start() {
        roster.judgeBy(knowledge());
        loop.execute(this::poll);
        loop.repeat(IDLE_GAP_NANOS, this::callOnSilentServers);
        absence.start();
        rescueNote.putAsideOnceOverruled();
        if (marked != null) {
            marked.start();
        }
        if (metadata.topology().version() == 0) {
            askUntilJoined(LEAST_GAP_NANOS);
        }
    }

    /**
     * A new disk's first poll goes unanswered while it takes its name over. It should not be without a map until that
     * times out, since its replicas are filling, and are of no use to a recovery without one.
     */
    private void askUntilJoined(long pauseNanos) {
        loop.schedule(pauseNanos, () -> {
            if (metadata.topology().version() == 0 && pauseNanos < TIMEOUT.toNanos()) {
                var _ = Futures.each(
                        metadata.hints().stream().limit(Replicas.LARGEST_SIZE).toList(), this::consult);
                askUntilJoined(2 * pauseNanos);
            }
        });
    }

    /** This server as it was started, with its present claim to its name. */
    public Server self() {
        return self.heldBy(roster.self());
    }

    /** The metadata voters according to this server's replica; none if it has no replica, or one that has lost data. */
    public List<String> soundVoters() {
        Group replica = replicas.local(Topology.METADATA_GROUP);
        return replica == null || replica.status().incomplete()
                ? List.of()
                : replica.status().voters();
    }

    private ByteString outlook() {
        Group replica = replicas.local(Topology.METADATA_GROUP);
        return replica == null ? ByteString.EMPTY : replica.status().outlook();
    }

    Roster.Outsiders outsiders() {
        return roster.outsiders();
    }

    public Roster.Knowledge knowledge() {
        return new OwnKnowledge(self.name(), metadata, this);
    }

    /** Adds this server's history to an outset, continued by a recovery of the metadata from {@code survivors}. */
    public Outset.Builder withHistory(Outset outset, long randomId, List<Holder> survivors, boolean byCredentials) {
        Forcing.Builder forcing = Forcing.newBuilder()
                .addAllLostServers(outset.getLostServersList())
                .addAllKnownVoters(metadata.topology().membersOf(Topology.METADATA_GROUP))
                .setByCredentials(byCredentials);
        return outset.toBuilder().setHistory(Forks.withRecovery(roster.history(), randomId, forcing, survivors));
    }

    /** Whether this server's mark shows that it has seen no second voter since the recovery that its folder ends in. */
    public boolean isMarkedAsLoneSurvivor() {
        Topology own = metadata.topology();
        return Forks.endInRecovery(own.cluster())
                && markedGeneration() == MarkedGeneration.of(own).number();
    }

    private long markedGeneration() {
        if (rescueNote.isPresent()) {
            return RescueNote.GENERATION;
        }
        return marked == null ? 0 : marked.numberIn(roster.clusterId());
    }

    /** Only on the metadata loop. */
    public long randomId() {
        return random.nextLong();
    }

    public Absence absence() {
        return absence;
    }

    /** Gives {@code server} the operator's confirmation that the metadata has not gone on anywhere else. */
    public CompletableFuture<Void> excuse(String server) {
        return Futures.discard(rpc.call(server, Service.EXCUSE_ABSENCE.number(), ByteString.EMPTY, TIMEOUT));
    }

    /** Completes once {@code server} has this version of the metadata on its disk, or a later one. */
    public CompletableFuture<Void> saveOn(String server, Topology topology) {
        return Futures.discard(rpc.call(
                server, Service.SAVE_METADATA.number(), topology.since(0).toByteString(), TIMEOUT));
    }

    /** The server that is believed to lead the metadata. Any thread may ask. */
    public @Nullable String leader() {
        String local = localLeader();
        return local == null ? reportedLeader : local;
    }

    /** Whether the metadata leader has been heard from lately. Any thread may ask. */
    public boolean hearsLeader() {
        return localLeader() != null || clock.monotonicNanos() - heardLeaderNanos < TIMEOUT.toNanos();
    }

    /** Asks {@code server} what it knows right now, and adopts whatever is newer. */
    public CompletableFuture<WatchReply> consult(String server) {
        return ask(server, false);
    }

    private @Nullable String localLeader() {
        Group replica = replicas.local(Topology.METADATA_GROUP);
        return replica != null && replica.isSound() ? replica.leader() : null;
    }

    private void callInOthers() {
        if (!self.name().equals(localLeader())) {
            servedNanos.clear();
            return;
        }
        long nowNanos = clock.monotonicNanos();
        servedNanos.values().removeIf(nanos -> nowNanos - nanos > TIMEOUT.toNanos());
        for (Server server : metadata.topology().servers()) {
            if (!server.down()
                    && !server.name().equals(self.name())
                    && servedNanos.putIfAbsent(server.name(), nowNanos) == null) {
                rpc.send(server.name(), Service.METADATA_CHANGED.number(), ByteString.EMPTY);
            }
        }
    }

    /** One may be back on a folder that does not know of any other server. The voters hear from their leader anyway. */
    private void callOnSilentServers() {
        long nowNanos = clock.monotonicNanos();
        if (!self.name().equals(localLeader()) || nowNanos - metadata.ledSinceNanos() < TIMEOUT.toNanos()) {
            return; // A new leader has yet to be polled by anyone.
        }
        List<String> voters = soundVoters();
        polledNanos.values().removeIf(nanos -> nowNanos - nanos > TIMEOUT.toNanos());
        for (String server : metadata.topology().serverNames()) {
            if (!voters.contains(server) && !polledNanos.containsKey(server)) {
                rpc.send(server, Service.METADATA_CHANGED.number(), ByteString.EMPTY);
            }
        }
    }

    private void turnTo(String leader) {
        if (polls > 0 && localLeader() == null) {
            reportedLeader = leader;
            poll();
        }
    }

    private void pollAfter(long nanos) {
        long last = polls;
        loop.schedule(nanos, () -> {
            if (polls == last) {
                poll();
            }
        });
    }

    private void poll() {
        long number = ++polls;
        String leader = reportedLeader;
        if (localLeader() != null) {
            reportedLeader = null;
            pollAfter(IDLE_GAP_NANOS);
            return;
        }
        String server = leader == null ? anyServer() : leader;
        ask(server, leader != null)
                .whenCompleteAsync(
                        (reply, failure) -> {
                            if (number != polls) {
                                return;
                            }
                            boolean named =
                                    failure == null && !reply.getLeader().isEmpty();
                            reportedLeader = named && !reply.getLeader().equals(self.name()) ? reply.getLeader() : null;
                            pollAfter(
                                    server.equals(reportedLeader)
                                            ? gapNanos()
                                            : Math.max(SEARCH_GAP_NANOS, metadata.retryGapNanos()));
                        },
                        loop);
    }

    private long gapNanos() {
        return Math.max(
                LEAST_GAP_NANOS,
                GAP_PER_SERVER_NANOS * metadata.topology().servers().size());
    }

    /** Usually one of the metadata's members, but sometimes any server, since all of those may be gone. */
    private String anyServer() {
        List<String> servers = random.nextInt(3) > 0
                ? metadata.hints()
                : List.copyOf(rpc.addresses().keySet());
        return servers.get(random.nextInt(servers.size()));
    }

    private CompletableFuture<WatchReply> ask(String server, boolean wait) {
        Watch watch = Watch.newBuilder()
                .setVersion(metadata.topology().version())
                .setWait(wait)
                .build();
        return rpc.call(server, Service.WATCH_METADATA.number(), watch.toByteString(), TIMEOUT)
                .thenApply(bytes -> {
                    WatchReply reply = Futures.parse(WatchReply.parser(), bytes);
                    metadata.adopt(watch, reply.getDelta());
                    if (reply.getLeader().equals(server)) {
                        heardLeaderNanos = clock.monotonicNanos();
                    }
                    return reply;
                });
    }

    private CompletableFuture<ByteString> answer(String from, Watch watch) {
        if (watch.getOnlyDelta()) {
            return CompletableFuture.completedFuture(WatchReply.newBuilder()
                    .setDelta(metadata.topology().since(watch.getVersion()))
                    .build()
                    .toByteString());
        }
        CompletableFuture<Void> due = new CompletableFuture<>();
        loop.execute(() -> {
            boolean asLeader = watch.getWait() && self.name().equals(leader());
            if (asLeader) {
                servedNanos.put(from, clock.monotonicNanos());
                polledNanos.put(from, clock.monotonicNanos());
            } else if (watch.getWait()) {
                servedNanos.remove(from);
            }
            if (asLeader && metadata.topology().version() <= watch.getVersion()) {
                if (held.isEmpty()) {
                    loop.schedule(HOLD_NANOS, this::releaseHeld);
                }
                held.add(due);
            } else {
                due.complete(null);
            }
        });
        return due.thenApply(now -> {
            String leader = leader();
            return WatchReply.newBuilder()
                    .setDelta(metadata.topology().since(watch.getVersion()))
                    .setLeader(leader == null ? "" : leader)
                    .setServer(Entries.of(self()).getServer())
                    .addAllMetadataVoters(soundVoters())
                    .setWasAway(absence.isLong())
                    .setEpoch(roster.epoch())
                    .setMarkedGeneration(markedGeneration())
                    .setOutlook(outlook())
                    .build()
                    .toByteString();
        });
    }

    private void releaseHeld() {
        List<CompletableFuture<Void>> due = List.copyOf(held);
        held.clear();
        due.forEach(poll -> poll.complete(null));
    }
}
