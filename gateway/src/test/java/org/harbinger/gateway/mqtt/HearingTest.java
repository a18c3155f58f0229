package org.harbinger.gateway.mqtt;

import static org.assertj.core.api.Assertions.assertThat;

import org.harbinger.api.Coverage;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("fast")
class HearingTest {
    private final Subscription.Receiver durable = _ -> {};
    private final Subscription.Receiver live = _ -> {};

    @Test
    void itCoversOnlyWhatEveryConnectionDoes() {
        Hearing hearing = new Hearing(2);

        assertThat(hearing.heard(durable, new Coverage(1_000, 9_000))).isEmpty();
        assertThat(hearing.heard(live, new Coverage(2_000, 9_500))).contains(new Coverage(2_000, 9_000));
        hearing.ended(live);
        assertThat(hearing.heard(durable, new Coverage(1_000, 10_000))).isEmpty();
    }

    @Test
    void lateMessagesHoldItBackUntilOneIsPromptButASingleOneDoesNot() {
        Hearing hearing = new Hearing(1);
        Coverage pinged = new Coverage(1_000, 900_000);
        for (int prompt = 0; prompt < 7; prompt++) {
            hearing.noteDelay(-500);
        }

        hearing.noteDelay(600_000);
        assertThat(hearing.heard(durable, pinged)).contains(pinged);
        hearing.noteDelay(500_000);
        hearing.noteDelay(550_000);
        assertThat(hearing.heard(durable, pinged)).contains(new Coverage(1_000, 400_000));
        hearing.noteDelay(0);
        assertThat(hearing.heard(durable, pinged)).contains(pinged);
    }
}
