package org.harbinger.index.audit;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.harbinger.api.Purpose;
import org.harbinger.cluster.ClusterException;
import org.harbinger.cluster.Rpc;
import org.harbinger.index.audit.wire.AuditBlock;
import org.harbinger.index.audit.wire.UsageCount.Figure;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.Service;
import org.harbinger.index.directory.Registry.Charges;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.shard.ShardContext;
import org.harbinger.index.shard.wire.Close;
import org.harbinger.index.shard.wire.Ending;
import org.harbinger.index.shard.wire.OpenCharge;
import org.harbinger.runtime.Clock;
import org.harbinger.runtime.Host;
import org.jspecify.annotations.Nullable;

/**
 * The record of the charges that replicas have seen closed in the past hour. It explains budgets and does not keep
 * them. Each server writes down what its own replicas see, and a look-up merges every server's. Thread-safe.
 */
public final class ContactAudit implements ShardContext.ContactLog {
    private static final int MOST_LOOKUPS = 4;
    private static final long FLUSH_NANOS = 5_000_000_000L;
    private static final Duration LOOKUP_TIMEOUT = Duration.ofSeconds(5);

    private final Host host;
    private final Clock clock;
    private final Rpc rpc;
    private final Supplier<Topology> topology;
    private final AuditFiles files;
    private final RecentCounts recent;
    private final LongAdder[] byPurpose =
            Stream.generate(LongAdder::new).limit(Purpose.values().length).toArray(LongAdder[]::new);
    private final AtomicInteger lookups = new AtomicInteger();
    private final AtomicBoolean flushing = new AtomicBoolean();
    private Set<String> servers = Set.of();
    private long seqFloor;
    private long seqFloorSeenNanos;

    public ContactAudit(Host host, Clock clock, Rpc rpc, Supplier<Topology> topology) {
        this.topology = topology;
        this.host = host;
        this.clock = clock;
        this.rpc = rpc;
        this.files = new AuditFiles(host, clock);
        this.recent = new RecentCounts(clock);
        rpc.register(Service.CONTACT_AUDIT.number(), (_, id) -> lookUpHere(id.toStringUtf8()));
        host.loops().getFirst().repeat(FLUSH_NANOS, () -> {
            noteRemovedServers();
            noteSeqFloor();
            recent.advance();
            flushUnlessUnderWay();
        });
    }

    private void flushUnlessUnderWay() {
        if (!flushing.getAndSet(true)) {
            host.fileWork().execute(() -> {
                files.flush();
                flushing.set(false);
            });
        }
    }

    @Override
    public void record(Close close, OpenCharge charge, boolean led) {
        if (led && close.getEnding() != Ending.ENDING_NOT_SENT) {
            count(close, charge);
        }
        files.add(MergedRecords.recordOf(close, charge).setSeenLive(led));
    }

    private void count(Close close, OpenCharge charge) {
        byPurpose[charge.getPurpose()].increment();
        recent.add(Figure.GATEWAY_CONTACTS, charge.getGateway());
        if (close.getEnding() == Ending.ENDING_NO_REPLY) {
            recent.add(Figure.GATEWAY_UNANSWERED, charge.getGateway());
        }
        if (!charge.getApp().isEmpty()) {
            recent.add(Figure.APP_CONTACTS, charge.getApp());
        }
    }

    /** The past hour's contacts by gateway and app. The HTTP front adds each app's requests. */
    public RecentCounts recent() {
        return recent;
    }

    @Override
    public void skippedEntries() {
        files.noteLoss();
    }

    /** The contacts that this server has made since it started. */
    public long contacts(Purpose purpose) {
        return byPurpose[purpose.ordinal()].sum();
    }

    /**
     * Asks every server, since a sensor may have changed shards, and its shard servers, within the hour.
     *
     * @param charges as read before this call; without them a probe may be out unseen, so the list is incomplete
     */
    public CompletableFuture<Contact.History> pastHour(String id, @Nullable Charges charges) {
        long sinceMillis = clock.wallMillis() - AuditFiles.HOUR_MILLIS;
        List<CompletableFuture<Optional<ByteString>>> replies = rpc.addresses().keySet().stream()
                .map(server -> rpc.call(
                                server, Service.CONTACT_AUDIT.number(), ByteString.copyFromUtf8(id), LOOKUP_TIMEOUT)
                        .handle((reply, _) -> Optional.ofNullable(reply)))
                .toList();
        return Futures.each(replies, Function.identity()).thenApply(all -> {
            List<AuditBlock> blocks = all.stream()
                    .flatMap(Optional::stream)
                    .map(reply -> Futures.parse(AuditBlock.parser(), reply))
                    .toList();
            Contact.History history = new MergedRecords(blocks, all.size(), sinceMillis).history(charges);
            return mayHaveForgotten() ? new Contact.History(history.contacts(), false, history.armed()) : history;
        });
    }

    private CompletableFuture<ByteString> lookUpHere(String id) {
        if (lookups.incrementAndGet() > MOST_LOOKUPS) {
            lookups.decrementAndGet();
            return CompletableFuture.failedFuture(
                    new ClusterException(ClusterException.Reason.BUSY, "too many audit look-ups"));
        }
        return CompletableFuture.supplyAsync(
                        () -> {
                            noteRemovedServers();
                            return files.find(id).toByteString();
                        },
                        host.fileWork())
                .whenComplete((_, _) -> lookups.decrementAndGet());
    }

    /** A recovery or a restore loses charges along with the numbers that would show the gap. */
    private synchronized boolean mayHaveForgotten() {
        noteSeqFloor();
        Topology metadata = topology.get();
        long sinceMillis = TimeUnit.NANOSECONDS.toMillis(clock.monotonicNanos() - seqFloorSeenNanos);
        return metadata.isRecovering()
                || metadata.cluster().getRestoring()
                || (seqFloor != 0 && sinceMillis < AuditFiles.HOUR_MILLIS);
    }

    private synchronized void noteSeqFloor() {
        long current = topology.get().cluster().getSeqFloor();
        if (current != seqFloor) {
            seqFloor = current;
            seqFloorSeenNanos = clock.monotonicNanos();
        }
    }

    /** A server that leaves the cluster takes its records along, and is no longer asked for them. */
    private synchronized void noteRemovedServers() {
        Set<String> current = Set.copyOf(rpc.addresses().keySet());
        if (!current.containsAll(servers)) {
            files.noteLoss();
            recent.noteLoss();
        }
        servers = current;
    }
}
