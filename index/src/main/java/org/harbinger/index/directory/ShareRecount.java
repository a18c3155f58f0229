package org.harbinger.index.directory;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.harbinger.api.Sensor;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.RetryDeadline;
import org.harbinger.index.directory.Resolver.Found;
import org.harbinger.index.directory.wire.Row;
import org.harbinger.index.directory.wire.Share;
import org.harbinger.index.directory.wire.ShareCommand;
import org.harbinger.index.directory.wire.ShareCommand.Step;
import org.harbinger.index.directory.wire.ShareVerdict;
import org.harbinger.index.metadata.Entries;
import org.harbinger.index.metadata.MetadataCache;
import org.harbinger.index.metadata.Recoveries;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.metadata.wire.ClusterEntry;
import org.harbinger.index.metadata.wire.WriteStamp;
import org.harbinger.runtime.Host;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the {@link ShareTable}s agree with the sensors again after a forced recovery. A forced partition may lack claims, and a
 * forced shard may have a sensor's earlier, higher budget. So every registered sensor claims its share anew, and one that finds
 * no room has its budget cut to what is left. No partition grants another claim until that is done. Thread-safe.
 *
 * <p>It runs after the recovery. The sensors of forced shards that have a device are not read for an hour, nor until it is done.
 */
final class ShareRecount {
    private static final Logger LOG = LoggerFactory.getLogger(ShareRecount.class);

    private final Host host;
    private final MetadataCache metadata;
    private final DirectoryCalls directory;
    private final Resolver resolver;
    private CompletableFuture<?> running = Futures.done();

    ShareRecount(Host host, MetadataCache metadata, DirectoryCalls directory, Resolver resolver) {
        this.host = host;
        this.metadata = metadata;
        this.directory = directory;
        this.resolver = resolver;
    }

    /** Empties the tables of the partitions that the recovery in {@code held} has forced. Call it before that ends. */
    CompletableFuture<?> forgetForced(Topology held) {
        List<Share> standIns = held.directoryGroups().stream()
                .filter(group -> Recoveries.isForced(group.getId(), held))
                .map(group -> ShareTable.standIn(
                        group.getDirectoryPartition(), held.directoryGroups().size()))
                .toList();
        return directory.commitShares(Step.STEP_FORGET, standIns, newDeadline()).thenCompose(_ -> holdReads(held));
    }

    /** An earlier recovery's lower floor stands if its recount has not ended. */
    private CompletableFuture<Topology> holdReads(Topology held) {
        boolean forcedAShard =
                held.groups().stream().anyMatch(group -> group.hasShard() && Recoveries.isForced(group.getId(), held));
        return forcedAShard && uncountedSeqFloor(held) == 0
                ? setUncountedSeqFloor(held.epoch(), held.cluster().getSeqFloor())
                : CompletableFuture.completedFuture(held);
    }

    private CompletableFuture<Topology> setUncountedSeqFloor(long epoch, long seqFloor) {
        return metadata.edit(newDeadline(), seen -> {
            ClusterEntry.Builder cluster = Recoveries.heldBy(epoch, seen);
            cluster.getRepairsBuilder().setUncountedSeqFloor(seqFloor);
            return uncountedSeqFloor(seen) == seqFloor ? List.of() : List.of(Entries.of(cluster));
        });
    }

    private static long uncountedSeqFloor(Topology topology) {
        return topology.cluster().getRepairs().getUncountedSeqFloor();
    }

    /** Gives every partition a stand-in, since another cluster may have let other sensors use any share in the past hour. */
    CompletableFuture<?> doubtPastHour(RetryDeadline deadline) {
        int partitions = metadata.topology().directoryGroups().size();
        List<Share> standIns = IntStream.range(0, partitions)
                .mapToObj(partition -> ShareTable.standIn(partition, partitions))
                .toList();
        return directory.commitShares(Step.STEP_RECOUNT, standIns, deadline);
    }

    /**
     * Starts a recount, unless one is running here. Call it for as long as a table is not counted, since a recount that fails is
     * not repeated otherwise. It waits for the recovery to end, because a partition that was lost has no rows until then.
     */
    synchronized void start() {
        Topology topology = metadata.topology();
        if (running.isDone() && !topology.isRecovering()) {
            running = Futures.inTurn(topology.directoryGroups(), group -> recount(group.getDirectoryPartition(), 0))
                    .thenCompose(_ -> uncountedSeqFloor(topology) == 0
                            ? CompletableFuture.completedFuture(topology)
                            : setUncountedSeqFloor(topology.epoch(), 0))
                    .thenCompose(_ -> directory.commitEverywhere(
                            ShareCommand.newBuilder()
                                    .setStep(Step.STEP_RECOUNTED)
                                    .setEpoch(topology.epoch())
                                    .build(),
                            newDeadline()));
        }
    }

    private CompletableFuture<Void> recount(int partition, int fromRow) {
        RetryDeadline deadline = newDeadline();
        return deadline.retry(() -> directory.page(partition, fromRow, Registry.MAX_BATCH))
                .thenCompose(rows -> deadline.retry(
                                () -> claim(rows.stream().map(Row::getId).toList(), deadline))
                        .thenCompose(_ -> rows.size() < Registry.MAX_BATCH
                                ? Futures.done()
                                : recount(partition, fromRow + rows.size())));
    }

    /** If it has to cut any budget, it fails in a way that is repeated, and the repeat claims what those sensors then have. */
    private CompletableFuture<Void> claim(List<String> ids, RetryDeadline deadline) {
        return resolver.resolve(ids, false, deadline).thenCompose(all -> {
            List<Found> sharing = all.stream()
                    .filter(one ->
                            one.sensor() != null && !sensorOf(one).device().isEmpty())
                    .toList();
            List<Share> shares = sharing.stream()
                    .map(ShareRecount::sensorOf)
                    .map(sensor -> ShareTable.share(sensor.device(), sensor.id(), sensor.readsPerHour(), 0))
                    .toList();
            return directory
                    .commitShares(Step.STEP_RECOUNT, shares, deadline)
                    .thenCompose(verdicts -> cutRefused(sharing, verdicts, deadline));
        });
    }

    private CompletableFuture<Void> cutRefused(
            List<Found> claimants, List<ShareVerdict> verdicts, RetryDeadline deadline) {
        List<Row> cuts = new ArrayList<>();
        for (int i = 0; i < claimants.size(); i++) {
            if (verdicts.get(i).getInTheWayCount() > 0) {
                cuts.add(cut(
                        claimants.get(i), ShareTable.roomBeside(verdicts.get(i).getInTheWayList())));
            }
        }
        return cuts.isEmpty()
                ? Futures.done()
                : directory
                        .intend(cuts, WriteStamp.getDefaultInstance(), metadata.topology(), deadline)
                        .thenRun(() -> {
                            throw RetryDeadline.notYet("the budgets of some sensors are being cut to their shares");
                        });
    }

    private static Row cut(Found found, int readsPerHour) {
        Sensor sensor = sensorOf(found);
        LOG.warn(
                "Cutting the reads_per_hour of sensor {} from {} to {}, since a recovery has left its device {} with over 30",
                sensor.id(),
                sensor.readsPerHour(),
                readsPerHour,
                sensor.device());
        return found.row().toBuilder()
                .setKeepsLastWrite(true)
                .setIntent(Registrations.intentFor(sensor.withDevice(sensor.device(), readsPerHour)))
                .build();
    }

    private static Sensor sensorOf(Found found) {
        return Objects.requireNonNull(found.sensor()).sensor();
    }

    private RetryDeadline newDeadline() {
        return new RetryDeadline(host, Registry.TIMEOUT_NANOS);
    }
}
