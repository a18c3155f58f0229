package org.harbinger.lab.burn;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.harbinger.lab.evidence.LoggedContact;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("fast")
class BucketCheckTest {
    @Test
    void aBurstOfThreeAndThenOneAnIntervalPasses() {
        assertThat(overdraftsAtSeconds(0, 0, 0, 130, 260, 390)).isEmpty();
    }

    @Test
    void oneEarlyContactIsCaughtFarBelowTheHourlyLimit() {
        assertThat(overdraftsAtSeconds(0, 0, 0, 128)).singleElement().asString().contains("1000 ms too soon");
    }

    @Test
    void aLongRestSavesUpOnlyThree() {
        assertThat(overdraftsAtSeconds(0, 3_000, 3_000, 3_000, 3_000)).hasSize(1);
    }

    private static List<String> overdraftsAtSeconds(long... seconds) {
        BucketCheck pace = new BucketCheck();
        LongStream.of(seconds).forEach(second -> pace.check(new LoggedContact(second * 1_000, 0, 0, 0, 0, true)));
        return pace.overdrafts();
    }
}
