package org.harbinger.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("fast")
class LongJobsTest {
    private static final long STEP_NANOS = 50_000_000;

    /** Each would take over twelve seconds. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theOldestIsGivenUpOnlyInAnOverload(boolean moreKeepComing) {
        LongJobs<Integer> jobs = new LongJobs<>(0);
        List<Integer> late = new ArrayList<>();
        for (int step = 0; step < 240 && !late.contains(0); step++) {
            long nowNanos = step * STEP_NANOS;
            if (step == 0 || step == 20 || (moreKeepComing && step % 10 == 0)) {
                var _ = jobs.offer(step, 0, false, nowNanos);
            }
            var _ = jobs.next(nowNanos);
            late.addAll(jobs.takeLate(nowNanos));
        }

        assertThat(late).contains(20);
        assertThat(late.contains(0)).isEqualTo(moreKeepComing);
    }
}
