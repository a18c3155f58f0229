package org.harbinger.index.metadata;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.harbinger.api.Refusal;
import org.harbinger.cluster.Replicas;
import org.harbinger.cluster.Rpc;
import org.harbinger.cluster.StateMachine;
import org.harbinger.cluster.node.Cluster;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.GroupReads;
import org.harbinger.index.calls.PacedWhileFailing;
import org.harbinger.index.calls.RetryDeadline;
import org.harbinger.index.calls.Service;
import org.harbinger.index.metadata.wire.Change;
import org.harbinger.index.metadata.wire.ChangeResult;
import org.harbinger.index.metadata.wire.Delta;
import org.harbinger.index.metadata.wire.Entry;
import org.harbinger.index.metadata.wire.Watch;
import org.harbinger.index.metadata.wire.WatchReply;
import org.harbinger.runtime.Host;
import org.harbinger.runtime.Loop;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This server's copy of the metadata, which only moves forward unless the server is written off, and the way to read or change the real one. Thread-safe.
 * The copy is also on disk, so a server can restart and answer queries while the metadata group is down.
 */
public final class MetadataCache {
    private static final Logger LOG = LoggerFactory.getLogger(MetadataCache.class);
    private static final Duration SUBMIT_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration COPY_TIMEOUT = Duration.ofMillis(750);
    private static final long SAVE_DELAY_NANOS = 500_000_000;
    /** Keeps all servers together to 250 retries a second. */
    private static final long RETRY_GAP_PER_SERVER_NANOS = 4_000_000;

    private final Host host;
    private final Loop loop;
    private final PacedWhileFailing<Topology> refreshes;
    private final Rpc rpc;
    private final Replicas replicas;
    private final MetadataFile file;
    private final GroupReads<Delta> reads;
    private final List<Consumer<Delta>> listeners = new CopyOnWriteArrayList<>();
    private final AtomicInteger timesForgotten = new AtomicInteger();
    private volatile Topology topology;
    private volatile long ledSinceNanos;
    /** Whether a save is planned or under way; owned by the loop. */
    private boolean saving;

    /** So that a full disk is reported once; owned by the loop. */
    private boolean lastSaveFailed;

    private CompletableFuture<Topology> lastSave = CompletableFuture.completedFuture(Topology.EMPTY);

    public MetadataCache(Host host, Cluster cluster) throws IOException {
        this.host = host;
        this.loop = host.loops().getFirst();
        this.refreshes = new PacedWhileFailing<>(loop, this::retryGapNanos, this::read);
        this.rpc = cluster.rpc();
        this.replicas = cluster.replicas();
        this.file = new MetadataFile(host.disk());
        this.topology = file.load();
        this.reads =
                new GroupReads<>(rpc, replicas, Service.READ_METADATA, Delta.parser(), MetadataCache::changesSince);
        listeners.add(delta -> saveSoon());
    }

    public Topology topology() {
        return topology;
    }

    /** The loop on which listeners run. */
    public Loop loop() {
        return loop;
    }

    /** Has {@code listener} told of each change, in order, after {@link #topology} shows it. */
    public void listen(Consumer<Delta> listener) {
        listeners.add(listener);
    }

    /** Completes on {@link #loop} as soon as this copy passes {@code test}, which may be never. */
    public CompletableFuture<Void> when(Predicate<Topology> test) {
        CompletableFuture<Void> passed = new CompletableFuture<>();
        Runnable check = () -> {
            if (test.test(topology)) {
                passed.complete(null);
            }
        };
        Consumer<Delta> listener = delta -> check.run();
        listeners.add(listener);
        loop.execute(check);
        return passed.whenComplete((result, failure) -> listeners.remove(listener));
    }

    /** The machine of this server's replica of the metadata. What it applies is committed, so it feeds this copy. */
    public StateMachine newMachine() {
        return new MetadataMachine(
                applied -> adopt(applied.since(topology.version())),
                () -> ledSinceNanos = host.clock().monotonicNanos());
    }

    /** When this server last became the metadata leader. */
    long ledSinceNanos() {
        return ledSinceNanos;
    }

    /**
     * Runs a user's request, as {@link RetryDeadline#run} does, unless this server has yet to join a cluster. If this copy is
     * forgotten meanwhile, the request may have seen an empty map, and what it made of that is not passed on.
     */
    public <T> CompletableFuture<T> serve(Function<RetryDeadline, CompletableFuture<T>> request) {
        return RetryDeadline.run(host, RetryDeadline.USUAL_NANOS, deadline -> {
            int forgottenBefore = timesForgotten.get();
            topology.requireJoined();
            return Futures.attempt(() -> request.apply(deadline)).handle((value, failure) -> {
                if (timesForgotten.get() != forgottenBefore) {
                    throw new Refusal(Refusal.Code.UNAVAILABLE, "a forced recovery has written this server off");
                }
                if (failure != null) {
                    throw new CompletionException(Futures.cause(failure));
                }
                return value;
            });
        });
    }

    /** Brings this copy up to date with every change acknowledged before the call. Tries once. */
    public CompletableFuture<Topology> refresh() {
        return refreshes.get();
    }

    /** The same, at once if this server is far from the others and holds a lease: see {@link GroupReads#underLease}. */
    CompletableFuture<Topology> refreshByLease() {
        Watch since = Watch.newBuilder().setVersion(topology.version()).build();
        CompletableFuture<Delta> leased = reads.underLease(Topology.METADATA_GROUP, since);
        return leased == null ? refresh() : leased.thenApply(delta -> adopt(since, delta));
    }

    /**
     * The same by the copies of all servers that may lead the metadata, since a leader's copy has each change that it has acknowledged.
     * That needs no leader and nobody's state loops, but fails unless every one of them answers.
     */
    CompletableFuture<Void> refreshByCopies() {
        Topology before = topology;
        Watch watch = Watch.newBuilder()
                .setVersion(before.version())
                .setOnlyDelta(true)
                .build();
        List<String> others = possibleLeaders(before).stream()
                .filter(server -> !server.equals(rpc.self()))
                .toList();
        return Futures.each(
                        others,
                        server -> rpc.call(server, Service.WATCH_METADATA.number(), watch.toByteString(), COPY_TIMEOUT)
                                .thenApply(reply -> adopt(
                                        watch,
                                        Futures.parse(WatchReply.parser(), reply)
                                                .getDelta())))
                .thenRun(() -> {
                    if (before.version() == 0 || !possibleLeaders(before).containsAll(possibleLeaders(topology))) {
                        throw RetryDeadline.notYet("the metadata has moved");
                    }
                });
    }

    private static List<String> possibleLeaders(Topology metadata) {
        return Stream.ofNullable(metadata.group(Topology.METADATA_GROUP))
                .flatMap(group -> Stream.concat(group.getMembersList().stream(), group.getWantedList().stream()))
                .distinct()
                .toList();
    }

    /** How long to leave between questions to the metadata's voters while they have no answer, since all servers are asking then. */
    long retryGapNanos() {
        return RETRY_GAP_PER_SERVER_NANOS * topology.servers().size();
    }

    private CompletableFuture<Topology> read() {
        Watch since = Watch.newBuilder().setVersion(topology.version()).build();
        return reads.ask(Topology.METADATA_GROUP, hints(), since).thenApply(delta -> adopt(since, delta));
    }

    /**
     * Writes the entries that {@code change} derives from the current metadata, and gives the metadata with them. Tries once:
     * if one of them is changed meanwhile, it fails in a way that {@link RetryDeadline} repeats.
     */
    public CompletableFuture<Topology> edit(Function<Topology, Collection<Entry>> change) {
        return refresh().thenCompose(seen -> write(seen, change.apply(seen)));
    }

    /** As {@link #edit(Function)}, until it succeeds or its author no longer waits for it. */
    public CompletableFuture<Topology> edit(RetryDeadline deadline, Function<Topology, Collection<Entry>> change) {
        return deadline.retry(() -> edit(seen -> {
            deadline.requireStillWanted();
            return change.apply(seen);
        }));
    }

    /** Writes {@code entries} if none has changed since {@code seen}; otherwise as {@link #edit}. */
    public CompletableFuture<Topology> write(Topology seen, Collection<Entry> entries) {
        if (entries.isEmpty()) {
            return CompletableFuture.completedFuture(seen);
        }
        Change.Builder change = Change.newBuilder();
        entries.stream()
                .map(entry -> MetadataHolders.note(entry, seen))
                .forEach(entry -> change.addEntries(entry.toBuilder().setVersion(seen.versionOf(entry))));
        return replicas.submit(Topology.METADATA_GROUP, hints(), change.build().toByteString(), SUBMIT_TIMEOUT)
                .thenCompose(result -> Futures.parse(ChangeResult.parser(), result)
                                .getApplied()
                        ? refresh()
                        : CompletableFuture.failedFuture(RetryDeadline.notYet("the metadata was changed meanwhile")));
    }

    /** Takes changes that another copy has. They must be all of those since some version that this copy has had. */
    public synchronized Topology adopt(Delta delta) {
        if (delta.getVersion() > topology.version()) {
            Topology before = topology;
            topology = (MetadataFile.isLeap(topology.version(), delta.getVersion()) ? Topology.EMPTY : topology)
                    .with(delta);
            if (before.version() > 0 && endsAuthority(before, topology)) {
                var _ = save();
            }
            loop.execute(() -> listeners.forEach(listener -> listener.accept(delta)));
        }
        return topology;
    }

    /** A replaced token or a removed server makes a recovery void, which this server must still know after a power cut. */
    private static boolean endsAuthority(Topology before, Topology after) {
        return !before.operatorTokenHash().equals(after.operatorTokenHash())
                || after.servers().size() < before.servers().size();
    }

    /** Takes the answer to a question, unless this copy has been forgotten since it was asked. */
    synchronized Topology adopt(Watch asked, Delta delta) {
        return asked.getVersion() <= topology.version() ? adopt(delta) : topology;
    }

    /** Empties this copy, which is of a history that a recovery gave up. Completes once the disk has none either. */
    public synchronized CompletableFuture<Void> forget() {
        timesForgotten.incrementAndGet();
        topology = Topology.EMPTY;
        return flush();
    }

    /** Whether this process has had to {@link #forget} its copy. */
    public boolean wasForgotten() {
        return timesForgotten.get() > 0;
    }

    /** Completes once the disk has this copy, which it otherwise gets within a second. */
    public CompletableFuture<Void> flush() {
        return Futures.discard(save());
    }

    /** The servers that may hold the metadata: its members or, for a server that has yet to hear of them, its seeds. */
    List<String> hints() {
        List<String> members = topology.membersOf(Topology.METADATA_GROUP);
        return members.isEmpty() ? new ArrayList<>(rpc.addresses().keySet()) : members;
    }

    private static Delta changesSince(StateMachine machine, ByteString watch) {
        return ((MetadataMachine) machine)
                .topology()
                .since(Futures.parse(Watch.parser(), watch).getVersion());
    }

    private synchronized CompletableFuture<Topology> save() {
        lastSave = lastSave.handle((_, _) -> topology).thenComposeAsync(this::saveNow, host.fileWork());
        return lastSave;
    }

    private CompletableFuture<Topology> saveNow(Topology due) {
        try {
            rpc.versions().requireSaved();
        } catch (IOException unsaved) {
            return CompletableFuture.failedFuture(unsaved);
        }
        return file.save(due).thenApply(_ -> due);
    }

    private void saveSoon() {
        if (saving) {
            return;
        }
        saving = true;
        Futures.after(loop, SAVE_DELAY_NANOS)
                .thenCompose(_ -> save())
                .whenCompleteAsync(
                        (saved, failure) -> {
                            saving = false;
                            if (failure != null && !lastSaveFailed) {
                                LOG.warn(
                                        "Cannot save the metadata: {}",
                                        Futures.cause(failure).toString());
                            }
                            lastSaveFailed = failure != null;
                            if (failure != null || saved.version() < topology.version()) {
                                saveSoon();
                            }
                        },
                        loop);
    }
}
