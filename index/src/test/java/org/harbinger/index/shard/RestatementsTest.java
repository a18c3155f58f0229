package org.harbinger.index.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RestatementsTest {
    private final OneDock dock = new OneDock();

    /** Each line of a backlog holds as of its arrival. In the second case, its fault is a copy of the closure. */
    @ParameterizedTest
    @ValueSource(longs = {120_000, 0})
    void aBacklogWithAFaultDoesNotUndoALaterClosure(long faultEarlierMillis) {
        long brokeMillis = dock.nowMillis;
        dock.push(OneDock.OUT, brokeMillis, brokeMillis);
        dock.run(25_000);

        dock.push(12, brokeMillis - 180_000, dock.nowMillis - 2);
        dock.push(OneDock.OUT, brokeMillis - faultEarlierMillis, dock.nowMillis - 1);
        dock.push(12, brokeMillis - 60_000, dock.nowMillis);

        assertThat(dock.evidence()).isEqualTo("unchecked");
    }

    @ParameterizedTest
    @ValueSource(doubles = {12, OneDock.OUT})
    void aPushFromBeforeTheUpgradeIsPutInDoubtButNotReplaced(double old) {
        long reportedMillis = dock.nowMillis - 60_000;
        dock.push(old, reportedMillis + 30_000);
        dock.state.takeSaferRules();

        dock.push(old, reportedMillis, dock.nowMillis - 3_000);
        assertThat(dock.evidence()).isEqualTo(OneDock.named(old));

        dock.push(0, reportedMillis, dock.nowMillis - 2_000);
        dock.push(0, reportedMillis, dock.nowMillis - 1_000);
        assertThat(dock.evidence()).isNotIn(OneDock.named(old), "0");

        dock.push(3, dock.nowMillis, dock.nowMillis);
        assertThat(dock.evidence()).isEqualTo("3");
    }
}
