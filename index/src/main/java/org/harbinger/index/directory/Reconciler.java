package org.harbinger.index.directory;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.harbinger.api.Refusal;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.RetryDeadline;
import org.harbinger.index.directory.Verdict.Fate;
import org.harbinger.index.directory.Verdict.Sighting;
import org.harbinger.index.directory.wire.Row;
import org.harbinger.index.directory.wire.ShardRead;
import org.harbinger.index.metadata.MetadataCache;
import org.harbinger.index.metadata.Recoveries;
import org.harbinger.index.metadata.ShardRange;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.metadata.wire.Repairs;
import org.harbinger.index.shard.wire.AskTraces;
import org.harbinger.index.time.ServerClock;
import org.harbinger.runtime.Host;

/**
 * Makes the directory and the shards agree, during a forced recovery, once nobody else can change the {@link ClosedRows}. It takes
 * a bucket of ids at a time, gives each a {@link Verdict}, and has {@link Corrections} carry those out. It is done with a
 * bucket only when a look at it finds nothing to change.
 */
public final class Reconciler {
    /** Bounds the heap that one bucket takes, to some tens of megabytes. */
    private static final int BUCKET_IDS = 100_000;

    private static final int MOST_LOOKS = 4;

    private final Host host;
    private final ServerClock clock;
    private final DirectoryCalls directory;
    private final ShardCalls shards;
    private final MetadataCache metadata;

    Reconciler(Host host, ServerClock clock, DirectoryCalls directory, ShardCalls shards, MetadataCache metadata) {
        this.host = host;
        this.clock = clock;
        this.directory = directory;
        this.shards = shards;
        this.metadata = metadata;
    }

    /**
     * Goes through every id.
     *
     * @param held the metadata of the recovery that every shard is held by, and fitted to
     * @param sensors about how many the shards have
     * @param shardsLost whether any may have lost entries
     */
    public CompletableFuture<Reconciliation> run(Topology held, long sensors, boolean shardsLost) {
        int partitions = held.directoryGroups().size();
        int buckets = partitions * (int) (1 + sensors / partitions / BUCKET_IDS);
        Run run = new Run(held, buckets, shardsLost);
        return Futures.inTurn(IntStream.range(0, buckets).boxed().toList(), bucket -> run.settle(bucket, MOST_LOOKS))
                .thenApply(_ -> new Reconciliation(run.relearnt, run.turnedBack, run.missing));
    }

    /** The sensors that recoveries have found missing since an epoch, and that nobody has registered again. */
    public CompletableFuture<List<String>> missing(long sinceEpoch) {
        return idsOf(row -> isMissing(row, sinceEpoch));
    }

    /** Goes through every row of the directory. */
    CompletableFuture<List<String>> idsOf(Predicate<Row> test) {
        List<String> ids = new ArrayList<>();
        return Futures.inTurn(
                        metadata.topology().directoryGroups(),
                        partition -> scan(partition.getDirectoryPartition(), 0, row -> {
                            if (test.test(row)) {
                                ids.add(row.getId());
                            }
                        }))
                .thenApply(_ -> ids);
    }

    static boolean isMissing(Row row, long sinceEpoch) {
        return row.getTombstone().getMissingEpoch() >= sinceEpoch;
    }

    private CompletableFuture<Void> scan(int partition, int fromRow, Consumer<Row> reader) {
        return deadline()
                .retry(() -> directory.page(partition, fromRow, Registry.MAX_BATCH))
                .thenCompose(rows -> {
                    rows.forEach(reader);
                    return rows.size() < Registry.MAX_BATCH
                            ? Futures.done()
                            : scan(partition, fromRow + rows.size(), reader);
                });
    }

    private RetryDeadline deadline() {
        return new RetryDeadline(host, Registry.TIMEOUT_NANOS);
    }

    /** Its steps follow one another. */
    private final class Run {
        private final Topology held;
        private final int buckets;
        private final Verdict.Damage damage;
        private final long lossEpoch;
        private final List<String> turnedBack = new ArrayList<>();
        private final List<String> missing = new ArrayList<>();
        private int relearnt;

        Run(Topology held, int buckets, boolean shardsLost) {
            this.held = held;
            this.buckets = buckets;
            this.damage = new Verdict.Damage(held, shardsLost);
            Repairs repairs = held.cluster().getRepairs();
            this.lossEpoch = repairs.hasLoss()
                    ? repairs.getLoss().getSinceEpoch()
                    : repairs.getRecovery().getEpoch();
        }

        CompletableFuture<Void> settle(int bucket, int looksLeft) {
            return look(bucket).thenCompose(verdicts -> {
                List<Verdict> wrong = verdicts.stream()
                        .filter(one -> one.fate() != Fate.AGREED)
                        .toList();
                if (wrong.isEmpty()) {
                    verdicts.stream()
                            .map(Verdict::row)
                            .filter(row -> isMissing(row, lossEpoch))
                            .forEach(row -> missing.add(row.getId()));
                    return Futures.done();
                }
                if (looksLeft == 1) {
                    throw new Refusal(
                            Refusal.Code.UNAVAILABLE,
                            "the directory and the shards still differ on sensor "
                                    + wrong.getFirst().row().getId() + "; run this again");
                }
                wrong.forEach(this::count);
                return Futures.inSlices(
                                wrong,
                                Corrections.MOST_AT_ONCE,
                                slice -> new Corrections(directory, shards, held, clock, deadline()).apply(slice))
                        .thenCompose(_ -> settle(bucket, looksLeft - 1));
            });
        }

        private void count(Verdict verdict) {
            if (verdict.fate() == Fate.RELEARNT) {
                relearnt++;
            } else if (verdict.fate() == Fate.TURNED_BACK) {
                turnedBack.add(verdict.row().getId());
            }
        }

        private CompletableFuture<List<Verdict>> look(int bucket) {
            Map<String, Row> rows = new LinkedHashMap<>();
            Map<String, List<Sighting>> sightings = new HashMap<>();
            Consumer<Row> reader = row -> {
                if (Partitions.partitionOf(row.getId(), buckets) == bucket) {
                    rows.put(row.getId(), row);
                }
            };
            return scan(bucket % held.directoryGroups().size(), 0, reader)
                    .thenCompose(_ -> Futures.gather(
                            held.kinds().stream()
                                    .flatMap(kind -> held.shardsOf(kind.name()).stream())
                                    .toList(),
                            shard -> trace(shard, bucket)))
                    .thenApply(found -> {
                        for (Sighting one : found) {
                            String id = one.trace().getId();
                            rows.computeIfAbsent(
                                    id, _ -> Row.newBuilder().setId(id).build());
                            sightings
                                    .computeIfAbsent(id, _ -> new ArrayList<>(1))
                                    .add(one);
                        }
                        return rows.values().stream()
                                .map(row -> Verdict.on(row, sightings.getOrDefault(row.getId(), List.of()), damage))
                                .toList();
                    });
        }

        private CompletableFuture<List<Sighting>> trace(ShardRange shard, int bucket) {
            ShardRead.Builder read = ShardRead.newBuilder()
                    .setTraces(AskTraces.newBuilder().setBuckets(buckets).setBucket(bucket));
            return deadline().retry(() -> shards.read(shard.group(), read)).thenApply(reply -> {
                if (reply.getInfo().getVersionFloor() != Recoveries.versionFloor(held.epoch())) {
                    throw Recoveries.overtaken();
                }
                return reply.getTraces().getTracesList().stream()
                        .map(trace -> new Sighting(shard.group(), shard.kind(), trace))
                        .toList();
            });
        }
    }
}
