package org.harbinger.lab.check;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.harbinger.api.Kind;
import org.harbinger.api.Label;
import org.harbinger.api.LaterTime;
import org.harbinger.api.Query;
import org.harbinger.api.Rows;
import org.harbinger.lab.evidence.FaultLog;
import org.harbinger.lab.evidence.Levels;
import org.harbinger.lab.evidence.LoggedContact;
import org.harbinger.lab.evidence.ReceivedPage;
import org.harbinger.lab.evidence.Roster;
import org.jspecify.annotations.Nullable;

/**
 * No label is surer than its evidence. A predicted match or a rejection follows from its probability, and rests on an observation
 * no older than {@code max_age_s}, or on a silence that counts. {@code age_s} is that observation's age, and no forecast is sure against a reading of a moment ago.
 */
final class Labels {
    /** Servers' clocks may differ by 5 s, and {@code age_s} is rounded down. */
    private static final long SLACK_MILLIS = 6_000;
    /** A reading is dated from its charge, which its probe follows within this. */
    private static final long CHARGE_MILLIS = 5_000;
    /** A reading that was committed while its row was being made was sent no longer ago. */
    private static final long IN_FLIGHT_MILLIS = 15_000;

    private static final long FRESH_MILLIS = 5_000;
    private static final long MOMENT_MILLIS = 20_000;
    private static final double MOST_AGAINST_FRESH = 0.49;
    private static final double MOST_AGAINST_A_MOMENT = 0.89;
    /** The coarsest format's. */
    private static final double ROUNDING = 1e-4;

    /** A reading that an answer showed, so that every later answer knows it. Its date is the earliest that was implied. */
    private record Shown(long seq, long datedMillis, long receivedMillis) {}

    private final Findings findings = new Findings();
    private final Roster roster;
    private final ReadingBook readings;
    private final FaultLog faults;
    private final Map<String, Integer> maxAgeSeconds = new HashMap<>();
    private final NavigableMap<Long, Long> wrongClocks = new TreeMap<>();
    private final long historyEndMillis;
    private final @Nullable Shown[] shown;

    Labels(Roster roster, ReadingBook readings, FaultLog faults, List<Kind> kinds, long historyEndMillis) {
        kinds.forEach(kind -> maxAgeSeconds.put(kind.name(), kind.maxAgeSecondsAt(Kind.FASTEST_POLL_SECONDS)));
        this.roster = roster;
        this.readings = readings;
        this.faults = faults;
        this.historyEndMillis = historyEndMillis;
        shown = new Shown[roster.sensors().count()];
    }

    /** Nobody can tell the age of an observation that is dated in this stretch, or of any observation during it. Call it in order of time. */
    void noteWrongClocks(long fromMillis, long toMillis) {
        Map.Entry<Long, Long> last = wrongClocks.lastEntry();
        wrongClocks.put(last != null && fromMillis <= last.getValue() ? last.getKey() : fromMillis, toMillis);
    }

    /** Whether any server has kept a wrong time so far. */
    boolean hasSeenWrongClocks() {
        return !wrongClocks.isEmpty();
    }

    boolean isTimeUnknown(long fromMillis, long toMillis) {
        Map.Entry<Long, Long> stretch = wrongClocks.floorEntry(toMillis);
        return stretch != null && fromMillis <= stretch.getValue();
    }

    /** An answer names a later time exactly if it was asked about one. That is the time asked about, on every page. */
    void checkTime(Query query, List<ReceivedPage> pages) {
        for (ReceivedPage page : pages) {
            OptionalLong named = page.answer().forecastForMillis();
            if (!named.equals(pages.getFirst().answer().forecastForMillis())
                    || !isTimeAsked(named, query.later(), pages.getFirst())) {
                findings.violation(
                        () -> "a page asked for at " + page.askedMillis() + " is for " + named + ", in " + query);
            }
        }
    }

    private boolean isTimeAsked(OptionalLong named, @Nullable LaterTime later, ReceivedPage first) {
        if (later == null || !later.isRelative()) {
            return named.equals(later == null ? OptionalLong.empty() : OptionalLong.of(later.millis()));
        }
        long arrivedMillis = named.orElse(0) - later.millis();
        boolean inTime = arrivedMillis >= first.askedMillis() - SLACK_MILLIS
                && arrivedMillis <= first.receivedMillis() + SLACK_MILLIS;
        return named.isPresent() && (inTime || isTimeUnknown(first.askedMillis(), first.receivedMillis()));
    }

    /** Holds each row to what it says itself, and to the operator's setting. */
    void checkClaims(Query query, ReceivedPage page, int[] sensors) {
        for (int row = 0; row < sensors.length; row++) {
            if (sensors[row] >= 0) {
                findings.countCase();
                report(faultInClaim(query, page, row, sensors[row]), query, page, row);
            }
        }
    }

    /** Holds each row to the contact log. */
    void checkEvidence(Query query, ReceivedPage page, int[] sensors) {
        Rows rows = page.answer().rows();
        for (int row = 0; row < sensors.length; row++) {
            int sensor = sensors[row];
            if (sensor < 0) {
                continue;
            }
            report(faultInEvidence(query, page, row, sensor), query, page, row);
            Shown before = shown[sensor];
            if (rows.hasReading(row) && hasAge(rows, row) && (before == null || before.seq() < rows.seq(row))) {
                long datedMillis = page.askedMillis() - ageMillis(rows, row) - SLACK_MILLIS;
                shown[sensor] = new Shown(rows.seq(row), datedMillis, page.receivedMillis());
            }
        }
    }

    private @Nullable String faultInClaim(Query query, ReceivedPage page, int row, int sensor) {
        Rows rows = page.answer().rows();
        Label label = rows.label(row);
        float chance = rows.probability(row);
        if (chance < 0 || chance > 1 || !follows(label, chance, query)) {
            return "which its probability does not allow";
        }
        if (label != Label.UNCHECKED && !Levels.hasRange(query, sensor)) {
            return "though it has no bound of its own";
        }
        if (label == Label.VERIFIED_MATCH && query.later() != null) {
            return "though no reading can verify a later time";
        }
        boolean matches = label == Label.VERIFIED_MATCH || (label == Label.PREDICTED_MATCH && chance > 0);
        if (matches && !roster.mayBeInService(sensor, page.askedMillis(), page.receivedMillis())) {
            return "though it is out of service";
        }
        boolean tooOld = !hasAge(rows, row)
                || isTooOld(query, sensor, page.askedMillis(), page.receivedMillis(), ageMillis(rows, row));
        return label == Label.PREDICTED_MATCH && tooOld && !isExcused(page, row, sensor)
                ? "with no evidence within max_age_s"
                : null;
    }

    private static boolean follows(Label label, float chance, Query query) {
        return switch (label) {
            case PREDICTED_MATCH -> query.confidence() < 1 && chance >= query.confidence() - ROUNDING;
            case REJECTED -> query.rejectBelow() > 0 && chance < query.rejectBelow() + ROUNDING;
            case VERIFIED_MATCH, UNCHECKED -> true;
        };
    }

    private @Nullable String faultInEvidence(Query query, ReceivedPage page, int row, int sensor) {
        Rows rows = page.answer().rows();
        LoggedContact uplink = readings.lastUplink(sensor, page.receivedMillis());
        LoggedContact newest = ReadingBook.later(readings.newest(sensor, page.receivedMillis()), uplink);
        LoggedContact own = rows.hasReading(row)
                ? readings.behind(sensor, rows.seq(row), rows.value(row), page.receivedMillis())
                : null;
        boolean overtaken = newest != null && newest.timeMillis() > page.askedMillis() - IN_FLIGHT_MILLIS;
        // An uplink goes into the forecast while it may still wait to be shown.
        LoggedContact word = own == null || overtaken ? newest : ReadingBook.later(own, uplink);
        if (isTimeUnknown(page.askedMillis(), page.receivedMillis()) || isMisdated(word) || isMisdated(own)) {
            return null;
        }
        long leastAgeMillis =
                page.askedMillis() - Math.max(historyEndMillis, word == null ? Long.MIN_VALUE : word.timeMillis());
        if (hasAge(rows, row) && ageMillis(rows, row) < leastAgeMillis - SLACK_MILLIS) {
            return "though its last observation is " + leastAgeMillis + " ms old";
        }
        if (own != null
                && own.seq() == rows.seq(row)
                && hasAge(rows, row)
                && isAgedTooMuch(page, ageMillis(rows, row), own)) {
            return "though its reading is only " + (page.receivedMillis() - own.timeMillis()) + " ms old";
        }
        if (isExcused(page, row, sensor)) {
            return null;
        }
        if (own != null
                && own.equals(newest)
                && own.timeMillis() > historyEndMillis
                && hasAge(rows, row)
                && isTooSure(
                        query, sensor, page, rows.probability(row), rows.value(row), ageMillis(rows, row) + 1000)) {
            return "against its own reading of " + own.value() + " at " + own.timeMillis();
        }
        if (rows.label(row) != Label.PREDICTED_MATCH && rows.label(row) != Label.REJECTED) {
            return null;
        }
        if (isTooOld(query, sensor, page.askedMillis(), page.receivedMillis(), leastAgeMillis - SLACK_MILLIS)) {
            return "though its last observation is " + leastAgeMillis + " ms old, and past max_age_s";
        }
        return !rows.hasReading(row) && newest != null && defiesShown(query, page, rows.probability(row), newest)
                ? "against a reading of " + newest.value() + " at " + newest.timeMillis()
                : null;
    }

    /** Whether all of a sensor's evidence was past {@code max_age_s} throughout a stretch of time, so that no label could rest on it. */
    boolean hasOnlyOldEvidence(Query query, int sensor, long fromMillis, long toMillis) {
        LoggedContact newest =
                ReadingBook.later(readings.newest(sensor, toMillis), readings.lastUplink(sensor, toMillis));
        long takenMillis = Math.max(historyEndMillis, newest == null ? Long.MIN_VALUE : newest.timeMillis());
        return isTooOld(query, sensor, fromMillis, toMillis, fromMillis - takenMillis)
                && !isTimeUnknown(fromMillis, toMillis)
                && !isMisdated(newest)
                && !roster.mayBeOutOfService(sensor, fromMillis, toMillis);
    }

    private boolean isMisdated(@Nullable LoggedContact word) {
        return word != null && isTimeUnknown(word.timeMillis() - CHARGE_MILLIS, word.timeMillis());
    }

    /** A fault may delay a probe or cloud the time. Either makes evidence count as older. */
    private boolean isAgedTooMuch(ReceivedPage page, long ageMillis, LoggedContact reading) {
        return ageMillis > page.receivedMillis() - reading.timeMillis() + CHARGE_MILLIS + SLACK_MILLIS
                && !faults.overlaps(reading.timeMillis() - CHARGE_MILLIS, reading.timeMillis())
                && !faults.overlaps(page.askedMillis(), page.receivedMillis());
    }

    /** A rejection shows no reading, so it is held to the newest if an earlier answer has shown that. */
    private boolean defiesShown(Query query, ReceivedPage page, float chance, LoggedContact newest) {
        Shown known = shown[newest.sensor()];
        return known != null
                && known.seq() == newest.seq()
                && known.receivedMillis() < page.askedMillis()
                && known.datedMillis() > historyEndMillis
                && !roster.isWrittenTo(newest.sensor(), known.datedMillis(), page.receivedMillis())
                && isTooSure(
                        query,
                        newest.sensor(),
                        page,
                        chance,
                        newest.value(),
                        page.receivedMillis() - known.datedMillis());
    }

    private static boolean isTooSure(
            Query query, int sensor, ReceivedPage page, float chance, double value, long mostAgeNowMillis) {
        long leadMillis = page.answer().forecastForMillis().orElse(0) - page.askedMillis();
        long mostAgeMillis = mostAgeNowMillis + Math.max(0, leadMillis);
        double against = Levels.matches(query, sensor, value) ? 1 - chance : chance;
        return (mostAgeMillis <= FRESH_MILLIS && against > MOST_AGAINST_FRESH + ROUNDING)
                || (mostAgeMillis <= MOMENT_MILLIS && against > MOST_AGAINST_A_MOMENT + ROUNDING);
    }

    /** The operator's setting that a sensor is out of service needs no other evidence. */
    private boolean isExcused(ReceivedPage page, int row, int sensor) {
        return page.answer().rows().probability(row) == 0
                && roster.mayBeOutOfService(sensor, page.askedMillis(), page.receivedMillis());
    }

    /** A heartbeat stands in for the kind's limit, and never for the query's own. */
    private boolean isTooOld(Query query, int sensor, long fromMillis, long toMillis, long ageMillis) {
        return ageMillis > limitMillis(query)
                && (query.maxAgeSeconds() != null || !readings.mayVouch(sensor, fromMillis, toMillis, ageMillis));
    }

    private long limitMillis(Query query) {
        Integer ownSeconds = query.maxAgeSeconds();
        return 1000L * Objects.requireNonNull(ownSeconds == null ? maxAgeSeconds.get(query.kind()) : ownSeconds);
    }

    private static boolean hasAge(Rows rows, int row) {
        return rows.ageSeconds(row) != Rows.NO_AGE;
    }

    private static long ageMillis(Rows rows, int row) {
        return 1000L * rows.ageSeconds(row);
    }

    private void report(@Nullable String fault, Query query, ReceivedPage page, int row) {
        Rows rows = page.answer().rows();
        if (fault != null) {
            findings.violation(() -> rows.id(row) + " is " + rows.label(row) + " at " + rows.probability(row)
                    + (hasAge(rows, row) ? " with age_s " + rows.ageSeconds(row) : "") + ", " + fault + ", from "
                    + page.askedMillis() + " to " + page.receivedMillis() + ", in " + query);
        }
    }

    Verdict verdict() {
        return findings.verdict();
    }
}
