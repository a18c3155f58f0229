package org.harbinger.lab.check;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.harbinger.api.Answer;
import org.harbinger.api.Label;
import org.harbinger.api.Refusal;
import org.harbinger.api.Rows;
import org.harbinger.api.WatchEvent;
import org.harbinger.lab.evidence.FaultLog;
import org.harbinger.lab.evidence.Members;
import org.harbinger.lab.evidence.ReceivedPage;
import org.harbinger.lab.evidence.Roster;
import org.harbinger.lab.evidence.WatchRecord;
import org.jspecify.annotations.Nullable;

/**
 * Holds watches to the promises. The rows of each event are checked like a search's. Whenever a watch says that it is complete,
 * all that it has sent so far must add up to an answer that a recent search could have given.
 */
final class WatchCheck {
    /** A watch that says that it is complete has all that was saved this long before. */
    private static final long LAG_MILLIS = 2_000;

    /** The client notices this much silence. So a fault may hold an event up for as long. */
    private static final long SILENCE_MILLIS = 6_100;

    /** A label may outlast its evidence by 10 s, and servers' clocks may differ by 5 s. */
    private static final long AGEING_MILLIS = 15_000;

    /** What a watch last said of a sensor. */
    private record Said(Label label, boolean hasReading, long receivedMillis) {}

    /**
     * A reading that a search was the first to show. No watch had it before {@code earliestMillis}. The search may have looked at any moment
     * from {@code askedMillis}, so a slow one says nothing of what was saved before it was answered at {@code sentMillis}.
     */
    private record Shown(long seq, long askedMillis, long sentMillis, long earliestMillis, long receivedNanos) {
        static final Shown NOTHING = new Shown(0, 0, 0, 0, Long.MIN_VALUE);
    }

    /** What one watch has said so far. */
    private static final class View {
        final Map<Integer, Said> sensors = new TreeMap<>();
        final Map<Integer, Long> highestSeqs = new HashMap<>();
        long heardMillis;
        /** When it last became complete again. */
        long resumedMillis;

        // Neither is true before its first status.
        boolean complete;
        boolean blind;
    }

    private final Findings verified = new Findings();
    private final Findings omitted = new Findings();
    private final Findings backwards = new Findings();
    private final Roster roster;
    private final FaultLog faults;
    private final Labels labels;
    private final Monotonic monotonic;
    private final Map<Integer, View> views = new HashMap<>();

    /** For each sensor, its highest number so far, by when a search first showed that. Only the last few matter. */
    private final Map<Integer, TreeMap<Long, Shown>> shownSeqs = new HashMap<>();

    WatchCheck(Roster roster, FaultLog faults, Labels labels, Monotonic monotonic) {
        this.roster = roster;
        this.faults = faults;
        this.labels = labels;
        this.monotonic = monotonic;
    }

    /** Notes the readings of a search's page, which every watch must soon have too. */
    void noteShown(ReceivedPage page, int[] sensors) {
        Rows rows = page.answer().rows();
        for (int row = 0; !views.isEmpty() && row < sensors.length; row++) {
            TreeMap<Long, Shown> seqs =
                    shownSeqs.computeIfAbsent(sensors[row], _ -> new TreeMap<>(Map.of(0L, Shown.NOTHING)));
            Shown last = seqs.lastEntry().getValue();
            if (rows.seq(row) > last.seq() && sensors[row] >= 0) {
                long earliestMillis =
                        Math.max(last.askedMillis(), monotonic.contactMillis(sensors[row], rows.seq(row)));
                seqs.put(
                        page.receivedMillis(),
                        new Shown(
                                rows.seq(row),
                                page.askedMillis(),
                                page.sentMillis(),
                                earliestMillis,
                                page.receivedNanos()));
                seqs.headMap(seqs.floorKey(page.receivedMillis() - LAG_MILLIS - SILENCE_MILLIS))
                        .clear();
            }
        }
    }

    void check(WatchRecord record) {
        View view = views.computeIfAbsent(record.watch(), _ -> new View());
        if (view.complete && record.receivedMillis() - view.heardMillis > SILENCE_MILLIS) {
            report(
                    omitted,
                    "it has been silent since " + view.heardMillis + ", and its app took that for no change",
                    record);
        }
        view.heardMillis = record.receivedMillis();
        switch (record.event()) {
            case WatchEvent.Snapshot(Answer answer) -> takeRows(view, answer.rows(), record.openedMillis(), record);
            case WatchEvent.Change(Rows rows, List<String> left) -> {
                // A change may come from a search that a fault held up for any time. The next status then says so.
                takeRows(view, rows, isDisturbed(record) ? record.openedMillis() : sinceMillis(record), record);
                view.sensors
                        .keySet()
                        .removeIf(sensor -> left.contains(roster.sensors().id(sensor)));
            }
            case WatchEvent.Status status -> checkStatus(view, status, record);
            case WatchEvent.End(Refusal reason) -> report(omitted, "it gave up: " + reason.getMessage(), record);
        }
    }

    private void takeRows(View view, Rows rows, long sinceMillis, WatchRecord record) {
        long nowMillis = record.receivedMillis();
        int[] sensors = roster.resolve(rows);
        ReceivedPage page = new ReceivedPage(
                new Answer(rows.counts(), 0, rows, true, List.of(), null, nowMillis), sinceMillis, nowMillis, 0);
        monotonic.checkReadings(page, sensors);
        labels.checkClaims(record.query(), page, sensors);
        labels.checkEvidence(record.query(), page, sensors);
        for (int row = 0; row < sensors.length; row++) {
            view.sensors.put(sensors[row], new Said(rows.label(row), rows.hasReading(row), nowMillis));
            if (rows.label(row) == Label.VERIFIED_MATCH) {
                report(verified, rows.id(row) + " is called verified", record);
            }
            if (rows.hasReading(row)) {
                backwards.countCase();
                if (view.highestSeqs.merge(sensors[row], rows.seq(row), Math::max) > rows.seq(row)) {
                    report(backwards, rows.id(row) + " went back to #" + rows.seq(row), record);
                }
            }
        }
    }

    private void checkStatus(View view, WatchEvent.Status status, WatchRecord record) {
        if (view.blind && status.complete()) {
            view.resumedMillis = record.receivedMillis();
        }
        view.complete = status.complete();
        view.blind = !status.complete();
        if (!status.complete()) {
            if (!isDisturbed(record)) {
                report(omitted, "it is blind, though there is no fault", record);
            }
            return;
        }
        omitted.countCase();
        Members scope = roster.scope(
                record.query().kind(), record.query().area(), sinceMillis(record), record.receivedMillis());
        IntStream.of(scope.certain())
                .filter(sensor -> !view.sensors.containsKey(sensor))
                .forEach(sensor -> report(omitted, roster.sensors().id(sensor) + " is missing", record));
        Set<Integer> allowed = scope.all().boxed().collect(Collectors.toSet());
        view.sensors.forEach((sensor, said) -> {
            String fault = allowed.contains(sensor) ? staleness(sensor, said, view, record) : "is out of scope";
            if (fault != null) {
                report(
                        omitted,
                        (sensor < 0 ? "an unknown sensor" : roster.sensors().id(sensor)) + " " + fault,
                        record);
            }
        });
    }

    /** What the watch should have said of a sensor by now, and has not. */
    private @Nullable String staleness(int sensor, Said said, View view, WatchRecord record) {
        long highestSeq = view.highestSeqs.getOrDefault(sensor, 0L);
        TreeMap<Long, Shown> seqs = shownSeqs.get(sensor);
        Map.Entry<Long, Shown> due = seqs == null ? null : due(seqs, record);
        if (due != null
                && highestSeq < due.getValue().seq()
                && !mayLackReading(sensor, said, due.getValue(), view, record)) {
            return "is still at #" + highestSeq + " as " + said + ", though a search showed " + due.getValue();
        }
        long agedMillis = sinceMillis(record) - AGEING_MILLIS;
        boolean outlived = said.label() != Label.UNCHECKED
                && said.receivedMillis() < agedMillis
                && labels.hasOnlyOldEvidence(record.query(), sensor, agedMillis, record.receivedMillis());
        return outlived ? "is still " + said.label() + ", with no evidence within max_age_s" : null;
    }

    /** The last reading that the event must have. A search that ended just after the watch was opened is not earlier than it. */
    private Map.@Nullable Entry<Long, Shown> due(NavigableMap<Long, Shown> seqs, WatchRecord record) {
        Map.Entry<Long, Shown> due = seqs.floorEntry(sinceMillis(record));
        return due != null
                        && sinceMillis(record) == record.openedMillis()
                        && due.getValue().receivedNanos() > record.openedNanos()
                ? seqs.lowerEntry(record.openedMillis())
                : due;
    }

    /**
     * A move or a forced recovery drops a reading, from searches too. Any other fault may hide one only while it lasts. A rejected row
     * never shows its reading, but must have been sent since then, or confirmed by the snapshot of a client that started again.
     */
    private boolean mayLackReading(int sensor, Said said, Shown shown, View view, WatchRecord record) {
        if (said.hasReading()) {
            return false;
        }
        long nowMillis = record.receivedMillis();
        boolean isHidden = said.label() == Label.REJECTED
                ? Math.max(said.receivedMillis(), view.resumedMillis) >= shown.earliestMillis()
                : isDisturbed(record);
        return isHidden
                || faults.hasForcedRecovery(shown.sentMillis(), nowMillis)
                || roster.isWrittenTo(sensor, shown.sentMillis(), nowMillis);
    }

    /** The event shows all that was saved before this time. */
    private long sinceMillis(WatchRecord record) {
        long lagMillis = LAG_MILLIS + (isDisturbed(record) ? SILENCE_MILLIS : 0);
        return Math.max(record.openedMillis(), record.receivedMillis() - lagMillis);
    }

    private boolean isDisturbed(WatchRecord record) {
        return faults.overlaps(record.receivedMillis() - SILENCE_MILLIS, record.receivedMillis());
    }

    private static void report(Findings findings, String fault, WatchRecord record) {
        findings.violation(() -> "in watch " + record.watch() + " at " + record.receivedMillis() + ", " + fault
                + ", in " + record.query());
    }

    Verdict freshness() {
        return verified.verdict();
    }

    Verdict completeness() {
        return omitted.verdict();
    }

    Verdict monotonic() {
        return backwards.verdict();
    }
}
