package org.harbinger.index.audit;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.harbinger.cluster.Rpc;
import org.harbinger.index.audit.wire.UsageCount;
import org.harbinger.index.audit.wire.UsageCount.Figure;
import org.harbinger.index.audit.wire.UsageCounts;
import org.harbinger.index.calls.Service;
import org.harbinger.index.calls.SharedResult;
import org.harbinger.index.metadata.Surveys;
import org.harbinger.index.metadata.Topology;
import org.harbinger.runtime.Clock;

/** Gathers how much is used of the sensors' budgets, the gateways' capacity and the apps' quotas. Thread-safe. */
public final class UsageSurvey {
    /** A census looks at every sensor, so callers share one. */
    private static final Duration KEEP = Duration.ofSeconds(5);

    private final RecentCounts recent;
    private final SharedResult<List<UsageCount>> census;
    private final Surveys surveys;
    private final Supplier<Topology> topology;

    /** {@code census} counts the sensors of the shards that this server leads. */
    public UsageSurvey(
            RecentCounts recent,
            Supplier<CompletableFuture<List<UsageCount>>> census,
            Clock clock,
            Rpc rpc,
            Surveys surveys,
            Supplier<Topology> topology) {
        this.recent = recent;
        this.census = new SharedResult<>(clock, KEEP, census);
        this.surveys = surveys;
        this.topology = topology;
        rpc.register(Service.USAGE.number(), (_, _) -> here().thenApply(UsageSurvey::encode));
        surveys.pool(Service.USAGE, UsageCounts.parser(), replies -> encode(sum(replies, true, replies.size())));
    }

    /** This server's part. */
    public CompletableFuture<Usage> here() {
        return census.get().thenApply(sensors -> {
            List<UsageCount> counts = new ArrayList<>(sensors);
            counts.addAll(recent.counts());
            if (recent.coversWholeHour()) {
                counts.add(UsageCount.newBuilder()
                        .setFigure(Figure.SERVER_WHOLE_HOUR)
                        .setTotal(1)
                        .build());
            }
            return new Usage(counts, true, 1);
        });
    }

    public CompletableFuture<Usage> everywhere() {
        return surveys.ofAll(Service.USAGE, UsageCounts.parser()).thenApply(replies -> {
            var servers = topology.get().serverNames();
            return sum(replies.values(), replies.keySet().containsAll(servers), servers.size());
        });
    }

    private static Usage sum(Collection<UsageCounts> replies, boolean complete, int servers) {
        return new Usage(
                replies.stream()
                        .flatMap(reply -> reply.getCountsList().stream())
                        .toList(),
                complete,
                servers);
    }

    private static ByteString encode(Usage usage) {
        return UsageCounts.newBuilder().addAllCounts(usage.counts()).build().toByteString();
    }
}
