package org.harbinger.index.shard;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.harbinger.api.Answer;
import org.harbinger.api.Query;
import org.harbinger.cluster.ClusterException;
import org.harbinger.cluster.Group;
import org.harbinger.cluster.Replicas;
import org.harbinger.cluster.Rpc;
import org.harbinger.cluster.StateMachine;
import org.harbinger.core.plan.Planner;
import org.harbinger.core.plan.wire.ShardQuality;
import org.harbinger.core.search.TileCache;
import org.harbinger.index.audit.ContactAudit;
import org.harbinger.index.audit.ContactTotals;
import org.harbinger.index.audit.QualitySurvey;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.Service;
import org.harbinger.index.metadata.Surveys;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.placement.HeapBudget;
import org.harbinger.index.probe.BatchTimer;
import org.harbinger.index.probe.GatewayPort;
import org.harbinger.index.probe.Prober;
import org.harbinger.index.probe.ReadRequests;
import org.harbinger.index.search.Coordinator;
import org.harbinger.index.search.QueryRelay;
import org.harbinger.index.search.wire.AskReads;
import org.harbinger.index.search.wire.DemandNews;
import org.harbinger.index.search.wire.ReadsReply;
import org.harbinger.index.shard.wire.Command;
import org.harbinger.index.time.ServerClock;
import org.harbinger.runtime.FairQueue;
import org.harbinger.runtime.Host;
import org.harbinger.runtime.Loop;

/** All of one server's work on shards: it makes their replicas, gives them what they share, and answers queries. */
public final class Shards {
    private static final Duration SUBMIT_TIMEOUT = Duration.ofSeconds(5);

    private final Host host;
    private final ServerClock clock;
    private final Rpc rpc;
    private final Replicas replicas;
    private final Supplier<Topology> topology;
    private final GatewayPort port;
    private final List<BatchTimer> beats;
    private final ContactAudit audit;
    private final ContactTotals contactTotals;
    private final QualitySurvey quality;
    private final QueryRelay relay;
    private final ShiftAlerts alerts;
    private final TileCache tiles;
    private final AtomicBoolean compaction = new AtomicBoolean();

    public Shards(Host host, Rpc rpc, Replicas replicas, Supplier<Topology> topology, Surveys surveys) {
        this.host = host;
        this.clock = new ServerClock(host, rpc);
        this.rpc = rpc;
        this.replicas = replicas;
        this.topology = topology;
        this.tiles = new TileCache(TileCache.limitBytesFor(host.heapBytes()));
        this.port = new GatewayPort(host.network());
        this.beats = host.loops().stream()
                .map(loop -> new BatchTimer(loop, host.clock(), 0))
                .toList();
        this.audit = new ContactAudit(host, clock, rpc, topology);
        this.contactTotals = new ContactTotals(audit, clock, rpc, surveys);
        this.quality = new QualitySurvey(this::qualityOfLed, clock, rpc, surveys);
        this.relay = new QueryRelay(host, clock, rpc, new Coordinator(host, clock, rpc, replicas, topology), topology);
        this.alerts = new ShiftAlerts(clock, rpc, replicas, topology, this::beatOf);
        rpc.register(
                Service.READ_SENSORS.number(),
                new ReadRequests(rpc, host.networkLoop(), beats.getFirst(), this::onLeader));
        rpc.register(Service.DEMAND.number(), (_, message) -> {
            DemandNews news = Futures.parse(DemandNews.parser(), message);
            Group group = replicas.local(news.getGroup());
            if (group != null && group.machine() instanceof ShardMachine machine) {
                beatOf(group).execute(() -> machine.hear(news));
            }
            return CompletableFuture.completedFuture(ByteString.EMPTY);
        });
    }

    public StateMachine newMachine(Group group) {
        return new ShardMachine(group, this);
    }

    /** See {@link QueryRelay#search}. */
    public CompletableFuture<Answer> search(Query query, String app, Loop loop) {
        return relay.search(query, app, loop);
    }

    public FairQueue queueOf(Loop loop) {
        return relay.queueOf(loop);
    }

    /** What is wrong in the field, by each shard that this server leads. */
    public List<FieldFaults> faults() {
        return replicas.groups().stream()
                .filter(Group::isLeading)
                .flatMap(group ->
                        group.machine() instanceof ShardMachine shard ? Stream.of(shard.faults()) : Stream.empty())
                .toList();
    }

    public ContactAudit audit() {
        return audit;
    }

    public ContactTotals contactTotals() {
        return contactTotals;
    }

    public QualitySurvey quality() {
        return quality;
    }

    private List<ShardQuality> qualityOfLed() {
        return replicas.groups().stream()
                .filter(Group::isLeading)
                .map(group -> group.machine() instanceof ShardMachine machine ? machine.contents() : null)
                .filter(Objects::nonNull)
                .map(contents -> contents.planner().quality())
                .toList();
    }

    ShiftAlerts alerts() {
        return alerts;
    }

    Host host() {
        return host;
    }

    Topology topology() {
        return topology.get();
    }

    public ServerClock clock() {
        return clock;
    }

    Prober newProber(Group group, ShardState state) {
        return new Prober(group, beatOf(group), state, host.newRandom().nextLong() | 1, clock, port, topology);
    }

    private BatchTimer beatOf(Group group) {
        return beats.get(host.loops().indexOf(group.loop()));
    }

    /** A shard being tidied is in memory twice, so a server tidies one at a time. After true, call {@link #endCompaction}. */
    boolean beginCompaction() {
        return compaction.compareAndSet(false, true);
    }

    void endCompaction() {
        compaction.set(false);
    }

    public TileCache tiles() {
        return tiles;
    }

    boolean isShortOfHeap() {
        return HeapBudget.isShort(HeapBudget.share(replicas.groups(), host.heapBytes()));
    }

    /** Commits a command at a group's leader, wherever that is. */
    CompletableFuture<ByteString> submit(Group group, Command command) {
        return replicas.submit(group.id(), topology().membersOf(group.id()), command.toByteString(), SUBMIT_TIMEOUT);
    }

    /** A follower tells its leader what it has been asked; a leader advises its followers. Either may be lost. */
    void shareDemand(Group group, boolean leading, Planner planner) {
        byte[] body = leading ? planner.softState() : planner.drainDemand();
        String leader = group.leader();
        if (body.length == 0 || leader == null) {
            return;
        }
        ByteString news = DemandNews.newBuilder()
                .setGroup(group.id())
                .setAdvice(leading)
                .setBody(UnsafeByteOperations.unsafeWrap(body))
                .build()
                .toByteString();
        for (String server : leading ? topology.get().membersOf(group.id()) : List.of(leader)) {
            if (!server.equals(rpc.self())) {
                beatOf(group).execute(() -> rpc.send(server, Service.DEMAND.number(), news));
            }
        }
    }

    private CompletableFuture<ReadsReply> onLeader(AskReads ask) {
        long arrivedNanos = clock.monotonicNanos();
        Group group = replicas.local(ask.getGroup());
        if (group == null) {
            return notLeader();
        }
        return Futures.done()
                .thenComposeAsync(
                        _ -> {
                            Prober prober = group.machine() instanceof ShardMachine machine ? machine.prober() : null;
                            return prober == null ? notLeader() : prober.request(ask, arrivedNanos);
                        },
                        beatOf(group));
    }

    private static CompletableFuture<ReadsReply> notLeader() {
        return CompletableFuture.failedFuture(
                new ClusterException(ClusterException.Reason.NOT_LEADER, "this server does not lead the shard"));
    }
}
