package org.harbinger.lab.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("fast")
class ConveyorTest {
    private final Conveyor conveyor = new Conveyor();

    @Test
    void runsEveryTaskInOrderBeforeItFinishes() {
        List<Integer> given = IntStream.range(0, 10_001).boxed().toList();
        List<Integer> done = new ArrayList<>();
        given.forEach(number -> conveyor.add(() -> done.add(number)));
        conveyor.finish();
        assertThat(done).isEqualTo(given);
    }

    @Test
    void neverFinishesWellOnceATaskHasFailed() {
        conveyor.add(() -> {
            throw new IllegalStateException("a broken check");
        });
        assertThatThrownBy(conveyor::finish).hasRootCauseMessage("a broken check");
        assertThatThrownBy(conveyor::finish).hasRootCauseMessage("a broken check");
    }
}
