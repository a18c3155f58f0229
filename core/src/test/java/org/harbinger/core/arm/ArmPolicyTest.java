package org.harbinger.core.arm;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.harbinger.api.Kind;
import org.harbinger.api.Range;
import org.harbinger.api.Sensor;
import org.harbinger.core.plan.SensorDemand;
import org.harbinger.core.table.SensorTable;
import org.junit.jupiter.api.Test;

class ArmPolicyTest {
    private static final double PRICE = 0.02;
    private static final long HOUR_MILLIS = 3_600_000;

    private record Asked(float stakes, List<Range> ranges) implements SensorDemand {
        @Override
        public float stakesPerSecond(int slot, int entry) {
            return entry < ranges.size() ? stakes / ranges.size() : 0;
        }

        @Override
        public Range range(int slot, int entry) {
            return ranges.get(entry);
        }
    }

    @Test
    void theEdgesAreThoseAskedAboutNearestFirst() {
        List<Range> ranges = List.of(Range.atLeast(1), Range.atLeast(2), new Range(3, 9), Range.atLeast(0));

        assertThat(choose(Kind.BIKE_DOCK, 4, new Asked(1, ranges)).edges()).containsExactly(2.5, 9.5, 1.5, 0.5);
        assertThat(choose(Kind.AIR_MONITOR, 4, new Asked(1, List.of(Range.atMost(12))))
                        .edges())
                .containsExactly(Math.nextUp(12.0));
    }

    @Test
    void lessDemandBuysALongerGapThenOneReportThenNoArm() {
        List<Range> free = List.of(Range.atLeast(1));
        Terms busy = choose(Kind.PARKING_BAY, 1, new Asked(0.1f, free));
        Terms quiet = choose(Kind.PARKING_BAY, 1, new Asked(5e-5f, free));

        assertThat(busy.gapMillis()).isLessThan(quiet.gapMillis());
        assertThat(quiet.mostReports()).isGreaterThan(1);
        assertThat(choose(Kind.PARKING_BAY, 1, new Asked(1e-7f, free)).mostReports())
                .isEqualTo(1);
        assertThat(choose(Kind.PARKING_BAY, 1, new Asked(0, List.of()))).isNull();
    }

    private static Terms choose(Kind kind, double value, Asked demand) {
        SensorTable table = new SensorTable(1);
        int slot = table.add(Sensor.of("s", kind.name(), "g", 1, 1), 1);
        table.setReading(slot, value, 1, 0, 0);
        return new ArmPolicy(kind, table, demand).choose(slot, null, PRICE, HOUR_MILLIS, 0);
    }
}
