package org.harbinger.index.shard;

import com.google.protobuf.ByteString;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.harbinger.api.ClusterVersion;
import org.harbinger.api.Coverage;
import org.harbinger.api.Refusal;
import org.harbinger.cluster.Rpc;
import org.harbinger.core.search.EvidenceAge;
import org.harbinger.core.search.SilenceOdds;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.Service;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.shard.wire.SourceNews;
import org.harbinger.runtime.Clock;
import org.harbinger.runtime.Loop;
import org.jspecify.annotations.Nullable;

/**
 * The latest {@link Coverage} of each gateway that pushes, as one server knows it. Thread-safe.
 *
 * <p>A source states it to any server, which tells all the others once. It is in no log. Each statement is whole by itself, and what it
 * vouches for has been acknowledged, so it holds for any replica that is current, whoever leads. A server that has missed one, or has just
 * started, only takes the source to be down until the next.
 */
public final class Sources {
    private static final long GATHER_NANOS = 250_000_000;

    private final Clock clock;
    private final Loop loop;
    private final Rpc rpc;
    private final Supplier<Topology> topology;
    /** Only callers that may push add to it, and those that are no longer current are dropped. */
    private final Map<String, Coverage> stated = new ConcurrentHashMap<>();

    private final Map<String, Coverage> untold = new TreeMap<>();

    Sources(Clock clock, Loop loop, Rpc rpc, Supplier<Topology> topology) {
        this.clock = clock;
        this.loop = loop;
        this.rpc = rpc;
        this.topology = topology;
        rpc.register(Service.SOURCE_NEWS.number(), (_, message) -> {
            Futures.parse(SourceNews.parser(), message)
                    .getSourcesList()
                    .forEach(news -> take(news.getGateway(), new Coverage(news.getSinceMs(), news.getThroughMs())));
            dropOld();
            return CompletableFuture.completedFuture(ByteString.EMPTY);
        });
    }

    /** Takes a source's own statement, or throws a {@link Refusal}. Returns whether it reaches up to the present. */
    public boolean state(String gateway, Coverage coverage) {
        rpc.versions().require(ClusterVersion.RELEASE_0_5);
        long nowMillis = clock.wallMillis();
        Refusal.require(
                coverage.throughMillis() <= nowMillis + EvidenceAge.SKEW_MILLIS,
                "through",
                "is over 5 s in the future; check the source's clock");
        Coverage latest = take(gateway, coverage);
        synchronized (untold) {
            if (untold.isEmpty()) {
                loop.execute(() -> loop.schedule(GATHER_NANOS, this::tell));
            }
            untold.put(gateway, latest);
        }
        return SilenceOdds.isCurrent(coverage, nowMillis);
    }

    /** Statements may overtake each other, and an earlier one must not undo a break. */
    private Coverage take(String gateway, Coverage coverage) {
        return stated.merge(
                gateway,
                coverage,
                (known, next) -> SilenceOdds.isCurrent(known, clock.wallMillis())
                        ? new Coverage(
                                Math.max(known.sinceMillis(), next.sinceMillis()),
                                Math.max(known.throughMillis(), next.throughMillis()))
                        : next);
    }

    private void tell() {
        SourceNews.Builder news = SourceNews.newBuilder();
        synchronized (untold) {
            untold.forEach((gateway, coverage) -> news.addSourcesBuilder()
                    .setGateway(gateway)
                    .setSinceMs(coverage.sinceMillis())
                    .setThroughMs(coverage.throughMillis()));
            untold.clear();
        }
        ByteString message = news.build().toByteString();
        topology.get().serverNames().stream()
                .filter(server -> !server.equals(rpc.self()))
                .forEach(server -> rpc.send(server, Service.SOURCE_NEWS.number(), message));
        dropOld();
    }

    private void dropOld() {
        long nowMillis = clock.wallMillis();
        stated.values().removeIf(coverage -> !SilenceOdds.isCurrent(coverage, nowMillis));
    }

    @Nullable
    Coverage of(String gateway) {
        return stated.get(gateway);
    }
}
