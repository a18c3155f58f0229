package org.harbinger.index.placement;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.harbinger.api.Release;
import org.harbinger.cluster.Group;
import org.harbinger.cluster.GroupStatus;
import org.harbinger.cluster.Replicas;
import org.harbinger.cluster.Rpc;
import org.harbinger.index.calls.Service;
import org.harbinger.index.feed.Feed;
import org.harbinger.index.metadata.MetadataCache;
import org.harbinger.index.metadata.MetadataWatch;
import org.harbinger.index.placement.wire.Heartbeat;
import org.harbinger.index.placement.wire.ReplicaReport;
import org.harbinger.index.shard.FieldFaults;
import org.harbinger.index.shard.ShardMachine;
import org.harbinger.index.shard.wire.ShardInfo;
import org.harbinger.runtime.Clock;
import org.harbinger.runtime.Host;
import org.harbinger.runtime.Loop;

/**
 * Describes this server's replicas: to the metadata leader every second, and to any server that asks. While one of its
 * shards is too large it reports more often, since a bulk load can double a shard in a second. It also
 * reports as soon as its heap is full.
 */
public final class Reporter {
    private static final long PERIOD_NANOS = 1_000_000_000;
    private static final long URGENT_PERIOD_NANOS = 100_000_000;
    private static final long HEAP_WATCH_NANOS = 100_000_000;
    private static final long WARM_UP_NANOS = 30_000_000_000L;
    /** Long enough that a herd does not set replicas moving. */
    static final double LOAD_MEMORY_SECONDS = 120;

    private static final double RECENT_SECONDS = 4;

    private final Clock clock;
    private final Loop loop;
    private final Rpc rpc;
    private final HeartbeatLine line;
    private final Replicas replicas;
    private final MetadataCache metadata;
    private final MetadataWatch watch;
    private final Feed feed;
    private final BooleanSupplier takesSearches;
    private final long startedNanos;
    private final long heapBytes;
    private final int cores;
    private final Starvation starvation;
    /** By group; owned by the loop. */
    private Map<Long, Rates> rates = new HashMap<>();

    /** How fast a replica serves. */
    private record Rates(Rate recentQueries, Rate queries, Rate cpuNanos, Rate bytes) {
        static Rates from(ShardMachine shard, long nowNanos) {
            return new Rates(
                    new Rate(RECENT_SECONDS, shard.load().queriesServed(), nowNanos, 0, 0),
                    new Rate(LOAD_MEMORY_SECONDS, shard.load().queriesServed(), nowNanos, 0, 0),
                    new Rate(LOAD_MEMORY_SECONDS, shard.load().cpuNanosServed(), nowNanos, 0, 0),
                    new Rate(LOAD_MEMORY_SECONDS, shard.load().bytesServed(), nowNanos, 0, 0));
        }

        Rates at(ShardMachine shard, long nowNanos) {
            return new Rates(
                    recentQueries.at(shard.load().queriesServed(), nowNanos),
                    queries.at(shard.load().queriesServed(), nowNanos),
                    cpuNanos.at(shard.load().cpuNanosServed(), nowNanos),
                    bytes.at(shard.load().bytesServed(), nowNanos));
        }
    }

    public Reporter(
            Host host,
            Rpc rpc,
            Replicas replicas,
            MetadataCache metadata,
            MetadataWatch watch,
            Feed feed,
            BooleanSupplier takesSearches) {
        this.feed = feed;
        this.takesSearches = takesSearches;
        this.clock = host.clock();
        this.heapBytes = host.heapBytes();
        this.cores = host.queryLoops().size();
        this.loop = metadata.loop();
        this.rpc = rpc;
        this.line = new HeartbeatLine(rpc);
        this.replicas = replicas;
        this.metadata = metadata;
        this.watch = watch;
        this.startedNanos = clock.monotonicNanos();
        this.starvation = new Starvation(host, rpc.self(), replicas);
    }

    /** Call it once the stored replicas are loaded: a report without them would say that they are lost. */
    public void answerSurveys() {
        rpc.register(
                Service.REPORT.number(), (_, _) -> CompletableFuture.supplyAsync(() -> report().toByteString(), loop));
    }

    /** Starts the heartbeats. */
    public void start() {
        metadata.listen(_ -> heedStarvation());
        loop.execute(this::beat);
    }

    /** Whether the cluster does without this server for its lack of CPU. Thread-safe. */
    public boolean isSparedAsStarved() {
        return starvation.isSpared();
    }

    /** A process that has just started may know only what was said of the last one. */
    private void heedStarvation() {
        if (clock.monotonicNanos() - startedNanos >= WARM_UP_NANOS) {
            starvation.heed(metadata.topology());
        }
    }

    private void beat() {
        Heartbeat heartbeat = report();
        LeadershipTransfer.ifUnfit(rpc.self(), metadata.topology(), replicas);
        String leader = watch.leader();
        if (leader != null) {
            line.send(leader, heartbeat);
        }
        if (SplitPolicy.wantsSplit(heartbeat, metadata.topology())) {
            loop.schedule(URGENT_PERIOD_NANOS, this::beat);
        } else if (starvation.isWorsening()) {
            loop.schedule(2 * URGENT_PERIOD_NANOS, this::beat);
        } else if (HeapBudget.isNearlyFull(heartbeat.getHeapShare(), heapBytes)) {
            watchHeap(heartbeat, PERIOD_NANOS);
        } else {
            loop.schedule(PERIOD_NANOS, this::beat);
        }
    }

    /** Waits out the period, unless the heap fills or empties first. */
    private void watchHeap(Heartbeat reported, long leftNanos) {
        loop.schedule(HEAP_WATCH_NANOS, () -> {
            if (leftNanos <= HEAP_WATCH_NANOS
                    || HeapBudget.differ(
                            reported,
                            HeapBudget.measure(replicas.groups(), heapBytes).build())) {
                beat();
            } else {
                watchHeap(reported, leftNanos - HEAP_WATCH_NANOS);
            }
        });
    }

    private Heartbeat report() {
        Heartbeat.Builder heartbeat = HeapBudget.measure(replicas.groups(), heapBytes)
                .setServer(rpc.self())
                .setRelease(Release.VERSION)
                .setVersion(rpc.versions().inUse())
                .setOldestVersion(rpc.versions().spoken().oldest())
                .setNewestVersion(rpc.versions().spoken().newest())
                .setDiskSlow(replicas.isDiskSlow())
                .setFeedFilesLacking(feed.lackingChunks())
                .setFeedFilesUnfound(feed.unfoundChunks())
                .setFeedFilesOwed(feed.chunksOwedByDrain())
                .setDiskFull(replicas.isDiskFull());
        Map<Long, Rates> newRates = new HashMap<>();
        long nowNanos = clock.monotonicNanos();
        starvation.measure(heartbeat);
        heartbeat
                .setSyncMs((float) (replicas.usualSyncNanos() / 1e6))
                .setWarmingUp(nowNanos - startedNanos < WARM_UP_NANOS)
                .setDeclinesSearches(!takesSearches.getAsBoolean())
                .setUptimeS((int) ((nowNanos - startedNanos) / 1_000_000_000))
                .setCores(cores);
        for (Group group : replicas.groups()) {
            ReplicaReport.Builder report = describe(group);
            if (group.machine() instanceof ShardMachine shard) {
                Rates rate = rates.getOrDefault(group.id(), Rates.from(shard, nowNanos))
                        .at(shard, nowNanos);
                newRates.put(group.id(), rate);
                ShardInfo info = shard.ownInfo();
                report.setSensors(info.getSensors())
                        .setToCell(info.getToCell())
                        .setFeedBytes(shard.feed().chunkBytes())
                        .setQueriesPerS((float) rate.queries().perSecond())
                        .setRecentQueriesPerS((float) rate.recentQueries().perSecond())
                        .setCores((float) (rate.cpuNanos().perSecond() / 1e9))
                        .setBytesPerS((float) rate.bytes().perSecond());
                if (group.isLeading()) {
                    FieldFaults faults = shard.faults();
                    report.setInStorm(shard.isInStorm());
                    report.addAllSilentGateways(faults.silentGateways());
                    faults.pushAgesMillis()
                            .forEach((gateway, millis) -> report.addPushSourcesBuilder()
                                    .setGateway(gateway)
                                    .setSilentS(millis / 1000));
                    faults.problems()
                            .forEach(shared -> report.addSensorProblemsBuilder()
                                    .setGateway(shared.gateway())
                                    .setProblem(shared.problem())
                                    .addAllSomeSensors(shared.someSensors()));
                }
            }
            heartbeat.addReplicas(report);
        }
        rates = newRates;
        return heartbeat.build();
    }

    private static ReplicaReport.Builder describe(Group group) {
        GroupStatus status = group.status();
        ReplicaReport.Builder report = ReplicaReport.newBuilder()
                .setGroup(group.id())
                .setSound(group.isSound())
                .setHeapBytes(HeapBudget.stateBytes(group))
                .setLostData(status.lostData())
                .setAwaitsWitnesses(status.awaitsWitnesses())
                .setIncomplete(status.incomplete())
                .setGeneration(status.generation())
                .setOutlook(status.outlook())
                .setWaiting(Objects.requireNonNullElse(status.waiting(), ""));
        if (group.isLeading()) {
            report.setLeading(true).addAllVoters(status.voters());
            status.lagging().stream()
                    .filter(member -> !status.slow().contains(member))
                    .forEach(report::addLagging);
        }
        return report;
    }
}
