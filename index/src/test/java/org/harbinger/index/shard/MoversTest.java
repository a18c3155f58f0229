package org.harbinger.index.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.harbinger.index.shard.wire.Mover;
import org.harbinger.index.shard.wire.Step;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("fast")
class MoversTest {
    private static final long SECOND_NANOS = 1_000_000_000;

    @Test
    void shouldForgetADepartureInTimeHoweverOftenTheShardIsRebuilt() {
        Movers movers = new Movers();
        movers.note(Mover.newBuilder().setId("d").setStep(Step.STEP_DEPARTED).build(), 0);

        for (long nowNanos = 0; nowNanos <= 2 * Movers.LIFE_NANOS; nowNanos += SECOND_NANOS) {
            movers.forgetOld(nowNanos);
            assertThat(movers.size()).isEqualTo(nowNanos <= Movers.LIFE_NANOS ? 1 : 0);
            Movers rebuilt = new Movers();
            for (Mover mover : movers.all()) {
                rebuilt.note(mover, nowNanos);
            }
            movers = rebuilt;
        }
    }
}
