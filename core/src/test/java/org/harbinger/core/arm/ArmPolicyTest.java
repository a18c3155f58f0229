package org.harbinger.core.arm;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.harbinger.api.Kind;
import org.harbinger.api.Range;
import org.harbinger.api.Sensor;
import org.harbinger.core.plan.SensorDemand;
import org.harbinger.core.table.SensorTable;
import org.junit.jupiter.api.Test;

class ArmPolicyTest {
    private static final ArmPolicy.Setting SETTING = new ArmPolicy.Setting(0.02, 3_600_000, 121, 50);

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
    void lessDemandBuysALongerPeriodThenOneReportThenNoArm() {
        List<Range> free = List.of(Range.atLeast(1));
        Terms busy = choose(Kind.PARKING_BAY, 1, new Asked(0.1f, free));
        Terms quiet = choose(Kind.PARKING_BAY, 1, new Asked(2e-5f, free));

        assertThat(busy.periodMillis()).isLessThan(quiet.periodMillis());
        assertThat(quiet.mostReports()).isGreaterThan(1);
        assertThat(choose(Kind.PARKING_BAY, 1, new Asked(1e-7f, free)).mostReports())
                .isEqualTo(1);
        assertThat(choose(Kind.PARKING_BAY, 1, new Asked(0, List.of()))).isNull();
    }

    @Test
    void sensorsThatShareAGatewayTakeTurnsAndTheMostAskedWaitLeast() {
        SensorTable table = new SensorTable(1);
        for (int n = 0; n <= 200; n++) {
            table.add(
                    Sensor.of("s" + n, "bike-dock", n < 200 ? "busy" : "lone", 1, 1)
                            .withReports(true),
                    1);
        }
        Periods periods = new Periods(table, slot -> 1.0 + slot * slot);
        int[] millis = IntStream.rangeClosed(0, 200)
                .map(slot -> periods.millis(slot, 50, 121, 0))
                .toArray();

        double ifAllCrossPerSecond = IntStream.range(0, 200)
                .mapToDouble(slot -> 1000.0 / millis[slot])
                .sum();
        assertThat(ifAllCrossPerSecond).isBetween(4.0, 6.5);
        assertThat(millis[199]).isLessThan(millis[0]);
        assertThat(millis[200]).isZero();
    }

    @Test
    void aLeapIsHalfTheSpanOfTheEdgesAndTwoStatesHaveNone() {
        List<Range> ranges = List.of(Range.atLeast(1), Range.atLeast(5));

        assertThat(choose(Kind.BIKE_DOCK, 4, new Asked(1, ranges)).leap()).isEqualTo(2);
        assertThat(choose(Kind.PARKING_BAY, 1, new Asked(1, ranges)).leap()).isZero();
    }

    @Test
    void aLeapIsReportedWithinSecondsWhereTheGatewayHasRoom() {
        Terms lone = choose(Kind.BIKE_DOCK, 4, new Asked(1, List.of(Range.atLeast(1), Range.atLeast(5))));

        assertThat(lone.leapMillis()).isEqualTo(8_500);
    }

    /** As many as a gateway of the stand-in city has of armed docks and monitors, when half of them report. */
    @Test
    void sensorsThatLeapTogetherDoNotSwampTheirGateway() {
        SensorTable table = new SensorTable(625);
        for (int n = 0; n < 625; n++) {
            table.add(Sensor.of("s" + n, "bike-dock", "g", 1, 1).withReports(true), 1);
            table.setReading(n, 7, 1, 0, 0);
        }
        Asked demand = new Asked(0.1f, List.of(Range.atLeast(1), Range.atLeast(5)));
        ArmPolicy policy = new ArmPolicy(Kind.BIKE_DOCK, table, demand, _ -> demand.stakes());

        double ifAllLeapPerSecond = IntStream.range(0, table.slots())
                .mapToObj(slot -> policy.choose(slot, null, SETTING, 0))
                .mapToDouble(terms -> 1000.0 / (terms.leap() > 0 ? terms.leapMillis() : terms.periodMillis()))
                .sum();

        assertThat(ifAllLeapPerSecond).isLessThan(0.8 * SETTING.gatewayPerSecond());
    }

    private static Terms choose(Kind kind, double value, Asked demand) {
        SensorTable table = new SensorTable(1);
        int slot = table.add(Sensor.of("s", kind.name(), "g", 1, 1), 1);
        table.setReading(slot, value, 1, 0, 0);
        return new ArmPolicy(kind, table, demand, _ -> demand.stakes()).choose(slot, null, SETTING, 0);
    }
}
