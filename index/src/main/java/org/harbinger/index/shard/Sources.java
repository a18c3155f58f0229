package org.harbinger.index.shard;

import com.google.protobuf.ByteString;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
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
 * The latest {@link Coverage} of each program that pushes, as one server knows it. Thread-safe.
 *
 * <p>A source states it to any server, which tells all the others once. It is in no log. Each statement is whole by itself, and what it
 * vouches for has been acknowledged, so it holds for any replica that is current, whoever leads. A server that has missed one, or has just
 * started, only takes the source to be down until the next.
 */
public final class Sources {
    private static final long GATHER_NANOS = 250_000_000;

    /** For one gateway. A program that restarts counts twice for a while. */
    private static final int MOST_SOURCES = 64;

    private record Source(String gateway, int number) {}

    private final Clock clock;
    private final Loop loop;
    private final Rpc rpc;
    private final Supplier<Topology> topology;
    /** Those that are no longer current are dropped. */
    private final Map<Source, Coverage> stated = new ConcurrentHashMap<>();

    private final Map<Source, Coverage> untold = new LinkedHashMap<>();

    Sources(Clock clock, Loop loop, Rpc rpc, Supplier<Topology> topology) {
        this.clock = clock;
        this.loop = loop;
        this.rpc = rpc;
        this.topology = topology;
        rpc.register(Service.SOURCE_NEWS.number(), (_, message) -> {
            Futures.parse(SourceNews.parser(), message)
                    .getSourcesList()
                    .forEach(news -> take(
                            new Source(news.getGateway(), news.getSource()),
                            new Coverage(news.getSinceMs(), news.getThroughMs(), news.getLoss(), news.getLagMs())));
            dropOld();
            return CompletableFuture.completedFuture(ByteString.EMPTY);
        });
    }

    /** What a sensor's row keeps of a source's name. It is 0 for none. */
    public static int numberOf(String name) {
        CRC32C hash = new CRC32C();
        hash.update(name.getBytes(StandardCharsets.UTF_8));
        return name.isEmpty() ? 0 : (int) hash.getValue() | 1;
    }

    /** Takes a source's own statement, or throws a {@link Refusal}. Returns whether it reaches up to the present. */
    public boolean state(String gateway, String name, Coverage coverage) {
        rpc.versions().require(ClusterVersion.RELEASE_0_5);
        Refusal.require(
                !name.isEmpty(),
                "Harbinger-Source",
                "is required: name your program in this header, here and with each of its pushes");
        Source source = new Source(gateway, numberOf(name));
        if (!stated.containsKey(source)) {
            dropOld();
            Refusal.require(
                    stated.keySet().stream()
                                    .filter(other -> other.gateway.equals(gateway))
                                    .count()
                            < MOST_SOURCES,
                    "Harbinger-Source",
                    "is new, and the gateway has " + MOST_SOURCES + " sources already; keep one name for each program");
        }
        long nowMillis = clock.wallMillis();
        Refusal.require(
                coverage.throughMillis() <= nowMillis + EvidenceAge.SKEW_MILLIS,
                "through",
                "is over 5 s in the future; check the source's clock");
        Coverage latest = take(source, coverage);
        synchronized (untold) {
            if (untold.isEmpty()) {
                loop.execute(() -> loop.schedule(GATHER_NANOS, this::tell));
            }
            untold.put(source, latest);
        }
        return SilenceOdds.isCurrent(coverage, nowMillis);
    }

    /** Statements may overtake each other, and an earlier one must not undo a break. */
    private Coverage take(Source source, Coverage coverage) {
        return stated.merge(
                source,
                coverage,
                (known, next) -> SilenceOdds.isCurrent(known, clock.wallMillis())
                        ? new Coverage(
                                Math.max(known.sinceMillis(), next.sinceMillis()),
                                Math.max(known.throughMillis(), next.throughMillis()),
                                next.loss(),
                                next.lagMillis())
                        : next);
    }

    private void tell() {
        SourceNews.Builder news = SourceNews.newBuilder();
        synchronized (untold) {
            untold.forEach((source, coverage) -> news.addSourcesBuilder()
                    .setGateway(source.gateway)
                    .setSource(source.number)
                    .setLoss(coverage.loss())
                    .setLagMs(coverage.lagMillis())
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
    Coverage of(String gateway, int source) {
        return stated.get(new Source(gateway, source));
    }
}
