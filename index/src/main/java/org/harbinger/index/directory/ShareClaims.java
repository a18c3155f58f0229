package org.harbinger.index.directory;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.harbinger.api.Refusal;
import org.harbinger.api.Sensor;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.RetryDeadline;
import org.harbinger.index.directory.Resolver.Found;
import org.harbinger.index.directory.wire.Row;
import org.harbinger.index.directory.wire.Share;
import org.harbinger.index.directory.wire.ShareCommand;
import org.harbinger.index.directory.wire.ShareCommand.Step;
import org.harbinger.index.directory.wire.ShareVerdict;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.shard.wire.Registration;
import org.harbinger.runtime.Host;

/** Claims a sensor's share of its device in the {@link ShareTable}, before the write that needs it is recorded. Thread-safe. */
final class ShareClaims {
    /** What a refusal blames. */
    static final String PARAMETER = "device";

    /**
     * A write that is about to give a sensor a new version.
     *
     * @param next empty for a removal
     */
    record Write(Found before, Registration next, long version) {
        /** The old device gets a claim for nothing, which only tells its sweeper to look. */
        Stream<Share> claims() {
            String id = before.row().getId();
            Sensor old = before.sensor() == null ? null : before.sensor().sensor();
            String oldDevice = old == null ? "" : old.device();
            boolean locationEpochs = oldDevice.equals(next.getDevice());
            if (locationEpochs
                    && (old == null || oldDevice.isEmpty() || old.readsPerHour() == next.getReadsPerHour())) {
                return Stream.empty();
            }
            return Stream.of(
                            share(next.getDevice(), id, next.getReadsPerHour(), version),
                            share(locationEpochs ? "" : oldDevice, id, 0, version))
                    .filter(share -> !share.getDevice().isEmpty());
        }
    }

    private final Host host;
    private final DirectoryCalls directory;
    private final Resolver resolver;
    private CompletableFuture<?> recounting = Futures.done();

    ShareClaims(Host host, DirectoryCalls directory, Resolver resolver) {
        this.host = host;
        this.directory = directory;
        this.resolver = resolver;
    }

    /** Gives the refusal, by id, of each write whose device has no room. Writes that name no device cost no call. */
    CompletableFuture<Map<String, Refusal>> claim(
            Stream<Write> writes, boolean dryRun, Topology topology, RetryDeadline deadline) {
        List<Share> claims = writes.flatMap(Write::claims).toList();
        if (claims.isEmpty()) {
            return CompletableFuture.completedFuture(Map.of());
        }
        return directory
                .commitShares(dryRun ? Step.STEP_CHECK : Step.STEP_CLAIM, claims, deadline)
                .thenApply(verdicts -> {
                    if (verdicts.stream().anyMatch(ShareVerdict::getNeedsRecount)) {
                        startRecount(topology);
                        throw RetryDeadline.notYet(
                                "the shares of devices are being counted again after a forced recovery");
                    }
                    Map<String, Refusal> refusals = new HashMap<>();
                    for (int i = 0; i < claims.size(); i++) {
                        if (verdicts.get(i).getInTheWayCount() > 0) {
                            refusals.put(
                                    claims.get(i).getSensor(),
                                    noRoom(claims.get(i), verdicts.get(i).getInTheWayList()));
                        }
                    }
                    return refusals;
                });
    }

    private static Refusal noRoom(Share asked, List<Share> others) {
        String holders = others.stream()
                .map(share -> share.getSensor() + " holds " + share.getReadsPerHour())
                .collect(Collectors.joining(", "));
        return new Refusal(
                Refusal.Code.CONFLICT,
                PARAMETER,
                "device %s has only %d of its 30 reads_per_hour left, since %s; a share that is given up stays held for an hour"
                        .formatted(
                                asked.getDevice(),
                                Math.max(0, Sensor.MAX_READS_PER_HOUR - ShareTable.total(others)),
                                holders));
    }

    /**
     * Claims the share of every registered sensor. No partition grants another claim until that is done, so none is missed. It outlasts
     * the write that starts it, and the next write starts it again if it fails. It waits for the recovery to end, since
     * a partition that was lost has no rows until then.
     */
    private synchronized void startRecount(Topology topology) {
        if (recounting.isDone() && !topology.isRecovering()) {
            recounting = Futures.inTurn(topology.directoryGroups(), group -> recount(group.getDirectoryPartition(), 0))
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
                .thenCompose(
                        rows -> resolver.resolve(rows.stream().map(Row::getId).toList(), false, deadline))
                .thenCompose(found -> directory
                        .commitShares(Step.STEP_RECOUNT, sharesOf(found), deadline)
                        .thenCompose(_ -> found.size() < Registry.MAX_BATCH
                                ? Futures.done()
                                : recount(partition, fromRow + found.size())));
    }

    private static List<Share> sharesOf(List<Found> found) {
        return found.stream()
                .flatMap(one -> Stream.ofNullable(one.sensor()))
                .map(Registry.Registered::sensor)
                .filter(sensor -> !sensor.device().isEmpty())
                .map(sensor -> share(sensor.device(), sensor.id(), sensor.readsPerHour(), 0))
                .toList();
    }

    private static Share share(String device, String sensor, int readsPerHour, long version) {
        return Share.newBuilder()
                .setDevice(device)
                .setSensor(sensor)
                .setReadsPerHour(readsPerHour)
                .setVersion(version)
                .build();
    }

    private RetryDeadline newDeadline() {
        return new RetryDeadline(host, Registry.TIMEOUT_NANOS);
    }
}
