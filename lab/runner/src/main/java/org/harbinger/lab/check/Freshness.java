package org.harbinger.lab.check;

import org.harbinger.api.Label;
import org.harbinger.api.Query;
import org.harbinger.api.Rows;
import org.harbinger.lab.evidence.Levels;
import org.harbinger.lab.evidence.LoggedContact;
import org.harbinger.lab.evidence.ReceivedPage;
import org.jspecify.annotations.Nullable;

/**
 * A verified match had a reading inside the range, taken at most five seconds before the answer was sent.
 *
 * <p>A client keeps the label for as long as the entry says that it lasts, so the reading must be young enough at
 * the end of that time too. That covers delivery through the client, however late. Age counts from the transmission,
 * which is no later than the reading.
 */
final class Freshness {
    private static final long LIMIT_MILLIS = 5000;
    /** The logs round their times to milliseconds. */
    private static final long ROUNDING_MILLIS = 2;

    private final Findings findings = new Findings();
    private final ReadingBook readings;
    private long lateArrivals;

    Freshness(ReadingBook readings) {
        this.readings = readings;
    }

    void check(Query query, ReceivedPage page, int[] sensors) {
        Rows rows = page.answer().rows();
        for (int row = 0; row < sensors.length; row++) {
            if (rows.label(row) == Label.VERIFIED_MATCH) {
                findings.countCase();
                LoggedContact contact = sensors[row] < 0 ? null : readings.find(sensors[row], rows.seq(row));
                String fault = faultIn(query, page, row, contact);
                if (fault != null) {
                    String entry = rows.id(row) + " #" + rows.seq(row);
                    findings.violation(() -> entry + ", verified at " + page.sentMillis() + ", " + fault);
                }
            }
        }
    }

    private @Nullable String faultIn(Query query, ReceivedPage page, int row, @Nullable LoggedContact contact) {
        double shown = page.answer().rows().value(row);
        if (contact == null) {
            return "is not in the contact log";
        }
        if (!ReadingBook.agrees(contact, shown) || !Levels.matches(query, contact.sensor(), contact.value())) {
            return "read " + contact.value() + " and shows " + shown + ", for " + query.range();
        }
        long ageMillis = page.sentMillis() - contact.timeMillis();
        if (ageMillis > LIMIT_MILLIS + ROUNDING_MILLIS) {
            return "was " + ageMillis + " ms old when sent";
        }
        long ageOnArrivalMillis = page.receivedMillis() - contact.timeMillis();
        lateArrivals += ageOnArrivalMillis > LIMIT_MILLIS ? 1 : 0;
        long lastsMillis = page.verifiedForMillis(row);
        if (lastsMillis > 0 && ageOnArrivalMillis + lastsMillis > LIMIT_MILLIS + ROUNDING_MILLIS) {
            return "stays verified in a client until it is " + (ageOnArrivalMillis + lastsMillis) + " ms old";
        }
        return null;
    }

    /** Entries that were fresh when sent and not when they arrived. Our clients demote them; plain HTTP shows them. */
    long lateArrivals() {
        return lateArrivals;
    }

    Verdict verdict() {
        return findings.verdict();
    }
}
