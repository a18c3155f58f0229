package org.harbinger.index.shard.old;

/**
 * Where the arm that a sensor may hold came from. A device keeps one arm for each gateway, so only that gateway can replace
 * or cancel it.
 *
 * @param gateway empty if the sensor holds none, or nothing is on record
 * @param endpoint that gateway's hash of what the sensor filed the arm under, or 0 if that is not known. It outlasts the arm of a
 *     sensor that reports, as the place to look for one that a lost ledger has hidden.
 * @param unplacedBoot the gateway's boot that sent an arm for which no endpoint is known, or {@link #ANY_BOOT}; otherwise 0
 * @param budget the greatest budget for which it may have been made
 * @param failedTries how many probes in a row have failed to end it, since it was no longer wanted
 * @param abandonedArms how many earlier arms could not be cancelled
 */
public record Origin(
        String gateway,
        long endpoint,
        long unplacedBoot,
        int budget,
        int failedTries,
        int abandonedArms,
        UnseenArm unseen) {
    /** The endpoint that 0.4.0's gateway gave for a way to a sensor that can carry no arm, such as HTTP. */
    public static final long ENDPOINT_WITHOUT_ARMS = 2;

    public static final Origin NONE = new Origin("", 0, 0, 0, 0, 0, UnseenArm.NONE);
    public static final long ANY_BOOT = 2;

    /** Whether it tells of an arm that was sent, and not only of what is assumed of any sensor whose ledger was lost. */
    public boolean showsAnArm() {
        return endpoint != 0 || unplacedBoot != 0;
    }

    public boolean isKnown() {
        return !gateway.isEmpty();
    }

    public Origin sentBy(String sender, int forBudget) {
        return sender.equals(gateway)
                ? new Origin(sender, endpoint, unplacedBoot, forBudget, 0, abandonedArms, unseen)
                : new Origin(sender, 0, 0, forBudget, 0, abandonedArms, unseen);
    }

    public Origin at(long sendersEndpoint) {
        return new Origin(gateway, sendersEndpoint, 0, budget, failedTries, abandonedArms, unseen);
    }

    /** The same, with an arm from {@code boot} if it shows none yet. */
    public Origin orUnplaced(long boot) {
        return showsAnArm() ? this : new Origin(gateway, 0, boot, budget, failedTries, abandonedArms, unseen);
    }

    public Origin with(UnseenArm next) {
        return new Origin(gateway, endpoint, unplacedBoot, budget, failedTries, abandonedArms, next);
    }

    /** The same, with an arm that no cancel can be shown to reach. */
    public Origin doubted() {
        return unplacedBoot != 0 && unplacedBoot != ANY_BOOT
                ? with(UnseenArm.DUE)
                : new Origin(gateway, endpoint, ANY_BOOT, budget, failedTries, abandonedArms, UnseenArm.COUNTED);
    }

    public Origin afterFailedTry() {
        return new Origin(gateway, endpoint, unplacedBoot, budget, failedTries + 1, abandonedArms, unseen);
    }

    public Origin cancelled() {
        return sentBy("", 0);
    }

    public Origin abandoned() {
        return new Origin("", 0, 0, 0, 0, abandonedArms + 1, unseen);
    }
}
