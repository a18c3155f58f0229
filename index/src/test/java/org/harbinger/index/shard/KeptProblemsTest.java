package org.harbinger.index.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.harbinger.index.shard.wire.Close;
import org.harbinger.index.shard.wire.OpenCharge;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("fast")
class KeptProblemsTest {
    @Test
    void aProblemThatAFleetSharesDoesNotPushOutARareOne() {
        SensorProblems problems = new SensorProblems();
        OpenCharge charge = OpenCharge.newBuilder().setGateway("g").build();
        for (int i = 0; i < 1_000; i++) {
            problems.note(
                    Close.newBuilder()
                            .setId("d" + i)
                            .setProblem(i < 3 ? "rare" : "common")
                            .build(),
                    charge);
        }

        assertThat(problems.byCause().get(new SensorProblems.Cause("g", "rare")))
                .containsExactly("d0", "d1", "d2");
        assertThat(problems.byCause().get(new SensorProblems.Cause("g", "common")))
                .hasSize(97);
    }
}
