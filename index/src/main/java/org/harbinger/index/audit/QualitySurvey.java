package org.harbinger.index.audit;

import com.google.protobuf.ByteString;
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
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.Service;
import org.harbinger.index.map.Surveys;
import org.harbinger.index.map.wire.SurveyReplies;
import org.harbinger.runtime.Clock;
import org.jspecify.annotations.Nullable;

/** Pools, by kind, what the leaders of shards estimate of their answers' quality. Thread-safe. */
public final class QualitySurvey {
    /** The estimates move no faster, so callers share a survey for this long. */
    private static final long KEEP_NANOS = 5_000_000_000L;

    private final Supplier<List<ShardQuality>> led;
    private final Clock clock;
    private final Surveys surveys;
    private @Nullable CompletableFuture<List<Quality>> latest;
    private long askedAtNanos;

    /** {@code led} gives the shards that this server leads. */
    public QualitySurvey(Supplier<List<ShardQuality>> led, Clock clock, Rpc rpc, Surveys surveys) {
        this.led = led;
        this.clock = clock;
        this.surveys = surveys;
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
    public synchronized CompletableFuture<List<Quality>> everywhere() {
        if (latest == null || clock.monotonicNanos() - askedAtNanos > KEEP_NANOS) {
            askedAtNanos = clock.monotonicNanos();
            latest = surveys.ofAll(Service.QUALITY, ServerQuality.parser())
                    .thenApply(all -> byKind(all.values().stream()
                            .flatMap(server -> server.getShardsList().stream())
                            .toList()));
        }
        return latest;
    }

    /** The first server's reply becomes one sum for each kind, and the others' become empty. */
    public static SurveyReplies pooled(SurveyReplies replies) {
        SortedMap<String, ByteString> byServer = new TreeMap<>(replies.getByServerMap());
        if (byServer.isEmpty()) {
            return replies;
        }
        List<ShardQuality> shards = byServer.values().stream()
                .flatMap(reply -> Futures.parse(ServerQuality.parser(), reply).getShardsList().stream())
                .toList();
        ServerQuality.Builder sums = ServerQuality.newBuilder();
        grouped(shards).values().forEach(kind -> sums.addShards(QualityPool.of(kind)));
        byServer.replaceAll((_, _) -> ByteString.EMPTY);
        byServer.put(byServer.firstKey(), sums.build().toByteString());
        return SurveyReplies.newBuilder().putAllByServer(byServer).build();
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
