package org.harbinger.index.directory;

import java.util.ArrayList;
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
import org.harbinger.index.shard.ReadCaps;
import org.harbinger.index.shard.old.ArmLiabilities;
import org.harbinger.index.shard.old.SharedBudget;
import org.harbinger.index.shard.wire.Carried;
import org.harbinger.index.shard.wire.Registration;
import org.jspecify.annotations.Nullable;

/** Claims a sensor's share of its device in the {@link ShareTable}, before the write that needs it is recorded. Thread-safe. */
final class ShareClaims {
    /** What a refusal blames. */
    static final String PARAMETER = "device";

    /** One shows the servers that the arm is unwanted, and the next is rejected. */
    private static final int REPORTS_OF_A_LIVE_ARM = 2;

    /**
     * A write that is about to give a sensor a new version.
     *
     * @param next empty for a removal
     */
    record Write(Found before, Registration next, long version) {
        Stream<Share> claims() {
            Sensor old = old();
            boolean same = oldDevice().equals(next.getDevice())
                    && (old == null || old.readsPerHour() == next.getReadsPerHour());
            return same || next.getDevice().isEmpty() ? Stream.empty() : Stream.of(claim(bringsItsHour()));
        }

        /** The old device gets a claim for nothing, which only tells its sweeper to look. */
        Stream<Share> farewell() {
            return oldDevice().isEmpty() || oldDevice().equals(next.getDevice())
                    ? Stream.empty()
                    : Stream.of(ShareTable.share(oldDevice(), id(), 0, version));
        }

        private Share claim(boolean joined) {
            // A restore takes the budget from a sensor that finds no room, and must then go on.
            boolean crowdedOut = next.hasCarried() && next.getReadsPerHour() == 0;
            int needed = crowdedOut ? 0 : needed(next.getReadsPerHour(), carried());
            Share share = joined && needed == 0
                    ? ShareTable.share(next.getDevice(), ShareTable.JOINED, 0, 0)
                    : ShareTable.share(next.getDevice(), id(), needed, version);
            return share.toBuilder().setJoined(joined).build();
        }

        /** Whether it comes to a device, and may have been contacted before it gets there. */
        boolean bringsItsHour() {
            Sensor old = old();
            return joins()
                    && ((old != null && old.readsPerHour() > 0)
                            || Registrations.charges(before.carried()).lastSeq() > 0);
        }

        /** One that still reports may be armed before this write reaches it. A restore must go on, and its share covers the arm. */
        boolean bringsAnArm() {
            Sensor old = old();
            return joins()
                    && !next.hasCarried()
                    && ((old != null && old.reports())
                            || ArmLiabilities.showsAnArm(before.carried())
                            || ReadCaps.isForRecordedArm(before.carried().getReadCap()));
        }

        String id() {
            return before.row().getId();
        }

        private boolean joins() {
            return !next.getDevice().isEmpty() && !next.getDevice().equals(oldDevice());
        }

        private Carried carried() {
            return next.hasCarried() ? next.getCarried() : before.carried();
        }

        private @Nullable Sensor old() {
            return before.sensor() == null ? null : before.sensor().sensor();
        }

        private String oldDevice() {
            Sensor old = old();
            return old == null ? "" : old.device();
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

    /**
     * Writes that name no device cost no call. An old device hears only of a write that was granted, since its sweeper would use up
     * the version of one that is never made.
     */
    CompletableFuture<Grants> claim(Stream<Write> writes, @Nullable DryShares dryRun, RetryDeadline deadline) {
        List<Write> all = writes.toList();
        return claimNewShares(all, dryRun, deadline).thenCompose(grants -> {
            List<Share> farewells = all.stream()
                    .filter(write -> dryRun == null && !grants.refusals.containsKey(write.id()))
                    .flatMap(Write::farewell)
                    .toList();
            return directory
                    .commitShares(Step.STEP_CLAIM, farewells, deadline)
                    .thenAccept(this::requireCounted)
                    .thenApply(_ -> grants);
        });
    }

    private void requireCounted(List<ShareVerdict> verdicts) {
        if (verdicts.stream().anyMatch(ShareVerdict::getNeedsRecount)) {
            recount.start();
            throw RetryDeadline.notYet("the shares of devices are being counted again after a forced recovery");
        }
    }

    private CompletableFuture<Grants> claimNewShares(
            List<Write> writes, @Nullable DryShares dryRun, RetryDeadline deadline) {
        Map<String, Refusal> refusals = new HashMap<>();
        List<Share> claims = new ArrayList<>();
        writes.forEach(write -> {
            if (write.bringsAnArm()) {
                refusals.put(write.id(), stillArmed(write.id()));
            } else {
                write.claims().forEach(claims::add);
            }
        });
        // Those that join claim first as well, so that every other row meets them, whatever its place.
        claims.addAll(0, claims.stream().filter(Share::getJoined).toList());
        if (claims.isEmpty()) {
            return CompletableFuture.completedFuture(new Grants(refusals, Set.of()));
        }
        return (dryRun == null
                        ? directory.commitShares(Step.STEP_CLAIM, claims, deadline)
                        : dryRun.claim(claims, deadline))
                .thenApply(verdicts -> {
                    requireCounted(verdicts);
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

    /** The share that covers a budget, and what the sensor's arms may cost beyond it. Their tries heed no budget. */
    static int needed(int readsPerHour, Carried sensor) {
        if (ReadCaps.isForRecordedArm(sensor.getReadCap())) {
            return Math.max(
                    readsPerHour, Math.min(readsPerHour, sensor.getReadCap()) + SharedBudget.ABANDONED_ARM_CONTACTS);
        }
        int arms = sensor.getReporting().getAbandonedArms()
                + (ArmLiabilities.showsAnArm(sensor) ? REPORTS_OF_A_LIVE_ARM : 0);
        int leastReads = Math.min(1, readsPerHour);
        return Math.clamp(
                (long) SharedBudget.ABANDONED_ARM_CONTACTS * arms + leastReads,
                readsPerHour,
                Sensor.MAX_READS_PER_HOUR);
    }

    private static Refusal stillArmed(String id) {
        return new Refusal(
                Refusal.Code.CONFLICT,
                PARAMETER,
                "sensor " + id
                        + " may still be reporting, so it cannot share a device yet. Once the upgrade is finalized, register it"
                        + " with no device, restart the device, and run: harbinger sensors uncap " + id);
    }

    private static Refusal noRoom(Share asked, List<Share> others) {
        String holders = others.stream()
                .filter(share -> share.getReadsPerHour() > 0)
                .map(share -> share.getSensor() + " holds " + share.getReadsPerHour())
                .collect(Collectors.joining(", "));
        return new Refusal(
                Refusal.Code.CONFLICT,
                PARAMETER,
                "device %s has only %d of its 30 reads_per_hour left, since %s; a share that is given up stays held for an hour"
                        .formatted(asked.getDevice(), ShareTable.roomBeside(others), holders));
    }
}
