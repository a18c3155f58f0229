package org.harbinger.index.directory;

import static org.assertj.core.api.Assertions.assertThat;

import org.harbinger.index.directory.wire.Share;
import org.harbinger.index.directory.wire.ShareCommand;
import org.harbinger.index.directory.wire.ShareCommand.Step;
import org.harbinger.index.directory.wire.ShareVerdict;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("fast")
class ShareTableTest {
    private ShareTable table = new ShareTable();
    private long epoch;

    @Test
    void aSettlementIsVoidOnceTheShareIsClaimedAgain() {
        apply(Step.STEP_CLAIM, share("a", 20));
        Share freed = table.unsettledAfter(0, 10).getFirst().toBuilder()
                .setReadsPerHour(0)
                .build();
        apply(Step.STEP_CLAIM, share("a", 20));

        apply(Step.STEP_SETTLE, freed);

        assertThat(apply(Step.STEP_CLAIM, share("b", 11)).getInTheWayList())
                .map(Share::getSensor)
                .containsExactly("a");
    }

    @Test
    void afterARecoveryNothingIsGrantedUntilTheLostClaimsAreCounted() {
        epoch = 7;
        assertThat(apply(Step.STEP_CLAIM, share("b", 11)).getNeedsRecount()).isTrue();

        apply(Step.STEP_RECOUNT, share("a", 20));
        assertThat(apply(Step.STEP_CLAIM, share("b", 11)).getNeedsRecount()).isTrue();
        table.apply(ShareCommand.newBuilder()
                .setStep(Step.STEP_RECOUNTED)
                .setEpoch(epoch)
                .build());

        assertThat(apply(Step.STEP_CLAIM, share("b", 11)).getInTheWayCount()).isOne();
        assertThat(apply(Step.STEP_CLAIM, share("b", 10))).isEqualTo(ShareVerdict.getDefaultInstance());
    }

    @Test
    void aReplicaFromASnapshotGoesOnAsTheOriginalDoes() {
        apply(Step.STEP_CLAIM, share("a", 20));
        apply(Step.STEP_SETTLE, table.unsettledAfter(0, 10).getFirst());
        apply(Step.STEP_CLAIM, share("b", 5));
        var snapshot = table.snapshot();
        apply(Step.STEP_CLAIM, share("c", 5));
        ShareTable original = table;

        table = new ShareTable();
        snapshot.get().forEach(table::restore);
        apply(Step.STEP_CLAIM, share("c", 5));

        assertThat(table.snapshot().get())
                .containsExactlyElementsOf(original.snapshot().get().toList());
        assertThat(table.unsettledAfter(0, 10)).hasSize(2).isEqualTo(original.unsettledAfter(0, 10));
        assertThat(table.heapBytes()).isEqualTo(original.heapBytes());
    }

    private ShareVerdict apply(Step step, Share share) {
        return table.apply(ShareCommand.newBuilder()
                        .setStep(step)
                        .setEpoch(epoch)
                        .addShares(share)
                        .build())
                .getVerdicts(0);
    }

    private static Share share(String sensor, int readsPerHour) {
        return Share.newBuilder()
                .setDevice("post")
                .setSensor(sensor)
                .setReadsPerHour(readsPerHour)
                .setVersion(1)
                .build();
    }
}
