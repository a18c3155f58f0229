package org.harbinger.lab.check;

import java.util.Arrays;
import org.harbinger.lab.evidence.Contact;
import org.jspecify.annotations.Nullable;

/** The readings that sensors really took, by sensor and number, from the contact log. */
final class ReadingBook {
    /** Two hours of readings at the legal limit. No answer has cause to show one that so many others replaced. */
    private static final int MOST_KEPT = 64;

    private static final Contact[] NONE = {};

    private final Contact[][] readings;

    ReadingBook(int sensorCount) {
        readings = new Contact[sensorCount][];
        Arrays.fill(readings, NONE);
    }

    void add(Contact contact) {
        if (contact.answered()) {
            Contact[] old = readings[contact.sensor()];
            Contact[] kept = Arrays.copyOfRange(old, Math.max(0, old.length + 1 - MOST_KEPT), old.length + 1);
            kept[kept.length - 1] = contact;
            readings[contact.sensor()] = kept;
        }
    }

    @Nullable
    Contact find(int sensor, long seq) {
        Contact[] known = readings[sensor];
        for (int at = known.length - 1; at >= 0; at--) {
            if (known[at].seq() == seq) {
                return known[at];
            }
        }
        return null;
    }

    /** Whether an answer shows the value that the sensor read. The index may keep it in single precision. */
    static boolean agrees(Contact contact, double shownValue) {
        return (float) contact.value() == (float) shownValue;
    }
}
