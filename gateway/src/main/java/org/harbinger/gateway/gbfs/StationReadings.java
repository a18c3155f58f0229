package org.harbinger.gateway.gbfs;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Refusal;
import org.harbinger.gateway.JsonValues;
import org.harbinger.gateway.Unusable;
import org.harbinger.gateway.push.Uploader;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Turns each copy of {@code station_status} into readings. They are dated by the feed and never by the fetch, so a
 * frozen feed or a silent station grows old, however often it is fetched.
 */
final class StationReadings {
    /** A publisher's clock may be this far ahead. More is likely a wrong time zone, which would make old counts look fresh. */
    private static final long SKEW_MILLIS = 60_000;

    /** GBFS lets a feed be this far behind its stations. */
    private static final long FEED_LAG_MILLIS = 300_000;

    private static final long HOUR_MILLIS = 3_600_000;

    /** How far ahead a wrong time zone can put a new report. */
    private static final long LEAST_ZONE_MILLIS = HOUR_MILLIS / 2;

    private static final long MOST_ZONE_MILLIS = 14 * HOUR_MILLIS + SKEW_MILLIS;

    /**
     * What the feed says of a station.
     *
     * @param value NaN if it is closed
     */
    private record Statement(double value, long statedMillis) {}

    /** {@code copyMillis} is the time of the newest copy of the file that made the statement, and {@code reportMillis} that of the station's newest count. */
    private record Sent(Statement statement, long dateMillis, long copyMillis, long reportMillis) {}

    private final Map<String, Sent> lastSent = new HashMap<>();

    /** Each station's last report that was far ahead. It must not turn fresh when its time comes. */
    private final Map<String, Long> misdatedReports = new HashMap<>();

    private long misdatedMillis;

    /**
     * A station that has not changed gives the same reading again. That is harmless, and mends a cluster that lost it to a restore.
     *
     * @param sensorOf gives a station's sensor, or null to leave the station out
     * @param problems is told the name and flaw of each station that gives no reading
     */
    List<Uploader.Entry> read(
            FeedFile status,
            Map<String, JsonNode> stations,
            Function<String, @Nullable String> sensorOf,
            long nowMillis,
            BiConsumer<String, String> problems)
            throws FeedException {
        long updatedMillis = updatedMillis(status, stations.values(), nowMillis);
        noteMisdatedReports(stations, nowMillis);
        requireReportsInZone(status, stations, nowMillis);
        lastSent.keySet().retainAll(stations.keySet());
        List<Uploader.Entry> entries = new ArrayList<>();
        stations.forEach((id, station) -> {
            String sensor = sensorOf.apply(id);
            Sent last = lastSent.get(id);
            // A cache may serve an older copy after a newer one.
            if (sensor == null || (last != null && updatedMillis < last.copyMillis)) {
                return;
            }
            try {
                Statement statement = statementOf(id, station, updatedMillis, nowMillis);
                long lastReportMillis = last == null ? 0 : last.reportMillis;
                long reportMillis = Double.isNaN(statement.value) ? lastReportMillis : statement.statedMillis;
                if (reportMillis < lastReportMillis) {
                    return; // A new copy may come from a backend that lags.
                }
                long dateMillis = dateOf(statement, last, Math.min(updatedMillis, nowMillis));
                lastSent.put(id, new Sent(statement, dateMillis, updatedMillis, reportMillis));
                entries.add(
                        new Uploader.Entry(new PushedReading(sensor, statement.value, dateMillis), "Station " + id));
            } catch (Unusable why) {
                problems.accept("Station " + id, why.getMessage());
            } catch (Refusal why) {
                problems.accept("Station " + id, "names no sensor: its " + why.getMessage());
            }
        });
        return entries;
    }

    /** Some large feeds lack {@code last_updated}. Their newest report stands in for it. */
    private long updatedMillis(FeedFile status, Collection<JsonNode> stations, long nowMillis) throws FeedException {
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

    private void noteMisdatedReports(Map<String, JsonNode> stations, long nowMillis) {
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
    private void requireReportsInZone(FeedFile status, Map<String, JsonNode> stations, long nowMillis)
            throws FeedException {
        int future = 0;
        int plausible = 0;
        for (Map.Entry<String, JsonNode> station : stations.entrySet()) {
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

    /** A closure is the publisher's statement, and holds as of the file. A closed station itself has often been silent for weeks. */
    private Statement statementOf(String id, JsonNode station, long updatedMillis, long nowMillis) throws Unusable {
        if (!isOn(station, "is_installed") || !isOn(station, "is_renting")) {
            return new Statement(Double.NaN, updatedMillis);
        }
        String count = station.has("num_vehicles_available") ? "num_vehicles_available" : "num_bikes_available";
        double value = JsonValues.number(station.path(count));
        if (!Double.isFinite(value)) {
            throw new Unusable("has no number in " + count);
        }
        long reportedMillis =
                reportedMillis(station).orElseThrow(() -> new Unusable("has no time since 2000 in last_reported"));
        if (isMisdated(id, reportedMillis, nowMillis)) {
            throw new Unusable("has a last_reported in the future");
        }
        return new Statement(value, reportedMillis);
    }

    /**
     * A publisher can reopen a station, or take a reserved bike off its count, with no new report from it. The cluster would keep the
     * earlier statement, so the new one is dated just after that, if this makes it no more than a feed's usual lag younger.
     */
    private static long dateOf(Statement statement, @Nullable Sent last, long latestMillis) {
        long millis = Math.min(statement.statedMillis, latestMillis);
        if (last == null) {
            return millis;
        }
        if (last.statement.equals(statement)) {
            return last.dateMillis;
        }
        return last.dateMillis - millis <= FEED_LAG_MILLIS ? Math.max(millis, last.dateMillis + 1) : millis;
    }

    /** Version 1 has 1 and 0, and some publishers quote their flags or leave them out. */
    private static boolean isOn(JsonNode station, String name) throws Unusable {
        JsonNode member = station.path(name);
        return switch (member.isString() ? member.stringValue() : member.toString()) {
            case "true", "1" -> true;
            case "false", "0" -> false;
            case String _ when member.isMissingNode() -> true;
            default -> throw new Unusable("has neither true nor false in " + name);
        };
    }

    private static OptionalLong reportedMillis(JsonNode station) {
        return JsonValues.unixMillis(station.path("last_reported"));
    }
}
