package org.harbinger.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Has Spin check {@code merge.pml}. */
class MergeModelTest {
    @TempDir
    Path folder;

    @Test
    void aRangeHasOneWriterAndIsNeverLost() throws Exception {
        Spin.assertSafe(Spin.search(folder, "merge.pml", "BUG=NONE", "-O0"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "LATE_SPLIT_COUNTS",
                "LATE_MERGE_COUNTS",
                "ACTIVATES_BEFORE_DROP",
                "RANGE_PASSES_FOR_ACK",
                "RECOVERY_SETS_NO_VERSION"
            })
    void aPlantedBugBreaksThat(String bug) throws Exception {
        assertThat(Spin.search(folder, "merge.pml", "BUG=" + bug, "-O0")).contains("assertion violated");
    }
}
