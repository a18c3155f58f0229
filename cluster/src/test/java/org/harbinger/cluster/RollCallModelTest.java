package org.harbinger.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Has Spin check {@code roll-call.pml}. */
class RollCallModelTest {
    @TempDir
    Path folder;

    @Test
    void noVoterIsCountedAfterALaterVote() throws Exception {
        Spin.assertSafe(Spin.search(folder, "roll-call.pml", "BUG=NONE", "-O0"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SERIAL_READ_LAST",
                "SERIAL_CHANGED_FIRST",
                "VOTE_LEAVES_FIRST",
                "CLOSING_KEEPS_SERIAL",
                "RESTART_REUSES_SERIAL",
                "EARLIER_CALL_COUNTS"
            })
    void aPlantedBugLetsOneBeCounted(String bug) throws Exception {
        assertThat(Spin.search(folder, "roll-call.pml", "BUG=" + bug, "-O0"))
                .containsPattern("assertion violated.*votedInAtCall");
    }
}
