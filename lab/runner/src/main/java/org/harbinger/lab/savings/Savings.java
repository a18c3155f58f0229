package org.harbinger.lab.savings;

import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.harbinger.api.Kind;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.core.forecast.model.Fitter;
import org.harbinger.core.forecast.model.History;
import org.harbinger.core.search.Scope;

/** Replays the last part of a fleet's history at several levels of demand, and scores Harbinger and plain polling on the same searches. */
public final class Savings {
    private static final long HOUR_MILLIS = 3_600_000;
    private static final long STEP_MILLIS = 1_000;
    private static final long LONGEST_POLL_SECONDS = 86_400;

    /** Scoring costs far more than answering, and more searches than this would change no figure. */
    private static final double SCORED_SEARCHES = 50_000;

    /** Each poller in the sweep is this much slower than the one before. */
    private static final double SWEEP = 1.15;

    /**
     * The user's choices.
     *
     * @param pollSeconds how often the sensors are polled today
     * @param radiusMeters 0 to choose one
     */
    public record Question(
            Range range, long pollSeconds, long radiusMeters, List<Double> searchesPerHour, Fitter.Effort effort) {}

    /** The contacts for each sensor, and the mistakes, of one way of answering. */
    public record Result(double contactsPerHour, Mistakes mistakes) {}

    /**
     * One level of demand.
     *
     * @param contactsPerHour Harbinger's, for each sensor
     * @param whenAsked of reading each sensor that a search lists
     * @param pollers from the quickest to the slowest, with {@code present} among them
     */
    public record Outcome(
            double searchesPerHour,
            double contactsPerHour,
            Mistakes mistakes,
            Result whenAsked,
            Poller present,
            List<Poller> pollers) {
        /** The slowest poller that is wrong no more often than Harbinger, or else the quickest of all. */
        public Poller equal() {
            return pollers.stream()
                    .filter(poller -> poller.mistakes().wrong() <= mistakes.wrong())
                    .max(Comparator.comparingLong(Poller::periodSeconds))
                    .orElse(pollers.getFirst());
        }

        /** A difference of one step in the sweep is no saving. */
        public boolean isPollingAsGood() {
            return equal().mistakes().wrong() <= mistakes.wrong()
                    && equal().contactsPerHour() <= SWEEP * contactsPerHour;
        }
    }

    /** Is told how far a stage has come, by one thread at a time. {@code total} is 0 if it is unknown. */
    public interface Progress {
        void at(String stage, long done, long total);
    }

    private final Fleet fleet;
    private final Question question;
    private final Searches searches;

    public Savings(Fleet fleet, Question question) {
        this.fleet = fleet;
        this.question = question;
        this.searches = new Searches(fleet, question.range, question.radiusMeters);
    }

    Fleet fleet() {
        return fleet;
    }

    Question question() {
        return question;
    }

    long radiusMeters() {
        return searches.radiusMeters();
    }

    /** The setting that asks for answers as good as the present ones, as far as a sensor's budget allows. */
    long qualityPollSeconds() {
        return Math.clamp(question.pollSeconds, Kind.FASTEST_POLL_SECONDS, LONGEST_POLL_SECONDS);
    }

    /** The same input gives the same outcomes. */
    public List<Outcome> run(Progress progress) {
        progress.at("Training on sensors:", fleet.sensors().size(), 0);
        LoneShard.Models models = train();
        long hours = question.searchesPerHour.size() * ((fleet.endMillis() - fleet.splitMillis()) / HOUR_MILLIS);
        AtomicLong done = new AtomicLong();
        Runnable afterEachHour = () -> {
            synchronized (done) {
                progress.at("Replaying hour", done.incrementAndGet(), hours);
            }
        };
        return question.searchesPerHour.parallelStream()
                .map(perHour -> replay(models, perHour, afterEachHour))
                .toList();
    }

    private LoneShard.Models train() {
        long splitMillis = fleet.splitMillis();
        List<History> histories = fleet.sensors().parallelStream()
                .map(recording -> fleet.sampling().interpret(recording.until(splitMillis)))
                .toList();
        Fitter fitter = Fitter.train(fleet.kind(), histories, question.effort, 1);
        return new LoneShard.Models(
                fitter.kindModel(),
                histories.parallelStream().map(fitter::fitSensor).toList());
    }

    /** The first hour is not counted, since the planner must first learn the demand. */
    private Outcome replay(LoneShard.Models models, double perHour, Runnable afterEachHour) {
        SplittableRandom random = new SplittableRandom(1);
        LoneShard shard = new LoneShard(fleet, models, qualityPollSeconds(), random.split());
        long splitMillis = fleet.splitMillis();
        long lengthMillis = fleet.endMillis() - splitMillis;
        double countedHours = (double) (lengthMillis - HOUR_MILLIS) / HOUR_MILLIS;
        Mistakes ours = new Mistakes();
        OnDemand onDemand = new OnDemand(fleet, new SplittableRandom(2));
        Mistakes ofOnDemand = new Mistakes();
        List<Poller> pollers = pollers();
        long onDemandWarmUp = 0;
        long warmUpContacts = 0;
        double dueMillis = 0;
        for (long millis = STEP_MILLIS; millis <= lengthMillis; millis += STEP_MILLIS) {
            shard.planAt(splitMillis + millis);
            for (; dueMillis <= (double) millis; dueMillis += random.nextExponential() * HOUR_MILLIS / perHour) {
                Query query = searches.next(random);
                Scope answer = shard.answer(query);
                onDemand.read(answer, splitMillis + millis);
                if (millis > HOUR_MILLIS && random.nextDouble(perHour * countedHours) < SCORED_SEARCHES) {
                    score(shard, query, answer, splitMillis + millis, ours, onDemand, ofOnDemand, pollers);
                }
            }
            warmUpContacts = millis <= HOUR_MILLIS ? shard.contacts() : warmUpContacts;
            onDemandWarmUp = millis <= HOUR_MILLIS ? onDemand.contacts() : onDemandWarmUp;
            if (millis % HOUR_MILLIS == 0) {
                afterEachHour.run();
            }
        }
        Poller present = pollers.stream()
                .filter(poller -> poller.periodSeconds() == question.pollSeconds)
                .findAny()
                .orElseThrow();
        double sensorHours = countedHours * fleet.sensors().size();
        Result whenAsked = new Result((double) (onDemand.contacts() - onDemandWarmUp) / sensorHours, ofOnDemand);
        return new Outcome(
                perHour, (double) (shard.contacts() - warmUpContacts) / sensorHours, ours, whenAsked, present, pollers);
    }

    private List<Poller> pollers() {
        LongStream sweep = DoubleStream.iterate(
                        30, seconds -> seconds < LONGEST_POLL_SECONDS, seconds -> seconds * SWEEP)
                .mapToLong(seconds -> Math.round(seconds / 5) * 5);
        return LongStream.concat(sweep, LongStream.of(question.pollSeconds, LONGEST_POLL_SECONDS))
                .distinct()
                .sorted()
                .mapToObj(seconds -> new Poller(seconds, new Mistakes()))
                .toList();
    }

    /** A sensor that is silent has no true value, and counts for neither side. An unchecked one counts by its likelier side. */
    private void score(
            LoneShard shard,
            Query query,
            Scope answer,
            long nowMillis,
            Mistakes ours,
            OnDemand onDemand,
            Mistakes ofOnDemand,
            List<Poller> pollers) {
        int[] known = IntStream.range(0, answer.size())
                .filter(row ->
                        !Double.isNaN(fleet.sensors().get(answer.slots()[row]).value(nowMillis)))
                .toArray();
        double weight = 1.0 / known.length;
        for (int row : known) {
            int slot = answer.slots()[row];
            float probability = answer.probabilities()[row];
            Recording recording = fleet.sensors().get(slot);
            boolean matching = question.range.contains(recording.value(nowMillis));
            ours.add(weight, matching, probability > 0.5f, shard.isUnchecked(query, slot, probability));
            ofOnDemand.add(weight, matching, question.range.contains(onDemand.value(slot)), false);
            for (Poller poller : pollers) {
                poller.mistakes()
                        .add(
                                weight,
                                matching,
                                question.range.contains(poller.value(slot, recording, nowMillis)),
                                false);
            }
        }
    }
}
