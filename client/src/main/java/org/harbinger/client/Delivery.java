package org.harbinger.client;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.function.LongSupplier;
import org.harbinger.api.Answer;
import org.harbinger.api.Label;
import org.harbinger.api.Query;
import org.harbinger.api.Reading;
import org.harbinger.api.Rows;

/**
 * The two promises that only a client can keep, for one user of answers. It has no clock or socket, and is not
 * thread-safe. Call {@link #begin} before a request leaves, and then {@link #deliver} or {@link #abandon}.
 *
 * <p><b>Freshness.</b> A verified row that ran out on the way is demoted.
 *
 * <p><b>Sequence numbers never go back.</b> Reads are linearizable, so a request that leaves after an answer arrived
 * sees all that the answer showed. Only a request that was already under way can bring something older. So an answer's
 * readings are remembered just until those requests end, and they replace any older ones that turn up. A reading belongs
 * to the kind and place that it was shown with, so a row that has or may have another shows no reading. Requests that do
 * not overlap cost nothing. If the memory fills, the oldest readings are forgotten, and the requests that needed them
 * show no reading that cannot be proved current.
 */
public final class Delivery {
    /** About 45 MB. */
    private static final int MAX_REMEMBERED = 250_000;

    /** {@code lastTicket} is the last request that began before this reading was shown. */
    private record Shown(Reading reading, boolean verified, String kind, double lat, double lon, long lastTicket) {
        /** False if either answer left out the place, which then reads as NaN. */
        boolean belongsTo(Query query, Rows rows, int row) {
            return !kind.equals(Query.ANY_KIND)
                    && kind.equals(query.kind())
                    && lat == rows.lat(row)
                    && lon == rows.lon(row);
        }
    }

    private long maxRemembered;
    private final LinkedHashSet<Long> underWay = new LinkedHashSet<>(4);
    /** By sensor, in the order of {@code lastTicket}. */
    private LinkedHashMap<String, Shown> shown = new LinkedHashMap<>();

    private long lastTicket;
    private long forgottenThroughTicket;

    public Delivery() {
        this(MAX_REMEMBERED);
    }

    Delivery(int maxRemembered) {
        this.maxRemembered = maxRemembered;
    }

    /** Returns the ticket of a request that is about to leave. */
    public long begin() {
        underWay.add(++lastTicket);
        return lastTicket;
    }

    /** Ends a request, and returns its answer as the user may see it now. Changes the rows in place. */
    public Answer deliver(long ticket, Query query, Answer answer, LongSupplier monotonicNanos) {
        keepRising(ticket, query, answer.rows(), monotonicNanos);
        abandon(ticket);
        return answer.demoteExpired(query, monotonicNanos.getAsLong());
    }

    /** Makes room for the readings of one more watch, or of one fewer. */
    void addWatches(int change) {
        maxRemembered += (long) change * Query.MAX_LIMIT;
    }

    /** Whether a request has lasted so long that readings which it needs have been forgotten. A watch then starts again. */
    boolean hasOutlived(long ticket) {
        return ticket <= forgottenThroughTicket;
    }

    /** As {@link #deliver}, for one event of a watch. Its request stays under way. */
    void deliverEvent(long ticket, Query query, Rows rows, LongSupplier monotonicNanos) {
        keepRising(ticket, query, rows, monotonicNanos);
        forgetOldest();
    }

    private void keepRising(long ticket, Query query, Rows rows, LongSupplier monotonicNanos) {
        if (underWay.size() > 1 || !shown.isEmpty() || ticket <= forgottenThroughTicket) {
            long nowNanos = monotonicNanos.getAsLong();
            for (int row = 0; row < rows.size(); row++) {
                if (rows.hasReading(row)) {
                    keepRising(ticket, query, rows, row, nowNanos);
                }
            }
        }
    }

    /** Ends a request that failed. */
    public void abandon(long ticket) {
        underWay.remove(ticket);
        forgetOldest();
    }

    private void forgetOldest() {
        if (underWay.isEmpty()) {
            if (!shown.isEmpty()) {
                shown = new LinkedHashMap<>(); // clear() would keep the table
            }
            return;
        }
        long oldestTicket = underWay.iterator().next();
        for (Iterator<Shown> oldestFirst = shown.values().iterator(); oldestFirst.hasNext(); ) {
            long neededThrough = oldestFirst.next().lastTicket();
            if (neededThrough >= oldestTicket && shown.size() <= maxRemembered) {
                break;
            }
            forgottenThroughTicket = neededThrough;
            oldestFirst.remove();
        }
    }

    private void keepRising(long ticket, Query query, Rows rows, int row, long nowNanos) {
        String id = rows.id(row);
        Shown before = shown.get(id);
        if (before == null && ticket <= forgottenThroughTicket) {
            withholdReading(rows, row, nowNanos);
        } else if (before == null || before.reading().seq() < rows.seq(row)) {
            Reading reading = new Reading(rows.value(row), rows.seq(row), rows.takenAtMillis(row));
            boolean verified = rows.label(row) == Label.VERIFIED_MATCH;
            shown.remove(id);
            shown.put(id, new Shown(reading, verified, query.kind(), rows.lat(row), rows.lon(row), lastTicket));
        } else if (before.reading().seq() > rows.seq(row) && !before.belongsTo(query, rows, row)) {
            withholdReading(rows, row, nowNanos);
        } else if (before.reading().seq() > rows.seq(row)) {
            // A later reading that verified is younger, so it lasts at least as long. Any other may be a push.
            Reading later = before.reading();
            rows.setReading(row, later.value(), later.seq(), later.takenAtMillis());
            if (!before.verified() || !query.hasOneRange() || !query.range().contains(later.value())) {
                rows.setVerifiedUntilNanos(row, nowNanos);
            }
        }
    }

    private static void withholdReading(Rows rows, int row, long nowNanos) {
        rows.setReading(row, 0, 0, 0);
        rows.setVerifiedUntilNanos(row, nowNanos);
    }
}
