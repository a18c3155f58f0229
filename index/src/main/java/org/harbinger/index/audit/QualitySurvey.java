package org.harbinger.index.audit;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.harbinger.api.Quality;
import org.harbinger.cluster.Rpc;
import org.harbinger.core.plan.QualityPool;
import org.harbinger.core.plan.QualityReport;
import org.harbinger.core.plan.wire.ServerQuality;
import org.harbinger.core.plan.wire.ShardQuality;
import org.harbinger.index.calls.Service;
import org.harbinger.index.calls.SharedResult;
import org.harbinger.index.metadata.Surveys;
import org.harbinger.runtime.Clock;

/** Pools, by kind, what the leaders of shards estimate of their answers' quality. Thread-safe. */
public final class QualitySurvey {
    /** The estimates move no faster, so callers share a survey for this long. */
    private static final Duration KEEP = Duration.ofSeconds(5);

    private final Supplier<List<ShardQuality>> led;
    private final SharedResult<List<Quality>> everywhere;

    /** {@code led} gives the shards that this server leads. */
    public QualitySurvey(Supplier<List<ShardQuality>> led, Clock clock, Rpc rpc, Surveys surveys) {
        this.led = led;
        this.everywhere = new SharedResult<>(
                clock,
                KEEP,
                () -> surveys.ofAll(Service.QUALITY, ServerQuality.parser())
                        .thenApply(all -> byKind(shardsOf(all.values()))));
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

    /** Of the cluster, less the servers that do not answer in time. */
    public CompletableFuture<List<Quality>> everywhere() {
        return everywhere.get();
    }

    /** One sum for each kind. */
    public static ByteString pooled(Collection<ServerQuality> replies) {
        ServerQuality.Builder sums = ServerQuality.newBuilder();
        grouped(shardsOf(replies)).values().forEach(kind -> sums.addShards(QualityPool.of(kind)));
        return sums.build().toByteString();
    }

    private static List<ShardQuality> shardsOf(Collection<ServerQuality> replies) {
        return replies.stream()
                .flatMap(server -> server.getShardsList().stream())
                .toList();
    }

    private static List<Quality> byKind(List<ShardQuality> shards) {
        return grouped(shards).entrySet().stream()
                .map(kind -> QualityReport.of(kind.getKey(), kind.getValue()))
                .toList();
    }

    private static SortedMap<String, List<ShardQuality>> grouped(List<ShardQuality> shards) {
        return shards.stream()
                .filter(shard -> shard.getSensors() > 0)
                .collect(Collectors.groupingBy(ShardQuality::getKind, TreeMap::new, Collectors.toList()));
    }
}
