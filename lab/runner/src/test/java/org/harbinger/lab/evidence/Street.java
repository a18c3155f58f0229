package org.harbinger.lab.evidence;

import java.nio.charset.StandardCharsets;
import java.util.List;
import org.harbinger.api.Answer;
import org.harbinger.api.Area;
import org.harbinger.api.Label;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Rows;

/** Ten docks on a street that runs north from (0, 0), dock n at n times 111 m, and an eleventh not yet registered. */
public final class Street implements Sensors {
    public static final Range AT_LEAST_5 = Range.atLeast(5);

    private final int readsPerDay;

    public Street() {
        this(0);
    }

    public Street(int readsPerDay) {
        this.readsPerDay = readsPerDay;
    }

    @Override
    public int readsPerDay(int sensor) {
        return readsPerDay;
    }

    /** One row of an answer. A {@code seq} of 0 means no reading. */
    public record Row(
            int sensor,
            Label label,
            double probability,
            long seq,
            double value,
            long verifiedUntilMillis,
            int ageSeconds) {
        public Row(int sensor, Label label, double probability, long seq, double value, long verifiedUntilMillis) {
            this(sensor, label, probability, seq, value, verifiedUntilMillis, 0);
        }

        public Row aged(int seconds) {
            return new Row(sensor, label, probability, seq, value, verifiedUntilMillis, seconds);
        }

        public Row as(Label other, double chance) {
            return new Row(sensor, other, chance, seq, value, verifiedUntilMillis, ageSeconds);
        }
    }

    public static Row predicted(int sensor) {
        return new Row(sensor, Label.PREDICTED_MATCH, 0.95, 0, 0, 0);
    }

    public static Row rejected(int sensor) {
        return new Row(sensor, Label.REJECTED, 0.05, 0, 0, 0);
    }

    public static Row unchecked(int sensor, double probability) {
        return new Row(sensor, Label.UNCHECKED, probability, 0, 0, 0);
    }

    public static Row showing(int sensor, long seq, double value) {
        return new Row(sensor, Label.PREDICTED_MATCH, 0.95, seq, value, 0);
    }

    public static Row verified(int sensor, long seq, double value, long untilMillis) {
        return new Row(sensor, Label.VERIFIED_MATCH, 0.99, seq, value, untilMillis);
    }

    /** Asks for docks with five bikes among the first {@code docks}. */
    public static Query first(int docks, Mode mode) {
        return Query.of("bike-dock", new Area.Circle(0, 0, 111.2 * docks - 50), AT_LEAST_5, mode);
    }

    public static PlannedQuery request(int client, Query query) {
        return new PlannedQuery(0, client, query, PlannedQuery.Origin.MIX, false, true);
    }

    public static Answer answer(boolean complete, Row... listed) {
        Rows rows = new Rows(listed.length);
        for (Row row : listed) {
            int at = rows.add(
                    ("d" + row.sensor()).getBytes(StandardCharsets.UTF_8), row.label(), (float) row.probability());
            rows.setReading(at, row.value(), row.seq(), 0);
            rows.setAgeSeconds(at, row.label() == Label.REJECTED ? Rows.NO_AGE : row.ageSeconds());
            rows.setVerifiedUntilNanos(at, row.verifiedUntilMillis() * 1_000_000);
        }
        return new Answer(rows.counts(), 0, rows, complete, List.of(), null, 0);
    }

    /** Client 0 asks, and has a complete answer 10 ms later. */
    public static QueryRecord exchange(Query query, long askedMillis, Row... listed) {
        return QueryRecord.of(request(0, query), askedMillis, answer(true, listed), askedMillis + 10);
    }

    @Override
    public int count() {
        return 11;
    }

    @Override
    public int initialCount() {
        return 10;
    }

    @Override
    public int indexOf(String id) {
        int sensor = Integer.parseInt(id.substring(1));
        return sensor < count() ? sensor : -1;
    }

    @Override
    public String id(int sensor) {
        return "d" + sensor;
    }

    @Override
    public String kind(int sensor) {
        return "bike-dock";
    }

    @Override
    public double lat(int sensor) {
        return sensor * 0.001;
    }

    @Override
    public double lon(int sensor) {
        return 0;
    }
}
