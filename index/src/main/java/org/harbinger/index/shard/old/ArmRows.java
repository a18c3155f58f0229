package org.harbinger.index.shard.old;

import org.harbinger.core.table.SensorTable;
import org.harbinger.index.shard.wire.ArmOrigin;
import org.harbinger.index.shard.wire.ArmTerms;
import org.harbinger.index.shard.wire.Carried;
import org.harbinger.index.shard.wire.Reporting;
import org.harbinger.index.shard.wire.StoredArm;

/** Turns arms into what the log and the snapshots store, and back. */
public final class ArmRows {
    private static final int FLAGS = SensorTable.REPORTING | SensorTable.UNARMABLE | SensorTable.OFFENDER;
    private static final HeldArm.State[] STATES = HeldArm.State.values();
    private static final UnseenArm[] UNSEEN = UnseenArm.values();

    private ArmRows() {}

    static ArmTerms stored(Terms terms) {
        return ArmTerms.newBuilder()
                .addAllEdges(terms.edges())
                .setMostReports(terms.mostReports())
                .setGapMs(terms.gapMillis())
                .setBurst(terms.burst())
                .setPeriodMs(terms.periodMillis())
                .setLeap(terms.leap())
                .setLeapMs(terms.leapMillis() == Terms.LEAST_LEAP_MILLIS ? 0 : terms.leapMillis())
                .build();
    }

    static Terms terms(ArmTerms stored) {
        return new Terms(
                stored.getEdgesList(),
                stored.getMostReports(),
                stored.getGapMs(),
                stored.getBurst(),
                stored.getPeriodMs(),
                stored.getLeap(),
                leapMillis(stored));
    }

    /** The time within which a leap is to be reported. */
    static int leapMillis(ArmTerms stored) {
        return Math.max(Terms.LEAST_LEAP_MILLIS, stored.getLeapMs());
    }

    static boolean hasAnythingToStore(SensorTable table, Arms arms, int slot) {
        return table.has(slot, FLAGS)
                || arms.get(slot) != null
                || !arms.origin(slot).equals(Origin.NONE);
    }

    static Reporting.Builder read(SensorTable table, Arms arms, int slot) {
        Reporting.Builder row = Reporting.newBuilder()
                .setMayHoldArm(table.has(slot, SensorTable.REPORTING))
                .setUnarmable(table.has(slot, SensorTable.UNARMABLE))
                .setOffender(table.has(slot, SensorTable.OFFENDER));
        Origin origin = arms.origin(slot);
        row.setAbandonedArms(origin.abandonedArms())
                .setUnseenArm(origin.unseen().ordinal());
        if (origin.isKnown() || origin.showsAnArm()) {
            row.getOriginBuilder()
                    .setGateway(origin.gateway())
                    .setEndpoint(origin.endpoint())
                    .setUnplacedBoot(origin.unplacedBoot())
                    .setBudget(origin.budget())
                    .setFailedTries(origin.failedTries());
        }
        HeldArm arm = arms.get(slot);
        if (arm == null) {
            return row;
        }
        StoredArm.Builder stored = StoredArm.newBuilder()
                .setTerms(stored(arm.terms()))
                .setSeq(arm.seq())
                .setLow(arm.low())
                .setHigh(arm.high())
                .setWordMs(arm.wordMillis())
                .setByReport(arm.byReport())
                .setRushMs(arm.rushMillis())
                .setSavedUpMs(arm.savedUpMillis())
                .setBlindMs(arm.blindMillis())
                .setCrowdedUntilMs(arm.crowdedUntilMillis())
                .setState(arm.state().ordinal());
        return row.setArm(
                arm.blindSinceMillis() == HeldArm.WATCHED ? stored : stored.setBlindSinceMs(arm.blindSinceMillis()));
    }

    private static Origin origin(Reporting row) {
        ArmOrigin origin = row.getOrigin();
        return new Origin(
                origin.getGateway(),
                origin.getEndpoint(),
                origin.getUnplacedBoot(),
                origin.getBudget(),
                origin.getFailedTries(),
                row.getAbandonedArms(),
                unseenArm(row));
    }

    static UnseenArm unseenArm(Reporting row) {
        return UNSEEN[row.getUnseenArm()];
    }

    /** Whether a sensor is known to have been sent an arm, and has not confirmed its end. */
    public static boolean showsAnArm(Carried sensor) {
        Reporting row = sensor.getReporting();
        return row.getMayHoldArm()
                && (origin(row).showsAnArm()
                        || row.hasArm()
                        || sensor.getOpenCharge().getArm().getEdgesCount() > 0);
    }

    /** An arm is only of use with the reading that it goes with. */
    static void write(Reporting row, SensorTable table, Arms arms, int slot) {
        table.setFlag(slot, SensorTable.REPORTING, row.getMayHoldArm());
        table.setFlag(slot, SensorTable.UNARMABLE, row.getUnarmable());
        table.setFlag(slot, SensorTable.OFFENDER, row.getOffender());
        arms.setOrigin(slot, origin(row));
        if (row.hasArm() && table.seq(slot) != 0) {
            StoredArm arm = row.getArm();
            arms.set(
                    slot,
                    new HeldArm(
                            arms.shared(terms(arm.getTerms())),
                            arm.getSeq(),
                            arm.getLow(),
                            arm.getHigh(),
                            arm.getWordMs(),
                            arm.getByReport(),
                            arm.getSavedUpMs(),
                            arm.getBlindMs(),
                            arm.hasBlindSinceMs() ? arm.getBlindSinceMs() : HeldArm.WATCHED,
                            arm.getCrowdedUntilMs(),
                            arm.getRushMs(),
                            STATES[arm.getState()]));
        }
    }
}
