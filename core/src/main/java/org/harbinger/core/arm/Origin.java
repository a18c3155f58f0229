package org.harbinger.core.arm;

/**
 * Where the arm that a sensor may hold came from. A device keeps one arm for each gateway, so only that gateway can replace
 * or cancel it.
 *
 * @param gateway empty if the sensor holds none, or nothing is on record
 * @param endpoint that gateway's hash of what the sensor filed the arm under, or 0 if that is not known
 * @param budget the greatest budget for which it may have been made
 * @param failedTries how many probes in a row have failed to end it, since it was no longer wanted
 * @param abandonedArms how many earlier arms could not be cancelled
 */
public record Origin(String gateway, long endpoint, int budget, int failedTries, int abandonedArms) {
    public static final Origin NONE = new Origin("", 0, 0, 0, 0);

    public boolean isKnown() {
        return !gateway.isEmpty();
    }

    public Origin sentBy(String sender, int forBudget) {
        return new Origin(sender, sender.equals(gateway) ? endpoint : 0, forBudget, 0, abandonedArms);
    }

    public Origin at(long sendersEndpoint) {
        return new Origin(gateway, sendersEndpoint, budget, failedTries, abandonedArms);
    }

    public Origin afterFailedTry() {
        return new Origin(gateway, endpoint, budget, failedTries + 1, abandonedArms);
    }

    public Origin cancelled() {
        return sentBy("", 0);
    }

    public Origin abandoned() {
        return new Origin("", 0, 0, 0, abandonedArms + 1);
    }
}
