package org.harbinger.index.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.harbinger.api.ClusterVersion;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("fast")
class FairSamplesTest {
    private final OneDock dock = new OneDock(ClusterVersion.SAFER_RULES);

    /** The dock's arm forbids a report for a minute. */
    @ParameterizedTest
    @CsvSource({"30000, true", "1800000, false"})
    void aReadOfAnArmedSensorTeachesItsShardIfItCouldNotHaveReported(long laterMillis, boolean teaches) {
        dock.answer(dock.charge(true), 5);
        byte[] before = dock.state.contents.forecaster().exportShared();
        dock.run(laterMillis);

        dock.answer(dock.charge(true), 9);

        assertThat(dock.evidence()).isEqualTo("9");
        assertThat(!Arrays.equals(dock.state.contents.forecaster().exportShared(), before))
                .isEqualTo(teaches);
    }
}
