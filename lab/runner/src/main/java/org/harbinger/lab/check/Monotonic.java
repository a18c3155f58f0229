package org.harbinger.lab.check;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.harbinger.api.Rows;
import org.harbinger.lab.evidence.LoggedContact;
import org.harbinger.lab.evidence.ReceivedPage;
import org.harbinger.lab.evidence.Sensors;
import org.jspecify.annotations.Nullable;

/**
 * For one client, a sensor's number never falls from one answer to any that was asked for after it arrived. Each
 * number and value shown is in the contact log or is an uplink's, and in that log a higher number is a later contact.
 */
final class Monotonic {
    /** One client's marks. A request may overlap the answer that set the highest, so the one before is kept too. */
    private record Marks(Int2LongMap highest, Int2LongMap previous) {}

    private final Findings findings = new Findings();
    private final Sensors sensors;
    private final ReadingBook readings;
    private final Int2ObjectOpenHashMap<Marks> clients = new Int2ObjectOpenHashMap<>();
    private final @Nullable LoggedContact[] lastProbes;

    // There are millions of marks and few distinct numbers, so a mark is a number's index here, and a time.
    private final LongArrayList seqs = LongArrayList.of(0);
    private final Long2IntOpenHashMap seqIndexes = new Long2IntOpenHashMap();
    private final long originMillis;

    Monotonic(Sensors sensors, ReadingBook readings, long originMillis) {
        this.sensors = sensors;
        this.readings = readings;
        this.originMillis = originMillis;
        lastProbes = new LoggedContact[sensors.count()];
    }

    void check(LoggedContact contact) {
        LoggedContact last = lastProbes[contact.sensor()];
        long laterByMillis = last == null ? 0 : contact.timeMillis() - last.timeMillis();
        if (laterByMillis >= 0) {
            lastProbes[contact.sensor()] = contact;
        }
        if (last != null
                && (contact.seq() == last.seq() || Long.signum(contact.seq() - last.seq()) * laterByMillis < 0)) {
            findings.violation(() -> sensors.id(contact.sensor()) + " got probe #" + contact.seq() + " at "
                    + contact.timeMillis() + ", " + laterByMillis + " ms after #" + last.seq());
        }
    }

    /** Checks the readings of a page against the contact log. */
    void checkReadings(ReceivedPage page, int[] indexes) {
        Rows rows = page.answer().rows();
        for (int row = 0; row < indexes.length; row++) {
            if (indexes[row] >= 0 && rows.hasReading(row)) {
                LoggedContact contact =
                        readings.behind(indexes[row], rows.seq(row), rows.value(row), page.receivedMillis());
                if (contact == null || !ReadingBook.agrees(contact, rows.value(row))) {
                    String shown = rows.id(row) + " shows " + rows.reading(row);
                    findings.violation(() -> shown + " at " + page.sentMillis() + ", and the log has " + contact);
                }
            }
        }
    }

    /** When the contact with some number was made; 0 if there was none, as for an uplink. */
    long contactMillis(int sensor, long seq) {
        LoggedContact contact = readings.find(sensor, seq);
        return contact == null ? 0 : contact.timeMillis();
    }

    /** Checks a page against the client's marks, and raises them. */
    void checkOrder(int client, ReceivedPage page, int[] indexes) {
        Marks marks =
                clients.computeIfAbsent(client, _ -> new Marks(new Int2LongOpenHashMap(), new Int2LongOpenHashMap()));
        Rows rows = page.answer().rows();
        for (int row = 0; row < indexes.length; row++) {
            int sensor = indexes[row];
            long seq = rows.seq(row);
            if (sensor < 0 || seq == 0) {
                continue;
            }
            long highest = marks.highest().get(sensor);
            long binding =
                    arrivedBefore(highest, page) ? highest : marks.previous().get(sensor);
            if (binding != 0 && arrivedBefore(binding, page)) {
                findings.countCase();
                if (seq < seqOf(binding)) {
                    findings.violation(() -> "client " + client + " saw " + sensors.id(sensor) + " go from #"
                            + seqOf(binding) + " back to #" + seq + " at " + page.receivedMillis());
                }
            }
            if (seq > seqOf(highest)) {
                marks.highest().put(sensor, mark(seq, page.receivedMillis()));
                if (highest != 0) {
                    marks.previous().put(sensor, highest);
                }
            }
        }
    }

    private long mark(long seq, long receivedMillis) {
        int index = seqIndexes.computeIfAbsent(seq, _ -> {
            seqs.add(seq);
            return seqs.size() - 1;
        });
        return (long) index << 32 | Integer.toUnsignedLong(Math.toIntExact(receivedMillis - originMillis));
    }

    private long seqOf(long mark) {
        return seqs.getLong((int) (mark >>> 32));
    }

    private boolean arrivedBefore(long mark, ReceivedPage page) {
        return originMillis + (int) mark < page.askedMillis();
    }

    Verdict verdict() {
        return findings.verdict();
    }
}
