package org.harbinger.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.harbinger.cluster.Spin.assertSafe;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Has Spin check {@code quorum-read.pml}. Each case takes seconds to compile, so the suite runs only a few. */
class QuorumReadModelTest {
    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SERVERS=3",
                "SERVERS=5 RESTARTS=0 CANDIDATES=3",
                "SERVERS=4 FOUNDERS=7 GOAL=11 RESTARTS=0 CANDIDATES=4 ENTRIES=3"
            })
    void noStaleLogFindsAProof(String parameters) throws Exception {
        assertSafe(search(parameters, "-O0"));
    }

    @ParameterizedTest
    @ValueSource(strings = "BUG=BARRED_VOTER_ANSWERS SERVERS=3")
    void aPlantedBugLetsOneFindIt(String parameters) throws Exception {
        assertThat(search(parameters, "-O0")).containsPattern("assertion violated.*needed");
    }

    @ParameterizedTest
    @EnabledIfSystemProperty(named = "model.large", matches = "true")
    @ValueSource(
            strings = {
                "BUG=CLOSED_VOTER_ANSWERS SERVERS=3",
                "BUG=EARLIER_ANSWER_COUNTS SERVERS=3",
                "BUG=TERMS_NOT_COMPARED SERVERS=3",
                "BUG=INDEXES_NOT_COMPARED SERVERS=3",
                "BUG=TWO_PROVE_A_READ SERVERS=5 RESTARTS=0 CANDIDATES=3",
                "BUG=OLD_VOTERS_SUFFICE SERVERS=4 FOUNDERS=7 GOAL=11 RESTARTS=0 CANDIDATES=4 ENTRIES=3",
                "BUG=NEW_VOTERS_SUFFICE SERVERS=4 FOUNDERS=7 GOAL=11 RESTARTS=0 CANDIDATES=4 ENTRIES=3",
                "BUG=NON_VOTERS_COUNT SERVERS=4 FOUNDERS=7 GOAL=11 RESTARTS=0 CANDIDATES=4 ENTRIES=3"
            })
    void soDoesEachOfTheOthers(String parameters) throws Exception {
        aPlantedBugLetsOneFindIt(parameters);
    }

    /** These take minutes, and up to 5 GB. Run them after a change to either model. */
    @ParameterizedTest
    @EnabledIfSystemProperty(named = "model.large", matches = "true")
    @ValueSource(
            strings = {
                "SERVERS=4 RESTARTERS=8",
                "SERVERS=5 RESTARTERS=16 CANDIDATES=3",
                "SERVERS=4 GOAL=7 RESTARTERS=2 CANDIDATES=5 ENTRIES=3",
                "SERVERS=4 FOUNDERS=7 GOAL=15 RESTARTERS=2 CANDIDATES=5 ENTRIES=3",
                "SERVERS=4 FOUNDERS=7 GOAL=11 RESTARTERS=2 CANDIDATES=5 ENTRIES=3",
                "SERVERS=4 RESTARTERS=8 CANDIDATES=3 SPREAD=8",
                "SERVERS=5 RESTARTERS=24 CANDIDATES=4 RESTARTS=2 WIPES=2",
                "SERVERS=3 RESTARTS=2 WIPES=1 TERMS=3 ENTRIES=3",
                "SERVERS=3 GOAL=3 TERMS=3 ENTRIES=3",
                "SERVERS=3 FOUNDERS=3 GOAL=7 TERMS=3 ENTRIES=3",
                "SERVERS=5 FOUNDERS=7 GOAL=31 RESTARTERS=2 CANDIDATES=4 ENTRIES=3",
                "SERVERS=5 GOAL=7 RESTARTERS=2 CANDIDATES=8 ENTRIES=3"
            })
    void noneDoesInALargeConfiguration(String parameters) throws Exception {
        assertSafe(search(parameters, "-O1"));
    }

    private String search(String parameters, String optimisation) throws IOException, InterruptedException {
        return Spin.search(folder, "QUORUM_READS " + parameters, optimisation);
    }
}
