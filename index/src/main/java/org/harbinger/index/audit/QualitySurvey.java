package org.harbinger.index.audit;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.harbinger.api.Quality;
import org.harbinger.cluster.Rpc;
import org.harbinger.core.plan.QualityReport;
import org.harbinger.core.plan.wire.ServerQuality;
import org.harbinger.core.plan.wire.ShardQuality;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.Service;
import org.harbinger.runtime.Clock;
import org.jspecify.annotations.Nullable;

/** Pools, by kind, what the leaders of shards estimate of their answers' quality. Thread-safe. */
public final class QualitySurvey {
    private static final Duration TIMEOUT = Duration.ofSeconds(1);
    /** The estimates move no faster, so callers share a survey for this long. */
    private static final long KEEP_NANOS = 5_000_000_000L;

    private final Supplier<List<ShardQuality>> led;
    private final Clock clock;
    private final Rpc rpc;
    private @Nullable CompletableFuture<List<Quality>> latest;
    private long askedAtNanos;

    /** {@code led} gives the shards that this server leads. */
    public QualitySurvey(Supplier<List<ShardQuality>> led, Clock clock, Rpc rpc) {
        this.led = led;
        this.clock = clock;
        this.rpc = rpc;
        rpc.register(
                Service.QUALITY.number(),
                (_, _) -> CompletableFuture.completedFuture(ServerQuality.newBuilder()
                        .addAllShards(led.get())
                        .build()
                        .toByteString()));
    }

    /** Of the shards that this server leads, in order of kind. */
    public List<Quality> here() {
        return byKind(led.get());
    }

    /** Of the cluster, less the servers that do not answer within a second. */
    public synchronized CompletableFuture<List<Quality>> everywhere() {
        if (latest == null || clock.monotonicNanos() - askedAtNanos > KEEP_NANOS) {
            askedAtNanos = clock.monotonicNanos();
            latest = Futures.each(
                            rpc.addresses().keySet().stream().map(this::ask).toList(), Function.identity())
                    .thenApply(all -> byKind(all.stream().flatMap(List::stream).toList()));
        }
        return latest;
    }

    private CompletableFuture<List<ShardQuality>> ask(String server) {
        return rpc.call(server, Service.QUALITY.number(), ByteString.EMPTY, TIMEOUT)
                .thenApply(reply -> Futures.parse(ServerQuality.parser(), reply).getShardsList())
                .exceptionally(_ -> List.of());
    }

    private static List<Quality> byKind(List<ShardQuality> shards) {
        return shards.stream()
                .filter(shard -> shard.getSensors() > 0)
                .collect(Collectors.groupingBy(ShardQuality::getKind, TreeMap::new, Collectors.toList()))
                .entrySet()
                .stream()
                .map(kind -> QualityReport.of(kind.getKey(), kind.getValue()))
                .toList();
    }
}
