package org.harbinger.lab.check;

import java.util.BitSet;
import org.harbinger.lab.evidence.LoggedContact;
import org.harbinger.lab.evidence.RecentContacts;
import org.harbinger.lab.evidence.Sensors;

/** No sensor is contacted more than 30 times in any hour: contact i + 30 is at least 3,600 s after contact i.
 * One with a weak battery is held to its own lower number. */
final class Budget {

    private static final int PRESSED = 25;

    private final Findings findings = new Findings();
    private final Sensors sensors;
    private final RecentContacts recent;
    private final BitSet pressed = new BitSet();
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
