package org.harbinger.api;

import org.jspecify.annotations.Nullable;

/**
 * What a sensor's arms have left it with, beyond what is assumed of any sensor whose past is lost. A backup keeps it.
 * From cluster version 10 there is only a cap and a debt.
 *
 * @param armBudget the greater budget for which an arm that it may still hold was made, or 0
 * @param abandonedArms how many of its arms could not be cancelled
 * @param offender whether it has broken an arm, and so gets no other
 * @param debtSeconds how long until its budget is whole again, if it has had to pay for an arm; otherwise 0
 * @param armEndpoint its gateway's hash of what it files arms under, in hexadecimal; null if none is on record
 * @param armBoot the boot of its gateway that sent an arm with no endpoint on record, in hexadecimal; otherwise null
 * @param readCap the most reads an hour that leave room for the reports of an arm from an earlier release; null if it has no cap
 */
public record Liabilities(
        int armBudget,
        int abandonedArms,
        boolean offender,
        int debtSeconds,
        @Nullable String armEndpoint,
        @Nullable String armBoot,
        @Nullable Integer readCap) {
    public static final int MAX_DEBT_SECONDS = 86_400;
    public static final int MOST_READ_CAP = 25;
    public static final Liabilities NONE = new Liabilities(0, 0, false, 0);

    public Liabilities {
        Refusal.require(armBudget >= 0 && armBudget <= Sensor.MAX_READS_PER_HOUR, "arm_budget", "must be from 0 to 30");
        Refusal.require(
                abandonedArms >= 0 && abandonedArms <= 1_000_000, "abandoned_arms", "must be from 0 to 1000000");
        Refusal.require(debtSeconds >= 0 && debtSeconds <= MAX_DEBT_SECONDS, "debt_s", "must be from 0 to 86400");
        Refusal.require(
                armEndpoint == null || armEndpoint.matches("\\p{XDigit}{1,16}"),
                "arm_endpoint",
                "must be as the backup has it");
        Refusal.require(
                armBoot == null || armBoot.matches("\\p{XDigit}{1,16}"), "arm_boot", "must be as the backup has it");
        Refusal.require(
                readCap == null || (readCap >= 1 && readCap <= MOST_READ_CAP), "read_cap", "must be from 1 to 25");
    }

    /** {@code readCap} is 0 for none. */
    public static Liabilities ofCap(int readCap, int debtSeconds) {
        return new Liabilities(0, 0, false, debtSeconds, null, null, readCap == 0 ? null : readCap);
    }

    /** Whether a release up to 0.4.0 has noted an arm here. */
    public boolean tellsOfArms() {
        return armBudget != 0 || abandonedArms != 0 || offender || armEndpoint != null || armBoot != null;
    }

    /** With no boot. */
    public Liabilities(
            int armBudget, int abandonedArms, boolean offender, int debtSeconds, @Nullable String armEndpoint) {
        this(armBudget, abandonedArms, offender, debtSeconds, armEndpoint, null, null);
    }

    /** With no endpoint. */
    public Liabilities(int armBudget, int abandonedArms, boolean offender, int debtSeconds) {
        this(armBudget, abandonedArms, offender, debtSeconds, null);
    }
}
