package org.harbinger.index.search;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.Query;
import org.harbinger.api.Refusal;
import org.harbinger.api.failover.Call;
import org.harbinger.api.failover.Link;
import org.harbinger.cluster.ClusterException;
import org.harbinger.cluster.Rpc;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.Service;
import org.harbinger.runtime.FairQueue;
import org.jspecify.annotations.Nullable;

/** A query's {@link Call} to the other servers that hold a shard. Confined to its job's loop. */
abstract class ReplicaCall<T> extends Call<T, PeerLinks.PeerLink> {
    final CompletableFuture<T> result = new CompletableFuture<>();
    final FairQueue.Job job;

    private final Rpc rpc;
    private final Service service;
    private final Duration timeout;
    private final List<PeerLinks.PeerLink> links;
    private PeerLinks.@Nullable PeerLink preferred;

    /** {@code waitMillis} and {@code deadlineMillis} are those of its {@link Terms}. */
    ReplicaCall(
            PeerLinks peers,
            List<String> members,
            FairQueue.Job job,
            Service service,
            Query query,
            long waitMillis,
            long deadlineMillis) {
        PeerLinks.View view = peers.seenFrom(job.loop());
        super(
                view.caller(),
                new Terms(
                        Repeats.ONE_ROUND, waitMillis * 1_000_000, view.latencyOf(query), deadlineMillis * 1_000_000));
        this.job = job;
        this.rpc = peers.rpc();
        this.service = service;
        this.timeout = Duration.ofMillis(2 * (waitMillis + deadlineMillis));
        this.links = new ArrayList<>(members.size());
        for (String server : members) {
            if (!server.equals(rpc.self())) {
                links.add(view.linkTo(server));
            }
        }
        // The least busy comes first, so a place in great demand is spread over all its holders. But a city-wide count
        // keeps to
        // one replica of each shard, or all five would forecast every sensor, and its gatherer would connect to every
        // server.
        if (service != Service.PART || !Coordinator.isSharedCount(query)) {
            Collections.shuffle(links, view.caller().random());
            links.sort(Comparator.comparingInt(Link::underWay));
        }
        links.sort(Comparator.comparing(peers::isStarved));
    }

    /** Makes a server that has just been heard from the first to be asked, whatever is held against it. */
    final void prefer(String server) {
        preferred = links.stream()
                .filter(link -> link.server().equals(server))
                .findAny()
                .orElse(null);
    }

    abstract ByteString message(Attempt attempt);

    /** Tells the attempt what a reply means. */
    abstract void read(ByteString reply, Attempt attempt);

    /** A server that has yet to answer need not any more. */
    void calledOff(String server) {}

    @Override
    protected final PeerLinks.@Nullable PeerLink pick(List<PeerLinks.PeerLink> excluded, long nowNanos) {
        if (job.isClosed()) {
            return null;
        }
        return preferred != null && excluded.isEmpty() ? preferred : Link.best(links, 0, excluded, nowNanos);
    }

    @Override
    protected final Runnable transmit(Attempt attempt) {
        ByteString message = message(attempt);
        CompletableFuture<ByteString> call = MessageCharges.sending(
                message, job, () -> rpc.call(attempt.link().server(), service.number(), message, timeout));
        Futures.continueOn(job.loop(), call.thenApply(this::keep), result, (reply, failure) -> {
            if (failure == null) {
                attempt.link().heard();
                if (!result.isDone()) {
                    read(reply, attempt);
                }
            } else if (!call.isCancelled()) {
                lose(ClusterException.of(failure), attempt);
            }
        });
        return () -> {
            if (call.cancel(false)) {
                calledOff(attempt.link().server());
            }
        };
    }

    /** On the network's thread, so that replies cannot pile up before a busy loop. Decoding doubles their size. */
    private ByteString keep(ByteString reply) {
        if (!job.hold(heapBytes(reply))) {
            throw LocalParts.busy();
        }
        return reply;
    }

    static long heapBytes(ByteString reply) {
        return 2L * reply.size();
    }

    private void lose(ClusterException failure, Attempt attempt) {
        switch (failure.reason()) {
            case BUSY -> {
                attempt.link().heard();
                attempt.refused(Refusal.overloaded());
            }
            case FAILED -> attempt.lacked(String.valueOf(failure.getMessage()));
            default -> attempt.broke(String.valueOf(failure.getMessage()));
        }
    }

    @Override
    protected final void succeeded(T reply) {
        result.complete(reply);
    }
}
