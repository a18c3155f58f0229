package org.harbinger.index.search;

import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.harbinger.api.Kind;
import org.harbinger.api.Query;
import org.harbinger.cluster.ClusterException;
import org.harbinger.cluster.Group;
import org.harbinger.cluster.ReadPoint;
import org.harbinger.cluster.Replicas;
import org.harbinger.core.search.Vouch;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.map.Topology;
import org.harbinger.index.shard.Contents;
import org.harbinger.index.shard.ShardMachine;
import org.harbinger.runtime.Cancellable;
import org.harbinger.runtime.Clock;
import org.harbinger.runtime.FairQueue;
import org.harbinger.runtime.Loop;
import org.jspecify.annotations.Nullable;

/** Serves parts from this server's replicas, each after confirming that it is current. Thread-safe. */
final class LocalParts {
    /**
     * How long a replica may go without confirming a read. An election after a silent failure takes longer, and no
     * answer waits for one: the time counts from when the replica stalled, so only the first queries spend it.
     */
    static final long PATIENCE_MILLIS = 200;

    /** If it was this process that stalled, the confirmations are in its sockets already. */
    private static final long LEAST_PATIENCE_NANOS = 10_000_000;

    private static final long RETRY_NANOS = 20_000_000;
    static final long TOTALS_LIFE_NANOS = 100_000_000;
    private static final long USUAL_ROW_BYTES = 120;
    private static final int MOST_SHARED_TOTALS = 4_096;

    private record TotalsKey(Query query, long group, long fromCell, long toCell, long mapVersion) {}

    private final Replicas replicas;
    private final Clock clock;
    private final RecentRefusals refusals;
    private final Supplier<Topology> topology;
    private final Shared<TotalsKey, Part> totals;

    LocalParts(Replicas replicas, Clock clock, RecentRefusals refusals, Supplier<Topology> topology) {
        this.refusals = refusals;
        this.topology = topology;
        this.replicas = replicas;
        this.clock = clock;
        this.totals = new Shared<>(clock, TOTALS_LIFE_NANOS, TOTALS_LIFE_NANOS, MOST_SHARED_TOTALS);
    }

    /** Whether this server has a sound replica of the group. */
    boolean has(long groupId) {
        Group group = replicas.local(groupId);
        return group != null && group.isSound();
    }

    /** Whether a read would most likely go unconfirmed. */
    boolean isStalled(long groupId) {
        return patienceLeftNanos(groupId) < PATIENCE_MILLIS * 1_000_000 / 2;
    }

    private long patienceLeftNanos(long groupId) {
        Group group = replicas.local(groupId);
        long stalledNanos = group == null ? 0 : group.stalledNanos();
        return Math.max(LEAST_PATIENCE_NANOS, PATIENCE_MILLIS * 1_000_000 - stalledNanos);
    }

    /** Completes on the job's loop, where it must be called. The work waits its turn there. */
    CompletableFuture<Part> read(PartRequest request, FairQueue.Job job) {
        Query query = request.query();
        // A request that carries no demand is a second look, and must be a fresh one.
        if (!Coordinator.isSharedCount(query) || request.demandShare() == 0) {
            return new Read(request, job).start();
        }
        return totals.get(
                new TotalsKey(query, request.group(), request.fromCell(), request.toCell(), request.mapVersion()),
                job.loop(),
                () -> new Read(request, job).start());
    }

    /** One request, from its confirmation to its part. Confined to its loop. */
    private final class Read implements FairQueue.Step {
        private final PartRequest request;
        private final FairQueue.Job job;
        private final Loop loop;
        private final CompletableFuture<Part> result = new CompletableFuture<>();
        private @Nullable CompletableFuture<ReadPoint> confirming;
        private @Nullable Cancellable timer;
        private @Nullable ReadPoint point;
        private boolean decided;

        Read(PartRequest request, FairQueue.Job job) {
            this.job = job;
            this.request = request;
            this.loop = job.loop();
        }

        CompletableFuture<Part> start() {
            long waitLeftNanos = request.waitLeftMillis() * 1_000_000L;
            timer = loop.schedule(Math.max(patienceLeftNanos(request.group()), waitLeftNanos), this::giveUp);
            confirm();
            return result;
        }

        private void confirm() {
            Group group = replicas.local(request.group());
            if (decided || group == null || job.isClosed()) {
                answer(null);
                return;
            }
            confirming = group.confirmRead();
            Futures.continueOn(loop, confirming, result, (confirmed, failure) -> {
                if (failure == null) {
                    answer(confirmed);
                } else if (!decided) {
                    loop.schedule(RETRY_NANOS, this::confirm);
                }
            });
        }

        /** On a busy loop the confirmation may be in, but queued behind this. */
        private void giveUp() {
            boolean confirmed = confirming != null && confirming.state() == Future.State.SUCCESS;
            if (!confirmed) {
                answer(null);
            }
        }

        private void answer(@Nullable ReadPoint confirmed) {
            if (decided) {
                return;
            }
            decided = true;
            if (timer != null) {
                timer.cancel();
            }
            point = confirmed;
            job.queue(this);
        }

        @Override
        public void drop() {
            result.completeExceptionally(busy());
        }

        @Override
        public void run() {
            Group group = replicas.local(request.group());
            ShardMachine machine =
                    group != null && group.isSound() && group.machine() instanceof ShardMachine shard ? shard : null;
            Contents contents = machine == null ? null : machine.contents();
            if (group == null
                    || machine == null
                    || contents == null
                    || request.mapVersion() < machine.leastMapVersion()) {
                result.complete(Part.without(Part.Standing.MISSING, request.fromCell(), request.toCell()));
                return;
            }
            machine.countQuery();
            Topology map = topology.get();
            // A server that has just joined may get a shard before the map that names its kind.
            Kind kind = Objects.requireNonNullElse(map.kind(request.query().kind()), contents.kind());
            contents.search()
                    .evidence()
                    .setMaxAgeSeconds(kind.maxAgeSecondsAt(map.settings().qualityPollSeconds()));
            Vouch vouch = point == null ? null : ShardMachine.vouch(point);
            String leader = Objects.requireNonNullElse(group.leader(), "");
            long startedNanos = clock.monotonicNanos();
            Part part = PartMaker.make(request, contents, vouch, leader, clock, refusals);
            machine.countWork(clock.monotonicNanos() - startedNanos, part.rows().size() * USUAL_ROW_BYTES);
            if (job.hold(part.rows().heapBytes())) {
                result.complete(part);
            } else {
                drop();
            }
        }
    }

    static ClusterException busy() {
        return new ClusterException(ClusterException.Reason.BUSY, "too many queries are under way");
    }

    /** A query that may wait for sensors may as well wait for its shard. */
    static long patienceMillis(PartRequest request) {
        return Math.max(PATIENCE_MILLIS, request.waitLeftMillis());
    }
}
