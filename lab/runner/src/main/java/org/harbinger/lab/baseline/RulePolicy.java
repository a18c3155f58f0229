package org.harbinger.lab.baseline;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.harbinger.api.Label;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Sensor;
import org.harbinger.core.search.SurestMatches;
import org.harbinger.lab.evidence.Geometry;
import org.harbinger.lab.harness.Policy;
import org.harbinger.lab.harness.PolicyAnswer;

/**
 * Answers queries by a {@link Rule}. A query that may wait does so while any sensor that it needs is being read, by
 * whichever query. A {@code top} query walks outward again as replies come in, since they move its k-th match.
 */
final class RulePolicy implements Policy {
    private static final long LOOK_AGAIN_MILLIS = 140;
    /** So small that a reading's age only breaks ties. */
    private static final double TIE_A_MILLI = 1e-14;

    private final Rule rule;
    private final Reader reader;
    private final Nearby nearby;
    private final AgeLimit age;
    private final boolean readsForAge;
    private final IntArrayList needed = new IntArrayList();
    /** For {@code any}, all the sensors within its reach. Were those never renewed, one that had been seen not to match would be lost for good. */
    private final IntArrayList walked = new IntArrayList();

    /** By id. It is filled at the first search by id. */
    private final Map<String, Integer> numbers = new HashMap<>();

    RulePolicy(Rule rule) {
        this.rule = rule;
        this.reader = rule.reader;
        this.age = new AgeLimit(reader);
        this.readsForAge = !rule.outrunsMaxAge(age.kindsMillis());
        this.nearby = new Nearby(reader.world().sensors());
    }

    @Override
    public void ask(Query query, PolicyAnswer reply) {
        if (rule.heedsQueries() || readsForAge || reply.isScored()) {
            Rule.Need need = need(query);
            rule.noteDemand(need);
            rule.readFor(need);
            if (readsForAge) {
                age.readFor(query.mode() == Mode.ANY ? new Rule.Need(query, walked, need.share()) : need);
            }
            answerOrWait(query, reply, rule.nowMillis() + query.waitMillis());
        } else {
            reply.send();
        }
    }

    @Override
    public void onOutcome(int sensor, double value) {
        reader.onOutcome(sensor, value);
        rule.onOutcome(sensor, value);
    }

    @Override
    public void onUplink(int sensor, double value, long takenMillis) {
        if (reader.onUplink(sensor, value, takenMillis)) {
            rule.onUplink(sensor, value, takenMillis);
        }
    }

    /** Expects {@link #needed} to hold this query's sensors. */
    private void answerOrWait(Query query, PolicyAnswer reply, long deadlineMillis) {
        boolean top = query.mode().isRanked();
        long leftMillis = deadlineMillis - rule.nowMillis();
        // The wait of a listing changes no read, so it matters only if the answer is scored.
        if (leftMillis > 0 && rule.readsForQueries() && (top || reply.isScored()) && isAnyInFlight()) {
            reader.world().after(Math.min(leftMillis, LOOK_AGAIN_MILLIS), () -> {
                Rule.Need need = need(query);
                if (top && rule.nowMillis() < deadlineMillis) {
                    rule.readFor(need);
                }
                answerOrWait(query, reply, deadlineMillis);
            });
            return;
        }
        long expiredMillis = age.expiredMillis(query);
        for (int i = 0; reply.isScored() && i < needed.size(); i++) {
            int sensor = needed.getInt(i);
            float probability = rule.probability(sensor, query.range());
            if (probability > 0.5f || !top) {
                reply.add(
                        sensor,
                        reader.isExpired(sensor, expiredMillis) ? Label.UNCHECKED : query.labelFor(probability),
                        probability);
            }
        }
        reply.send();
    }

    private Rule.Need need(Query query) {
        if (!query.sensors().isEmpty()) {
            if (numbers.isEmpty()) {
                reader.world().sensors().forEach(sensor -> numbers.put(sensor.id(), numbers.size()));
            }
            needed.clear();
            query.sensors()
                    .forEach(sensor -> needed.add(
                            Objects.requireNonNull(numbers.get(sensor.id())).intValue()));
            return new Rule.Need(query, needed, 1f / needed.size());
        }
        if (query.mode() == Mode.ANY) {
            return needOfAny(query);
        }
        if (query.mode() != Mode.TOP) {
            nearby.scope(query.area(), needed);
            return new Rule.Need(query, needed, 1f / Math.max(1, needed.size()));
        }
        needed.clear();
        nearby.walk(query.area(), new IntPredicate() {
            private int matches;

            @Override
            public boolean test(int sensor) {
                needed.add(sensor);
                matches += rule.probability(sensor, query.range()) > 0.5f ? 1 : 0;
                return matches < query.limit();
            }
        });
        return new Rule.Need(query, needed, 1f / query.limit());
    }

    /** Like the product, it needs only the surest matches within its reach. Of two last values, the newer is the surer. */
    private Rule.Need needOfAny(Query query) {
        IntArrayList matches = new IntArrayList();
        DoubleArrayList meters = new DoubleArrayList();
        walked.clear();
        nearby.walk(query.area(), sensor -> {
            Sensor place = reader.world().sensors().get(sensor);
            double outside = Geometry.metersOutside(query.area(), place.lat(), place.lon());
            if (matches.size() >= query.limit()
                    && outside > meters.getDouble(query.limit() - 1) + query.slackMeters()) {
                return false;
            }
            walked.add(sensor);
            if (rule.probability(sensor, query.range()) > 0.5f) {
                matches.add(sensor);
                meters.add(outside);
            }
            return matches.size() < SurestMatches.contenders(query);
        });
        needed.clear();
        if (matches.size() < query.limit()) {
            needed.addAll(walked);
        } else {
            IntToDoubleFunction sureness = i -> rule.probability(matches.getInt(i), query.range())
                    + TIE_A_MILLI * (double) (reader.readAtMillis(matches.getInt(i)) - rule.nowMillis());
            for (int i : SurestMatches.choose(
                    query, IntStream.range(0, matches.size()).toArray(), meters::getDouble, sureness)) {
                needed.add(matches.getInt(i));
            }
        }
        return new Rule.Need(query, needed, 1f / query.limit());
    }

    private boolean isAnyInFlight() {
        for (int i = 0; i < needed.size(); i++) {
            if (reader.isInFlight(needed.getInt(i))) {
                return true;
            }
        }
        return false;
    }
}
