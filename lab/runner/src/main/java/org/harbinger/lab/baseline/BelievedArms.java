package org.harbinger.lab.baseline;

import org.harbinger.api.Kind;
import org.harbinger.api.Sensor;
import org.harbinger.index.shard.old.SharedBudget;
import org.harbinger.lab.evidence.RecentContacts;
import org.harbinger.lab.harness.Surroundings;
import org.harbinger.protocol.wire.Arm;

/**
 * What a baseline believes of its sensors' arms. They are for every edge that the scenario asks, which it is told, and
 * share the budget as the product's do: half for reads, and half for reports.
 */
final class BelievedArms {
    static final int READS_AN_HOUR = SharedBudget.readsPerHour(Sensor.MAX_READS_PER_HOUR);

    private static final int MOST_REPORTS = 63;
    private static final int REPORT_BURST = SharedBudget.burst(Sensor.MAX_READS_PER_HOUR);
    private static final int REPORT_GAP_MILLIS = SharedBudget.leastGapMillis(Sensor.MAX_READS_PER_HOUR);
    private static final int MAX_AGES_OF_AN_ARM = 4;
    private static final long LONGEST_MILLIS = 6 * RecentContacts.HOUR_MILLIS;

    private final Surroundings world;
    private final Arm arm;
    private final long lifeMillis;
    private final long[] armedUntilMillis;
    private final long[] mayReportUntilMillis;
    private final int[] reports;

    BelievedArms(Surroundings world) {
        this.world = world;
        arm = Arm.newBuilder()
                .addAllEdges(world.askedEdges())
                .setMostReports(MOST_REPORTS)
                .setGapMs(REPORT_GAP_MILLIS)
                .setBurst(REPORT_BURST)
                .build();
        lifeMillis = Math.min(
                LONGEST_MILLIS, MAX_AGES_OF_AN_ARM * 1000L * world.kind().maxAgeSecondsAt(Kind.FASTEST_POLL_SECONDS));
        armedUntilMillis = new long[world.sensors().size()];
        mayReportUntilMillis = new long[armedUntilMillis.length];
        reports = new int[armedUntilMillis.length];
    }

    /** A weak battery has no half to spare. */
    boolean canReport(int sensor) {
        Sensor registered = world.sensors().get(sensor);
        return registered.reports()
                && registered.readsPerHour() == Sensor.MAX_READS_PER_HOUR
                && arm.getEdgesCount() > 0;
    }

    boolean isArmed(int sensor) {
        return world.nowMillis() < armedUntilMillis[sensor];
    }

    /** Whether the sensor may have reported in the last hour, or may yet. */
    boolean sharesBudget(int sensor) {
        return mayReportUntilMillis[sensor] > world.nowMillis() - RecentContacts.HOUR_MILLIS;
    }

    void send(int sensor) {
        reports[sensor] = 0;
        mayReportUntilMillis[sensor] = Long.MAX_VALUE;
        world.arm(sensor, arm);
    }

    void onReply(int sensor, boolean answered) {
        armedUntilMillis[sensor] = answered ? world.nowMillis() + lifeMillis : 0;
    }

    /** A report that is not wanted is rejected, which ends the arm. */
    void onReport(int sensor, boolean valid, boolean wanted) {
        onReply(sensor, valid && wanted && ++reports[sensor] < MOST_REPORTS);
        mayReportUntilMillis[sensor] = wanted ? Long.MAX_VALUE : world.nowMillis();
    }
}
