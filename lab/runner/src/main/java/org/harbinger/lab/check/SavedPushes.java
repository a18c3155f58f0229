package org.harbinger.lab.check;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import org.harbinger.api.Label;
import org.harbinger.api.Reading;
import org.harbinger.api.Rows;
import org.harbinger.lab.evidence.ReceivedPage;
import org.harbinger.lab.evidence.Roster;

/**
 * An acknowledged push is not lost, and nothing older replaces it: no later answer rests on older evidence, shows another value for its
 * time, or verifies an earlier value that differs. One that waits behind a read must have its exact value in the model. A move may drop it, and a restore or a forced recovery may go back before it.
 */
final class SavedPushes {
    /** Servers' clocks may differ by 5 s, and an age is in whole seconds. */
    private static final long SLACK_MILLIS = 6_000;

    /** A server whose time is further than this from the others' goes by theirs. */
    private static final long AGREED_MILLIS = 2_000;

    private static final long MOVE_SLACK_MILLIS = 16_000;

    /** Only a forced recovery or a restore makes numbers leap this far. */
    private static final long LEAST_LEAP = 1 << 20;

    private record Saved(double value, long takenMillis, long acknowledgedMillis) {}

    private final Findings findings = new Findings();
    private final Int2ObjectMap<Saved> newest = new Int2ObjectOpenHashMap<>();
    private final Roster roster;
    private final Labels labels;
    private long highestSeq;
    private long restoredMillis = Long.MIN_VALUE;

    SavedPushes(Roster roster, Labels labels) {
        this.roster = roster;
        this.labels = labels;
    }

    void add(int sensor, double value, long takenMillis, long sentMillis, long acknowledgedMillis) {
        Saved known = newest.get(sensor);
        if (sentMillis > restoredMillis && (known == null || known.takenMillis < takenMillis)) {
            newest.put(sensor, new Saved(value, takenMillis, acknowledgedMillis));
        }
    }

    /** Only pushes that are sent after a restore's end count from now on. */
    void noteRestore(long endMillis) {
        newest.clear();
        restoredMillis = endMillis;
    }

    void check(ReceivedPage page, int[] sensors) {
        Rows rows = page.answer().rows();
        for (int row = 0; row < sensors.length && !newest.isEmpty(); row++) {
            if (rows.seq(row) >= highestSeq + LEAST_LEAP) {
                noteRestore(Math.max(restoredMillis, page.receivedMillis()));
            }
            highestSeq = Math.max(highestSeq, rows.seq(row));
            Saved saved = newest.get(sensors[row]);
            if (saved != null
                    && rows.hasReading(row)
                    && rows.ageSeconds(row) != Rows.NO_AGE
                    && binds(saved, sensors[row], page)) {
                findings.countCase();
                long ageMillis = 1000L * rows.ageSeconds(row);
                if (ageMillis > page.receivedMillis() - saved.takenMillis + SLACK_MILLIS
                        || contradicts(rows, row, saved)) {
                    String shown = rows.id(row) + " shows " + rows.reading(row) + " with age_s " + ageMillis / 1000;
                    findings.violation(() -> shown + " at " + page.receivedMillis() + ", after the push " + saved);
                }
            }
        }
    }

    void checkWaiting(int sensor, double pushedValue, double heldValue) {
        findings.countCase();
        if ((float) heldValue != (float) pushedValue) {
            findings.violation(
                    () -> "sensor " + sensor + " has " + heldValue + " waiting, after a push of " + pushedValue);
        }
    }

    private static boolean contradicts(Rows rows, int row, Saved saved) {
        Reading shown = requireNonNull(rows.reading(row));
        boolean verifiesEarlier =
                rows.label(row) == Label.VERIFIED_MATCH && shown.takenAtMillis() < saved.takenMillis - AGREED_MILLIS;
        return (verifiesEarlier || (shown.takenAtMillis() == saved.takenMillis && rows.label(row) != Label.UNCHECKED))
                && (float) shown.value() != (float) saved.value;
    }

    private boolean binds(Saved saved, int sensor, ReceivedPage page) {
        // A wrong clock may have dated an earlier move in the future.
        long movedFromMillis = labels.hasSeenWrongClocks() ? 0 : saved.takenMillis - MOVE_SLACK_MILLIS;
        return saved.acknowledgedMillis < page.askedMillis()
                && !labels.isTimeUnknown(saved.takenMillis, page.receivedMillis())
                && !roster.isWrittenTo(sensor, movedFromMillis, page.receivedMillis());
    }

    Verdict verdict() {
        return findings.verdict();
    }
}
