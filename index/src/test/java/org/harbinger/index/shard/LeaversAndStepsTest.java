package org.harbinger.index.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.harbinger.index.placement.Split;
import org.harbinger.index.shard.wire.Applied;
import org.harbinger.index.shard.wire.Carried;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A sensor's next owner has a copy of it, which may be from before or after a step of the cluster's time. */
@Tag("fast")
class LeaversAndStepsTest {
    private final OneDock dock = new OneDock();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aChildDropsTheDatesOfAnImageFromBeforeAStepBack(boolean pushWaits) {
        dock.answer(dock.charge(pushWaits), 12);
        dock.run(60_000);
        dock.push(13, dock.nowMillis);
        dock.run(600_000);
        ShardState child = seal();

        dock.stepClockBack(120_000);
        activate(child);

        assertThat(dock.evidence()).isEqualTo("unchecked");
        dock.run(1_000);
        assertThat(dock.reading()).isEqualTo(13);
        dock.push(4, dock.nowMillis);
        assertThat(dock.evidence()).isEqualTo("4");
    }

    @Test
    void aChildKeepsWhatWasDatedAfterTheStep() {
        dock.charge(false);
        dock.stepClockBack(120_000);
        dock.run(20_000);
        dock.push(13, dock.nowMillis);

        activate(seal());

        assertThat(dock.evidence()).isEqualTo("13");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReadThatIsLeavingOutlastsAnEarlierPushAfterAStepForward(boolean splits) {
        dock.answer(dock.charge(false), 12);
        ShardState child = splits ? seal() : null;
        Carried carried = splits ? null : leave();

        dock.stepClockForward(120_000);
        if (splits) {
            activate(child);
        } else {
            dock.place(carried);
        }
        dock.push(0, dock.nowMillis - 30_000);

        assertThat(dock.reading()).isEqualTo(12);
    }

    @ParameterizedTest
    @CsvSource({"true, 60000", "false, 1000000"})
    void aSensorThatMovesAfterAStepKeepsItsDate(boolean bothShardsStepped, long laterMillis) {
        OneDock target = new OneDock();
        target.state = PushesTest.opened();
        target.tick();
        target.stepClockBack(120_000);
        target.run(laterMillis);
        target.tick();
        dock.tick();
        if (bothShardsStepped) {
            dock.stepClockBack(120_000);
        }
        dock.nowMillis = target.nowMillis;
        dock.answer(dock.charge(false), 12);

        Carried carried = dock.freeze();
        dock.state = target.state;
        dock.place(carried);

        assertThat(dock.evidence()).isEqualTo("12");
    }

    private Carried leave() {
        Carried carried = dock.freeze();
        dock.state = PushesTest.opened();
        dock.tick();
        return carried;
    }

    private ShardState seal() {
        long cell = dock.state.table.cell(dock.slot());
        dock.state.writableToCell = cell;
        return ShardImage.of(ShardImage.childOf(dock.state, cell).get().toBytes())
                .toState(new SplittableRandom(1), 0);
    }

    private void activate(ShardState child) {
        Applied dropped = Splitting.tellChild(dock.state, Applied.newBuilder()).build();
        Splitting.activate(child, Split.activate(dropped).getActivate());
        dock.state = child;
    }
}
