package org.harbinger.index.directory;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.Sensor;
import org.harbinger.index.calls.RetryDeadline;
import org.harbinger.index.directory.wire.Share;
import org.harbinger.index.directory.wire.ShareCommand;
import org.harbinger.index.directory.wire.ShareCommand.Step;
import org.harbinger.index.directory.wire.ShareVerdict;

/**
 * One dry run's own copy of the shares of the devices that it names. Its rows claim from that, so they meet however far apart they
 * are. It takes about 300 bytes for each such device, and its calls follow one another.
 */
final class DryShares {
    /** No sensor has this id. */
    private static final String NOBODY = "\tdry run";

    private final DirectoryCalls directory;
    private final ShareTable copy = new ShareTable();
    private final Set<String> copied = new HashSet<>();

    DryShares(DirectoryCalls directory) {
        this.directory = directory;
    }

    CompletableFuture<List<ShareVerdict>> claim(List<Share> claims, RetryDeadline deadline) {
        // Every share of a device is in the way of a claim that can never fit.
        List<Share> questions = claims.stream()
                .map(Share::getDevice)
                .filter(device -> !copied.contains(device))
                .distinct()
                .map(device -> ShareTable.share(device, NOBODY, Sensor.MAX_READS_PER_HOUR + 1, 0))
                .toList();
        return directory.commitShares(Step.STEP_CHECK, questions, deadline).thenApply(answers -> {
            if (answers.stream().anyMatch(ShareVerdict::getNeedsRecount)) {
                return answers;
            }
            for (int i = 0; i < questions.size(); i++) {
                String device = questions.get(i).getDevice();
                copied.add(device);
                var _ = claimInCopy(answers.get(i).getInTheWayList().stream()
                        .map(share -> share.toBuilder().setDevice(device).build())
                        .toList());
            }
            return claimInCopy(claims);
        });
    }

    private List<ShareVerdict> claimInCopy(List<Share> shares) {
        return copy.apply(ShareCommand.newBuilder()
                        .setStep(Step.STEP_CLAIM)
                        .addAllShares(shares)
                        .build())
                .getVerdictsList();
    }
}
