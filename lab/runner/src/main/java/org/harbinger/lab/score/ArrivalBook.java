package org.harbinger.lab.score;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.harbinger.api.LaterTime;
import org.harbinger.api.Query;
import org.harbinger.lab.evidence.QueryRecord;
import org.harbinger.lab.evidence.RecentContacts;

/** Judges the answers about a later time against the true values then, for each kind and lead. Not thread-safe. */
final class ArrivalBook {
    private record Key(String kind, int leadSeconds) {}

    private final class Sums {
        final KindBook chances = new KindBook(sensorCount);
        double squaredErrors;
        double lastValueErrors;
        double compared;

        ArrivalScore score(Key key) {
            Score.OfKind score = chances.score();
            return new ArrivalScore(
                    key.kind(),
                    key.leadSeconds(),
                    Objects.requireNonNull(score.calibration().get(Score.Period.WHOLE_RUN)),
                    score.tail(),
                    new Share(squaredErrors, compared),
                    new Share(lastValueErrors, compared));
        }
    }

    private final GroundTruth truth;
    private final RecentContacts contacts;
    private final int sensorCount;
    private final long startMillis;
    private final Map<Key, Sums> all = new HashMap<>();

    ArrivalBook(GroundTruth truth, RecentContacts contacts, int sensorCount, long startMillis) {
        this.truth = truth;
        this.contacts = contacts;
        this.sensorCount = sensorCount;
        this.startMillis = startMillis;
    }

    /** The time is taken from the lab's own clock, and not from what the answer says. */
    void add(QueryRecord exchange, LaterTime later, Statement statement) {
        Query query = exchange.request().query();
        long atMillis = later.resolve(exchange.askedMillis());
        Sums sums = all.computeIfAbsent(
                new Key(query.kind(), (int) ((atMillis - exchange.askedMillis()) / 1000)), _ -> new Sums());
        int[] nextCases = sums.chances.nextCases(query.range());
        for (int entry = 0; entry < statement.size(); entry++) {
            int sensor = statement.sensor(entry);
            float chance = statement.probability(entry);
            if (Float.isNaN(chance)
                    || !KindBook.takeCase(nextCases, sensor, statement.sentMillis(entry) - startMillis)) {
                continue;
            }
            double value = truth.value(sensor, atMillis);
            if (Double.isNaN(value) || truth.isJumping(sensor, atMillis)) {
                continue;
            }
            boolean matched = query.range().contains(value);
            sums.chances.calibrate(Score.Period.WHOLE_RUN, chance, matched);
            sums.chances.addForecast(chance, matched);
            if (!Double.isNaN(contacts.lastValue(sensor))) {
                double error = matched ? 1.0 - chance : chance;
                sums.squaredErrors += error * error;
                sums.lastValueErrors += query.range().contains(contacts.lastValue(sensor)) == matched ? 0 : 1;
                sums.compared++;
            }
        }
    }

    List<ArrivalScore> scores() {
        return ArrivalScore.pooled(
                all.entrySet().stream().map(each -> each.getValue().score(each.getKey())),
                ArrivalScore.BY_KIND_AND_LEAD);
    }
}
