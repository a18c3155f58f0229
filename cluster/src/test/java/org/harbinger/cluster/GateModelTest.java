package org.harbinger.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.harbinger.cluster.Spin.assertSafe;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Has Spin search every state of {@code gate.pml}, which explains the parameters. Sets of servers are bit masks. */
@Execution(ExecutionMode.CONCURRENT)
class GateModelTest {
    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SERVERS=3",
                "SERVERS=4 RESTARTERS=8",
                "SERVERS=5 RESTARTERS=16 CANDIDATES=3",
                "SERVERS=4 GOAL=7 RESTARTERS=2 CANDIDATES=5 ENTRIES=3",
                "SERVERS=4 FOUNDERS=7 GOAL=15 RESTARTERS=2 CANDIDATES=5 ENTRIES=3"
            })
    void noStateBreaksAnAssertion(String parameters) throws Exception {
        assertSafe(search(parameters, "-O0"));
    }

    @ParameterizedTest
    @CsvSource({
        "NO_FENCE, SERVERS=5 RESTARTERS=16 CANDIDATES=3",
        "FENCE_FALLS_UNASKED, SERVERS=5 RESTARTERS=16 CANDIDATES=3",
        "FENCES_NOT_ADOPTED, SERVERS=5 RESTARTERS=24 CANDIDATES=4 RESTARTS=2",
        "OLD_DISK_NOT_SUSPECTED, SERVERS=3",
        "LOST_DATA_NOT_COUNTED, SERVERS=5 RESTARTERS=24 CANDIDATES=4 RESTARTS=2 WIPES=2",
        "SUCCESSORS_IGNORED, SERVERS=4 GOAL=7 RESTARTERS=2 CANDIDATES=5 ENTRIES=3",
        "COMMITTED_MEMBERS_IGNORED, SERVERS=4 FOUNDERS=7 GOAL=15 RESTARTERS=2 CANDIDATES=5 ENTRIES=3",
        "NO_JOINT_STEP, SERVERS=4 GOAL=7 RESTARTERS=2 CANDIDATES=5 ENTRIES=3",
        "LEADER_ALWAYS_VOUCHES, SERVERS=5 RESTARTERS=16 CANDIDATES=3",
        "TERM_NOT_RAISED, SERVERS=3",
        "VOTES_BELOW_BAR, SERVERS=3",
        "TWO_CONFIRM_A_READ, SERVERS=5 RESTARTERS=16 CANDIDATES=3"
    })
    void eachConditionIsNeeded(String bug, String parameters) throws Exception {
        assertThat(search(parameters + " BUG=" + bug, "-O0")).contains("assertion violated");
    }

    /** These take minutes, and up to 5 GB. Run them after a change to the model: journal/five-voters.md. */
    @ParameterizedTest
    @EnabledIfSystemProperty(named = "model.large", matches = "true")
    @ValueSource(
            strings = {
                "SERVERS=3 RESTARTS=2 WIPES=1 TERMS=3 ENTRIES=3",
                "SERVERS=4 RESTARTERS=8 CANDIDATES=3 SPREAD=8",
                "SERVERS=5 RESTARTERS=24 CANDIDATES=4 RESTARTS=2 WIPES=2",
                "SERVERS=4 FOUNDERS=7 GOAL=11 RESTARTERS=2 CANDIDATES=5 ENTRIES=3",
                "SERVERS=5 FOUNDERS=7 GOAL=31 RESTARTERS=2 CANDIDATES=4 ENTRIES=3",
                "SERVERS=5 FOUNDERS=15 GOAL=31 RESTARTERS=2 CANDIDATES=5 ENTRIES=3",
                "SERVERS=5 GOAL=7 RESTARTERS=2 CANDIDATES=9 ENTRIES=3",
                "SERVERS=5 GOAL=15 RESTARTERS=2 CANDIDATES=17 ENTRIES=3",
                "SERVERS=3 GOAL=3 TERMS=3 ENTRIES=4",
                "SERVERS=3 FOUNDERS=3 GOAL=7 TERMS=3 ENTRIES=4",
                "SERVERS=5 RESTARTERS=17",
                "SERVERS=4 GOAL=7 ENTRIES=4",
                "SERVERS=5 RESTARTERS=16 CANDIDATES=3 TERMS=3 ENTRIES=3",
                "SERVERS=6 FOUNDERS=31 GOAL=47 RESTARTERS=2 CANDIDATES=4 ENTRIES=3",
                "SERVERS=5 RESTARTERS=25 CANDIDATES=5 RESTARTS=2 WIPES=2"
            })
    void norDoesAnyStateOfALargeConfiguration(String parameters) throws Exception {
        assertSafe(search(parameters, "-O2"));
    }

    @Test
    @EnabledIfSystemProperty(named = "model.large", matches = "true")
    void aGroupOfFiveNeedsTheSecondRound() throws Exception {
        String twoBadDisks = "SERVERS=5 RESTARTERS=17 CANDIDATES=4 RESTARTS=2 WIPES=1 SPREAD=16";

        assertThat(search(twoBadDisks + " BUG=NO_SECOND_ROUND", "-O2")).contains("assertion violated");
        assertSafe(search(twoBadDisks, "-O2"));
    }

    private String search(String parameters, String optimisation) throws IOException, InterruptedException {
        return Spin.search(folder, parameters, optimisation);
    }
}
