package org.harbinger.index.directory;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.harbinger.api.Refusal;
import org.harbinger.api.Sensor;
import org.harbinger.index.calls.RetryDeadline;
import org.harbinger.index.directory.Resolver.Found;
import org.harbinger.index.directory.wire.Share;
import org.harbinger.index.directory.wire.ShareCommand.Step;
import org.harbinger.index.directory.wire.ShareVerdict;
import org.harbinger.index.shard.wire.Registration;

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

    /**
     * What became of some writes' claims, by id.
     *
     * @param refusals of those whose device has no room
     * @param resting those that have their share, but must not be read for an hour
     */
    record Grants(Map<String, Refusal> refusals, Set<String> resting) {}

    private final DirectoryCalls directory;
    private final ShareRecount recount;

    ShareClaims(DirectoryCalls directory, ShareRecount recount) {
        this.directory = directory;
        this.recount = recount;
    }

    /** Writes that name no device cost no call. */
    CompletableFuture<Grants> claim(Stream<Write> writes, boolean dryRun, RetryDeadline deadline) {
        List<Share> claims = writes.flatMap(Write::claims).toList();
        if (claims.isEmpty()) {
            return CompletableFuture.completedFuture(new Grants(Map.of(), Set.of()));
        }
        return directory
                .commitShares(dryRun ? Step.STEP_CHECK : Step.STEP_CLAIM, claims, deadline)
                .thenApply(verdicts -> {
                    if (verdicts.stream().anyMatch(ShareVerdict::getNeedsRecount)) {
                        recount.start();
                        throw RetryDeadline.notYet(
                                "the shares of devices are being counted again after a forced recovery");
                    }
                    Map<String, Refusal> refusals = new HashMap<>();
                    Set<String> resting = new HashSet<>();
                    for (int i = 0; i < claims.size(); i++) {
                        if (verdicts.get(i).getInTheWayCount() > 0) {
                            refusals.put(
                                    claims.get(i).getSensor(),
                                    noRoom(claims.get(i), verdicts.get(i).getInTheWayList()));
                        } else if (verdicts.get(i).getRestsAnHour()) {
                            resting.add(claims.get(i).getSensor());
                        }
                    }
                    return new Grants(refusals, resting);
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
                        .formatted(asked.getDevice(), ShareTable.roomBeside(others), holders));
    }

    static Share share(String device, String sensor, int readsPerHour, long version) {
        return Share.newBuilder()
                .setDevice(device)
                .setSensor(sensor)
                .setReadsPerHour(readsPerHour)
                .setVersion(version)
                .build();
    }
}
