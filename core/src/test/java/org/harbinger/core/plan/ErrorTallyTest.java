package org.harbinger.core.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.SplittableRandom;
import org.harbinger.core.plan.wire.Sample;
import org.junit.jupiter.api.Test;

class ErrorTallyTest {
    @Test
    void aPollerLosesNoMoreOfTheNearestFiveThanTheLargerOfItsTwoMistakes() {
        SplittableRandom random = new SplittableRandom(1);
        int answers = 200_000;
        double lost = 0;
        for (int answer = 0; answer < answers; answer++) {
            long entered = random.doubles(20).filter(luck -> luck < 0.005).count();
            long left = random.doubles(5).filter(luck -> luck < 0.02).count();
            lost += Math.max(entered, left) / 5.0;
        }
        ErrorTally tally = new ErrorTally(60);

        tally.add(Sample.newBuilder().setWeight(answers).setTop(5).build(), 0.02, 0.02);

        assertThat(tally.pollerMissed).isCloseTo(lost, withinPercentage(2));
    }
}
