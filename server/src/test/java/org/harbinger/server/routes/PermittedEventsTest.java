package org.harbinger.server.routes;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.harbinger.api.Refusal;
import org.harbinger.api.Rows;
import org.harbinger.api.WatchEvent;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("fast")
class PermittedEventsTest implements WatchRoute.Permit {
    private static final WatchEvent CHANGE = new WatchEvent.Change(new Rows(0), List.of("d"));

    private boolean inDoubt;

    @Test
    void nothingFollowsADoubtAboutTheKeyButTheEndOnceThatIsSaved() {
        List<WatchEvent> passed = new ArrayList<>();
        List<Runnable> afterSaving = new ArrayList<>();
        PermittedEvents events = new PermittedEvents(this, passed::add, afterSaving::add);

        for (boolean doubt : List.of(false, true, false)) {
            inDoubt = doubt;
            events.accept(CHANGE);
        }
        assertThat(passed).containsExactly(CHANGE);

        afterSaving.forEach(Runnable::run);
        assertThat(passed).hasSize(2).last().isInstanceOf(WatchEvent.End.class);
    }

    @Override
    public void requireValid() {
        if (inDoubt) {
            throw new Refusal(Refusal.Code.UNAVAILABLE, "yet to save");
        }
    }

    @Override
    public void release() {}
}
