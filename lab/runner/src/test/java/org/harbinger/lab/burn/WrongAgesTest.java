package org.harbinger.lab.burn;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Seeds that show journal/bug-ages-after-wrong-clocks.md. A change of schedule can hide it without mending it. */
class WrongAgesTest {
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void readingsRestoredFromAServerWhoseClockWasAheadKeepTheirAge() {
        assertThat(Burn.run(10_002_112, _ -> {}).failures()).isEmpty();
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aStepBackOfTheClockHidesNoPartOfASuspend() {
        assertThat(Burn.run(10_002_048, _ -> {}).failures()).isEmpty();
    }
}
