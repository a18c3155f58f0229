package org.harbinger.index.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.harbinger.index.metadata.wire.GroupEntry;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("fast")
class GroupTasksTest {
    private static final GroupEntry MOVING = GroupEntry.newBuilder()
            .addAllMembers(List.of("a", "b", "c"))
            .addAllWanted(List.of("b", "d", "e"))
            .build();

    @Test
    void shouldChangeOneServerAtATimeAndTheLeaderLast() {
        assertThat(GroupTasks.nextStep(MOVING, ledBy("a", "b", "c"), _ -> false, Map.of()))
                .containsExactly("a", "b", "d");
    }

    /** As after a forced recovery in the middle of a move. */
    @Test
    void shouldTakeNoStepThatKeepsADeadServer() {
        assertThat(GroupTasks.nextStep(MOVING, ledBy("b"), "c"::equals, Map.of()))
                .doesNotContain("c");
    }

    private static GroupLoad ledBy(String... voters) {
        return new GroupLoad(voters[0], List.of(voters), List.of(), List.of(voters), 0, 0, 0, 0, 0);
    }
}
