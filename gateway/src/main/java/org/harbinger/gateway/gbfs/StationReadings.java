package org.harbinger.gateway.gbfs;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.harbinger.api.Kind;
import org.harbinger.api.Names;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Refusal;
import org.harbinger.api.StationCounts.Count;
import org.harbinger.gateway.JsonValues;
import org.harbinger.gateway.Unusable;
import org.harbinger.gateway.push.Uploader;
import org.jspecify.annotations.Nullable;

/**
 * Turns each copy of {@code station_status} into the readings of one count. They are dated by the feed and never by the fetch, so a
 * frozen feed or a silent station grows old, however often it is fetched.
 *
 * <p>Each copy states every station again, as of that copy. The cluster keeps the latest statement, so nothing here must outlast a restart.
 * A station for which a newer copy gives no usable count gets a line with no value, which leaves it unchecked until it is stated again.
 */
final class StationReadings {
    /** A publisher's clock may be this far ahead. More is likely a wrong time zone, which would make old counts look fresh. */
    private static final long SKEW_MILLIS = 60_000;

    /** GBFS lets a feed be this far behind its stations. */
    private static final long FEED_LAG_MILLIS = 300_000;

    private static final long HOUR_MILLIS = 3_600_000;

    /** The cluster would refuse the whole line of an older report, and with it a reopening. */
    private static final long OLDEST_REPORT_MILLIS = 1_000L * Kind.LONGEST_MAX_AGE_SECONDS - HOUR_MILLIS;

    /** How far ahead a wrong time zone can put a new report. */
    private static final long LEAST_ZONE_MILLIS = HOUR_MILLIS / 2;

    private static final long MOST_ZONE_MILLIS = 14 * HOUR_MILLIS + SKEW_MILLIS;

    /** A station that has left is doubted in each copy for this long, in case a restore brings its count back. */
    private static final long MISSED_MILLIS = HOUR_MILLIS;

    /**
     * What the feed says of a station.
     *
     * @param value NaN if it is closed
     */
    private record Statement(double value, long statedMillis) {}

    /** {@code copyMillis} is the time of the newest copy of the file that made the statement, and {@code reportMillis} that of the station's newest count. */
    private record Sent(
            String sensor, Statement statement, long dateMillis, long copyMillis, long reportMillis, long asOfMillis) {
        /** Takes this back. The line is no later than it must be, so that the next usable copy overrules it. */
        Uploader.Entry doubt(String id, long copyAsOfMillis) {
            return StationReadings.doubt(id, sensor, Math.max(copyAsOfMillis, asOfMillis + 1));
        }
    }

    private final Counter counter;
    private final Map<String, Sent> lastSent = new HashMap<>();

    /** Each station's last report that was far ahead. It must not turn fresh when its time comes. */
    private final Map<String, Long> misdatedReports = new HashMap<>();

    private long misdatedMillis;
    private long lastUpdatedMillis;
    private long absenceMillis;
    private long statedThroughMillis;

    /** The reports in the last copy that were later than its {@code last_updated}. */
    private Map<String, Long> reportsAfterUpdate = Map.of();

    /** The newest report that has come while {@code last_updated} stood still. */
    private long provenMillis;

    StationReadings(Counter counter) {
        this.counter = counter;
    }

    Count count() {
        return counter.count();
    }

    /**
     * A station that has not changed gives the same reading again. That is harmless, and mends a cluster that lost it to a restore.
     *
     * @param sensorOf gives a station's sensor, or null to leave the station out
     * @param problems is told the name and flaw of each station that gives no reading
     */
    List<Uploader.Entry> read(
            FeedFile status,
            Map<String, Station> stations,
            Function<String, @Nullable String> sensorOf,
            long nowMillis,
            BiConsumer<String, String> problems)
            throws FeedException {
        long statedMillis = updatedMillis(status, stations.values(), nowMillis);
        noteMisdatedReports(stations, nowMillis);
        requireReportsInZone(status, stations, nowMillis);
        long updatedMillis = copyMillis(statedMillis, stations, nowMillis, problems);
        long latestMillis = Math.min(updatedMillis, nowMillis);
        // Of two copies with one time, the one that was fetched later wins.
        long asOfMillis = latestMillis + (nowMillis - latestMillis) / 1000;
        // A cache may serve an older copy after a newer one. Without last_updated, one that has lost its newest report
        // looks like that.
        boolean isDated = status.lastUpdatedMillis().isPresent();
        statedThroughMillis = latestMillis;
        absenceMillis = isDated ? asOfMillis : nowMillis;
        List<Uploader.Entry> entries = new ArrayList<>();
        lastSent.entrySet().removeIf(sent -> {
            String id = sent.getKey();
            boolean isListed = stations.containsKey(id);
            if ((isListed && sensorOf.apply(id) != null) || (isDated && updatedMillis < sent.getValue().copyMillis)) {
                return false;
            }
            entries.add(sent.getValue().doubt(id, asOfMillis));
            return isListed
                    || latestMillis > sent.getValue().copyMillis + MISSED_MILLIS
                    || lastSent.size() > FeedFile.MOST_STATIONS;
        });
        stations.forEach((id, station) -> {
            String sensor = sensorOf.apply(id);
            Sent last = lastSent.get(id);
            boolean isOlder = last != null && updatedMillis < last.copyMillis;
            if (sensor == null || (isDated && isOlder)) {
                return;
            }
            try {
                Names.requireId("id", sensor);
                Statement statement = statementOf(id, station, last, updatedMillis, nowMillis);
                if (last != null && isOlder) {
                    if (Double.compare(statement.value, last.statement.value) != 0) {
                        entries.add(last.doubt(id, asOfMillis));
                    }
                    return;
                }
                long reportMillis =
                        Double.isNaN(statement.value) ? (last == null ? 0 : last.reportMillis) : statement.statedMillis;
                long dateMillis = dateOf(statement, last, latestMillis);
                lastSent.put(id, new Sent(sensor, statement, dateMillis, updatedMillis, reportMillis, asOfMillis));
                entries.add(new Uploader.Entry(
                        new PushedReading(sensor, statement.value, dateMillis)
                                .asOf(asOfMillis)
                                .reopening(),
                        "Station " + id));
            } catch (Unusable why) {
                problems.accept("Station " + id, why.getMessage());
                entries.add(last == null ? doubt(id, sensor, asOfMillis) : last.doubt(id, asOfMillis));
            } catch (Refusal why) {
                problems.accept("Station " + id, "names no sensor: its " + why.getMessage());
            }
        });
        return entries;
    }

    /** For when the publisher gives something that is no usable copy at all. */
    List<Uploader.Entry> doubtAll() {
        return lastSent.entrySet().stream()
                .map(sent -> sent.getValue().doubt(sent.getKey(), 0))
                .toList();
    }

    /** A time after the last line of any station that the last usable copy lacks, or 0 if there was no such copy. */
    long absenceMillis() {
        return absenceMillis;
    }

    /** When the last usable copy was made, or 0. */
    long statedThroughMillis() {
        return statedThroughMillis;
    }

    static Uploader.Entry doubt(String id, String sensor, long asOfMillis) {
        return new Uploader.Entry(PushedReading.reopened(sensor, asOfMillis), "Station " + id);
    }

    private Statement statementOf(String id, Station station, @Nullable Sent last, long updatedMillis, long nowMillis)
            throws Unusable {
        if (!counter.isOpen(station)) {
            // A closure is the publisher's statement. The station itself has often been silent for weeks.
            return new Statement(Double.NaN, updatedMillis);
        }
        Statement count = countOf(id, station, nowMillis);
        if (last == null || count.statedMillis >= last.reportMillis) {
            return count;
        }
        // A backend that lags looks the same as a station whose clock has gone back.
        if (count.value != last.statement.value) {
            throw new Unusable("has a last_reported that has gone back");
        }
        return last.statement;
    }

    /** Some large feeds lack {@code last_updated}. Their newest report stands in for it. */
    private long updatedMillis(FeedFile status, Collection<Station> stations, long nowMillis) throws FeedException {
        long millis = status.lastUpdatedMillis()
                .orElseGet(() -> stations.stream()
                        .flatMapToLong(station -> reportedMillis(station).stream())
                        .filter(reported -> reported <= nowMillis + SKEW_MILLIS)
                        .max()
                        .orElse(0));
        if (millis == 0 && !stations.isEmpty()) {
            throw new FeedException(status.url(), "has no usable time in last_updated or any last_reported");
        }
        // A copy that was once from the future must not turn fresh when its time comes.
        if (millis > nowMillis + SKEW_MILLIS || (millis != 0 && millis == misdatedMillis)) {
            misdatedMillis = millis;
            throw new FeedException(
                    status.url(),
                    "has a last_updated in the future; check the publisher's time zone, and this machine's clock");
        }
        return millis;
    }

    /** When a copy was made. A {@code last_updated} that stands still while reports come in is wrong, and those stand in for it. */
    private long copyMillis(
            long statedMillis, Map<String, Station> stations, long nowMillis, BiConsumer<String, String> problems) {
        Map<String, Long> reports = new HashMap<>();
        stations.forEach((id, station) -> reportedMillis(station).stream()
                .filter(millis -> millis > statedMillis)
                .forEach(millis -> reports.put(id, millis)));
        long newestMillis = 0;
        for (Map.Entry<String, Long> report : reports.entrySet()) {
            if (!isMisdated(report.getKey(), report.getValue(), nowMillis)) {
                newestMillis = Math.max(newestMillis, report.getValue());
                if (statedMillis == lastUpdatedMillis
                        && !reportsAfterUpdate.entrySet().contains(report)) {
                    provenMillis = Math.max(provenMillis, report.getValue());
                }
            }
        }
        lastUpdatedMillis = statedMillis;
        reportsAfterUpdate = reports;
        long millis = Math.max(statedMillis, Math.min(provenMillis, newestMillis));
        if (newestMillis > millis + FEED_LAG_MILLIS) {
            problems.accept(
                    FeedFile.STATUS,
                    "has a last_updated over five minutes before a last_reported, so such counts are dated by last_updated");
        }
        return millis;
    }

    private void noteMisdatedReports(Map<String, Station> stations, long nowMillis) {
        misdatedReports.keySet().retainAll(stations.keySet());
        stations.forEach((id, station) -> {
            long millis = reportedMillis(station).orElse(0);
            if (millis > nowMillis + LEAST_ZONE_MILLIS) {
                misdatedReports.put(id, millis);
            }
        });
    }

    private boolean isMisdated(String id, long reportedMillis, long nowMillis) {
        return reportedMillis > nowMillis + SKEW_MILLIS || reportedMillis == misdatedReports.getOrDefault(id, -1L);
    }

    /**
     * In a zone east of the true one, live stations report from the future, and those that look current have been silent for hours. A
     * quiet station that has given a reading counts against that, so that a few wrong clocks are no majority at night.
     */
    private void requireReportsInZone(FeedFile status, Map<String, Station> stations, long nowMillis)
            throws FeedException {
        int future = 0;
        int plausible = 0;
        for (Map.Entry<String, Station> station : stations.entrySet()) {
            String id = station.getKey();
            long millis = reportedMillis(station.getValue()).orElse(0);
            if (millis > nowMillis + SKEW_MILLIS && millis <= nowMillis + MOST_ZONE_MILLIS) {
                future++;
            } else if (!isMisdated(id, millis, nowMillis)
                    && (millis >= nowMillis - HOUR_MILLIS || lastSent.containsKey(id))) {
                plausible++;
            }
        }
        if (future > 1 && future > plausible) {
            throw new FeedException(
                    status.url(),
                    "has a last_reported in the future for most live stations; check the publisher's time zone, and this machine's clock");
        }
    }

    private Statement countOf(String id, Station station, long nowMillis) throws Unusable {
        double value = counter.valueAt(station);
        long reportedMillis =
                reportedMillis(station).orElseThrow(() -> new Unusable("has no time since 2000 in last_reported"));
        if (isMisdated(id, reportedMillis, nowMillis)) {
            throw new Unusable("has a last_reported in the future");
        }
        if (reportedMillis < nowMillis - OLDEST_REPORT_MILLIS) {
            throw new Unusable("has a last_reported of a year ago or more");
        }
        return new Statement(value, reportedMillis);
    }

    /** No later than its copy. A repeat keeps its date, unless a wrong {@code last_updated} had held that far back. */
    private static long dateOf(Statement statement, @Nullable Sent last, long latestMillis) {
        return last != null
                        && last.statement.equals(statement)
                        && statement.statedMillis - last.dateMillis <= FEED_LAG_MILLIS
                ? last.dateMillis
                : Math.min(statement.statedMillis, latestMillis);
    }

    private static OptionalLong reportedMillis(Station station) {
        return JsonValues.unixMillis(station.path("last_reported"));
    }
}
