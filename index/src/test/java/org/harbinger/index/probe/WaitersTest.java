package org.harbinger.index.probe;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.harbinger.runtime.Role;
import org.harbinger.sim.Simulation;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("fast")
class WaitersTest {
    private static final long DEADLINE_MILLIS = 350;
    private static final long LAST_BEAT_MILLIS = 320;

    private final Simulation sim = new Simulation(1);
    private final Waiters waiters =
            new Waiters(sim.addMachine("s0", Role.SERVER, 1).boot().loops().getFirst());
    private final List<String> ended = new ArrayList<>();

    @Test
    void outcomesNeedAnEntryOnlyWhenTheyEndAWait() {
        await("pair", "a", "b");

        assertThat(waiters.beat(40, Set.of("a", "other")::contains)).isFalse();
        assertThat(waiters.beat(80, Set.of("a", "b")::contains)).isTrue();
        assertThat(endedAfter(1)).isEmpty();

        waiters.release("a");
        waiters.release("b");
        assertThat(endedAfter(1)).containsExactly("pair");
        assertThat(waiters.needsBeats()).isFalse();
    }

    @Test
    void anOutcomeThatWasCommittedEarlierCounts() {
        await("pair", "a", "b");
        waiters.release("a");

        assertThat(waiters.beat(40, Set.of("b")::contains)).isTrue();
    }

    @Test
    void theLastBeatCommitsWhatWasHeardAndWaitsForNothingElse() {
        await("half heard", "a", "b");
        await("unheard", "b");

        assertThat(waiters.beat(LAST_BEAT_MILLIS, Set.of("a")::contains)).isTrue();
        assertThat(endedAfter(1)).containsExactly("unheard");

        waiters.release("a");
        waiters.release("b");
        assertThat(endedAfter(100)).containsExactly("unheard", "half heard");
    }

    @Test
    void aCommitThatStallsEndsTheWaitAtItsDeadline() {
        await("one", "a");
        waiters.beat(LAST_BEAT_MILLIS, _ -> true);

        assertThat(endedAfter(29)).isEmpty();
        assertThat(endedAfter(2)).containsExactly("one");
    }

    private void await(String name, String... ids) {
        waiters.await(Set.of(ids), DEADLINE_MILLIS, () -> ended.add(name));
    }

    private List<String> endedAfter(int millis) {
        sim.runFor(Duration.ofMillis(millis));
        return ended;
    }
}
