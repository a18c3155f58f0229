package org.harbinger.index.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import org.harbinger.index.shard.old.ModelComparison;
import org.harbinger.index.shard.wire.Compare;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Two replicas have one reading, and have learnt different things on the way to it. */
@Tag("fast")
class ModelComparisonTest {
    private final OneDock replayed = new OneDock();
    private final OneDock fromSnapshot = new OneDock();
    private final List<OneDock> both = List.of(replayed, fromSnapshot);
    private final ModelComparison comparison = new ModelComparison();

    @BeforeEach
    void learnApart() {
        for (int minutes = 500; minutes > 0; minutes -= 10) {
            long atMillis = replayed.nowMillis - 60_000L * minutes;
            replayed.state.contents.forecaster().learn(replayed.slot(), minutes % 7, atMillis, atMillis);
        }
        both.forEach(dock -> dock.push(9, dock.nowMillis));
        replayed.state.relearnt = true;
        replayed.restart();
    }

    @Test
    void shouldEndWithOneState() {
        compare();

        assertThat(fromSnapshot.state.contents.forecaster().exportModel(0))
                .isEqualTo(replayed.state.contents.forecaster().exportModel(0));
        assertThat(fromSnapshot.state.contents.forecaster().exportShared())
                .isEqualTo(replayed.state.contents.forecaster().exportShared());
    }

    @Test
    void shouldLoseNoReadingThatOvertakesAModel() {
        Compare overtaken = comparison.next(replayed.state);
        both.forEach(dock -> dock.run(1_000));
        both.forEach(dock -> dock.push(2, dock.nowMillis));

        apply(overtaken);
        compare();

        assertThat(both).map(OneDock::evidence).containsOnly("2");
    }

    private void compare() {
        apply(comparison.next(replayed.state));
        apply(comparison.next(replayed.state));
        assertThat(comparison.next(replayed.state)).isNull();
    }

    private void apply(Compare entry) {
        comparison.apply(replayed.state, entry);
        ModelComparison.take(fromSnapshot.state, entry);
        for (OneDock dock : both) {
            ShardImage agreed = ModelComparison.withForecaster(dock.state, entry);
            dock.state = agreed == null ? dock.state : agreed.toState(new SplittableRandom(1), 0);
        }
    }
}
