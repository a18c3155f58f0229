package org.harbinger.index.shard;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.harbinger.cluster.Group;
import org.harbinger.cluster.Replicas;
import org.harbinger.cluster.Rpc;
import org.harbinger.cluster.Versions;
import org.harbinger.index.feed.Feed;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.shard.wire.Close;
import org.harbinger.index.shard.wire.Command;
import org.harbinger.index.shard.wire.OpenCharge;
import org.harbinger.index.time.ServerClock;
import org.harbinger.runtime.Host;

/** What the replicas of shards on one server share. */
public final class ShardContext {
    private static final Duration SUBMIT_TIMEOUT = Duration.ofSeconds(5);

    /** Takes each contact as a replica applies its outcome. */
    public interface ContactLog {
        /** {@code led} is true on the leader alone, so that a total can count each contact once. */
        void record(Close close, OpenCharge charge, boolean led);

        /** A replica has caught up by a snapshot, so it has missed the contacts before that. */
        void skippedEntries();
    }

    private final Host host;
    private final ServerClock clock;
    private final Versions versions;
    private final Replicas replicas;
    private final Supplier<Topology> topology;
    private final ShardLeader.Factory leaders;
    private final ContactLog contacts;
    private final BooleanSupplier shortOfHeap;
    private final IntSupplier cacheBytesASlot;
    private final ShiftAlerts alerts;
    private final DemandGossip demand;
    private final Sources sources;
    private final Feed feed;
    private final AtomicBoolean compacting = new AtomicBoolean();

    public ShardContext(
            Host host,
            ServerClock clock,
            Rpc rpc,
            Replicas replicas,
            Supplier<Topology> topology,
            Supplier<CompletableFuture<Topology>> refresh,
            ShardLeader.Factory leaders,
            ContactLog contacts,
            BooleanSupplier shortOfHeap,
            IntSupplier cacheBytesASlot) {
        this.host = host;
        this.clock = clock;
        this.versions = rpc.versions();
        this.replicas = replicas;
        this.topology = topology;
        this.leaders = leaders;
        this.contacts = contacts;
        this.shortOfHeap = shortOfHeap;
        this.cacheBytesASlot = cacheBytesASlot;
        this.alerts = new ShiftAlerts(clock, rpc, replicas, topology, leaders::batched);
        this.sources = new Sources(clock, host.loops().getFirst(), rpc, topology);
        this.feed = new Feed(host, clock, rpc, replicas, topology, refresh);
        this.demand = new DemandGossip(clock, rpc, replicas, topology, leaders);
    }

    Host host() {
        return host;
    }

    ServerClock clock() {
        return clock;
    }

    Versions versions() {
        return versions;
    }

    Topology topology() {
        return topology.get();
    }

    ShardLeader.Factory leaders() {
        return leaders;
    }

    ContactLog contacts() {
        return contacts;
    }

    ShiftAlerts alerts() {
        return alerts;
    }

    public Sources sources() {
        return sources;
    }

    public Feed feed() {
        return feed;
    }

    DemandGossip demand() {
        return demand;
    }

    /** What a sensor's cached forecasts may take now. */
    int cacheBytesASlot() {
        return cacheBytesASlot.getAsInt();
    }

    boolean isShortOfHeap() {
        return shortOfHeap.getAsBoolean();
    }

    /**
     * A shard is in memory twice while it is compacted, so a server compacts one at a time. After true, call {@link
     * #endCompaction}.
     */
    boolean beginCompaction() {
        return compacting.compareAndSet(false, true);
    }

    void endCompaction() {
        compacting.set(false);
    }

    /** Commits a command at a group's leader, wherever that is. */
    public CompletableFuture<ByteString> submit(Group group, Command command) {
        return replicas.submit(group.id(), topology().membersOf(group.id()), command.toByteString(), SUBMIT_TIMEOUT);
    }
}
