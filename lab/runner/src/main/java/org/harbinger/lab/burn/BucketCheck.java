package org.harbinger.lab.burn;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.harbinger.lab.evidence.LoggedContact;

/**
 * Holds each sensor's probes to the bucket behind the hourly limit: three at once, then one an interval.
 *
 * <p>The hourly count alone is a blunt check under faults. An outage costs a sensor more reads than a forgotten ledger
 * gives it, so the hour stays under 30. The bucket shows the extra read as it is made.
 */
final class BucketCheck {
    /** The ledger's 130 s, less room for fast clocks. 31 contacts at this pace still span more than an hour. */
    private static final long INTERVAL_MILLIS = 129_000;

    private static final int PROBES_AT_ONCE = 3;
    private static final int MOST_EXAMPLES = 2;

    private final Map<Integer, Long> fullAtMillis = new HashMap<>();
    private final List<String> overdrafts = new ArrayList<>();

    /** Takes each sensor's contacts in order of time. */
    void check(LoggedContact contact) {
        long mostDebtMillis = (PROBES_AT_ONCE - 1) * INTERVAL_MILLIS;
        long nowMillis = contact.timeMillis();
        long debtMillis = Math.max(0, fullAtMillis.getOrDefault(contact.sensor(), nowMillis) - nowMillis);
        fullAtMillis.put(contact.sensor(), nowMillis + debtMillis + INTERVAL_MILLIS);
        if (debtMillis > mostDebtMillis && overdrafts.size() < MOST_EXAMPLES) {
            overdrafts.add("budget: sensor " + contact.sensor() + " was contacted " + (debtMillis - mostDebtMillis)
                    + " ms too soon at " + nowMillis);
        }
    }

    /** The first few contacts that a bucket could not pay for. */
    List<String> overdrafts() {
        return overdrafts;
    }
}
