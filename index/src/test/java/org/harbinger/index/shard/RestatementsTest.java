package org.harbinger.index.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RestatementsTest {
    private final OneDock dock = new OneDock();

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
