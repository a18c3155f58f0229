package org.harbinger.lab.check;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.harbinger.lab.evidence.LoggedContact;
import org.harbinger.lab.evidence.RecentContacts;
import org.harbinger.lab.evidence.Sensors;

/** No sensor is contacted more than 30 times in any hour: contact i + 30 is at least 3,600 s after contact i.
 * One with a weak battery is held to its own lower number, and one with a daily limit to that in any 24 hours. */
final class Budget {

    private static final int PRESSED = 25;

    private final Findings findings = new Findings();
    private final Sensors sensors;
    private final RecentContacts recent;
    private final BitSet pressed = new BitSet();
    private final Map<Integer, List<Long>> pastDays = new HashMap<>();
    private int mostInAnyHour;

    Budget(Sensors sensors, RecentContacts recent) {
        this.sensors = sensors;
        this.recent = recent;
    }

    void check(LoggedContact contact) {
        findings.countCase();
        int inHour = recent.add(contact);
        mostInAnyHour = Math.max(mostInAnyHour, inHour);
        if (inHour >= PRESSED) {
            pressed.set(contact.sensor());
        }
        if (inHour > sensors.readsPerHour(contact.sensor())) {
            findings.violation(() -> sensors.id(contact.sensor()) + " had " + inHour + " contacts in the hour to "
                    + contact.timeMillis());
        }
        if (sensors.readsPerDay(contact.sensor()) > 0) {
            checkDay(contact);
        }
    }

    private void checkDay(LoggedContact contact) {
        List<Long> day = pastDays.computeIfAbsent(contact.sensor(), _ -> new ArrayList<>());
        day.removeIf(millis -> millis <= contact.timeMillis() - 24 * RecentContacts.HOUR_MILLIS);
        day.add(contact.timeMillis());
        int inDay = day.size();
        if (inDay > sensors.readsPerDay(contact.sensor())) {
            findings.violation(() ->
                    sensors.id(contact.sensor()) + " had " + inDay + " contacts in the day to " + contact.timeMillis());
        }
    }

    int mostInAnyHour() {
        return mostInAnyHour;
    }

    /** How many sensors reached 25 contacts in some hour. */
    int pressedSensors() {
        return pressed.cardinality();
    }

    Verdict verdict() {
        return findings.verdict();
    }
}
