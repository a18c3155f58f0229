package org.harbinger.lab.trial;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.HdrHistogram.Histogram;
import org.harbinger.api.WireNames;
import org.harbinger.field.scenario.Scenario;
import org.harbinger.field.world.Timeline;
import org.harbinger.field.world.World;
import org.harbinger.lab.evidence.FaultLog;
import org.harbinger.lab.evidence.Outcome;
import org.harbinger.lab.evidence.QueryRecord;
import org.harbinger.lab.evidence.Witness;
import org.harbinger.lab.load.QuerySender;
import org.harbinger.lab.load.Schedule;
import org.harbinger.lab.plain.Sending;
import org.harbinger.lab.report.Latency;
import org.harbinger.lab.report.QueryBook;
import org.harbinger.lab.speed.LoadUse;
import org.harbinger.lab.speed.Step;
import org.harbinger.lab.speed.ThreadMeter;
import org.harbinger.lab.speed.Use;
import org.harbinger.lab.traffic.Slot;
import org.harbinger.lab.traffic.Traffic;

/**
 * Takes the curve of latency against rate from running servers, ours or a peer's. It times a first minute at one
 * rate, holds that rate until the servers have stopped compiling, and then times each spell. It needs Linux.
 */
public final class Curve {
    private static final Path PROC = Path.of("/proc");
    private static final long FIRST_SECONDS = 60;
    private static final long WARMING_STEP_SECONDS = 5;
    private static final int MOST_WARMING_STEPS = 48;
    /** A new rate or form runs new code, so the compilers may start again. */
    private static final int MOST_TRIES = 3;

    private static final long REST_MILLIS = 500;
    /** For opening connections. It is not counted. */
    private static final long LEAD_IN_MILLIS = 2000;

    private static final long RISING_STEP_SECONDS = 15;
    private static final double RISE = 1.5;
    private static final int HALVINGS = 3;

    /**
     * All that was timed.
     *
     * @param warming the steps after the first minute, up to the first in which the servers were warm
     * @param spells every try of each
     */
    public record Result(Step firstMinute, List<Step> warming, List<Step> spells) {
        /** The highest rate at which warm servers kept the bounds. */
        Optional<Step> best() {
            return spells.stream()
                    .filter(step -> step.warm() && step.insideBounds())
                    .max(Comparator.comparingDouble(Step::perS));
        }

        String describe() {
            return best().map(step -> String.format(
                            Locale.ROOT,
                            "%,.0f queries a second in %s inside the latency bounds, at %,.0f a core-second",
                            step.perS(),
                            step.form(),
                            step.perCoreS()))
                    .orElse("no spell had warm servers inside the latency bounds");
        }
    }

    private final World world;
    private final HttpCluster usual;
    private final Timeline timeline;
    private final Supplier<List<Long>> pids;
    private final Consumer<String> progress;
    private Witness judge = new Witness() {};
    private double sampledPerSecond;

    /** {@code pids} gives the processes that serve. Their descendants count too. */
    public Curve(
            World world, HttpCluster http, Timeline timeline, Supplier<List<Long>> pids, Consumer<String> progress) {
        this.world = world;
        this.usual = http;
        this.timeline = timeline;
        this.pids = pids;
        this.progress = progress;
    }

    /** Passes the answers of a seeded sample of the clients to {@code witness}, so the promises are checked at every rate. */
    Curve judgedBy(Witness witness, double perSecond) {
        judge = witness;
        sampledPerSecond = perSecond;
        return this;
    }

    /** Warms up at {@code rate}. With {@code rising}, it searches after the spells for the highest rate inside the bounds. */
    public Result run(double rate, List<Spell> spells, boolean rising) {
        Step first = say("First minute: ", time(usual, rate, 0, FIRST_SECONDS));
        List<Step> warming = new ArrayList<>();
        do {
            warming.add(time(usual, rate, 0, WARMING_STEP_SECONDS));
        } while (!warming.getLast().warm() && warming.size() < MOST_WARMING_STEPS);
        say("After " + warming.size() * WARMING_STEP_SECONDS + " s more: ", warming.getLast());
        List<Step> steps = new ArrayList<>();
        spells.forEach(spell -> holdUntilWarm(spell, steps));
        if (rising) {
            rise(rate, steps);
        }
        return new Result(first, warming, steps);
    }

    /** Times one spell, warm or not. */
    Step hold(Spell spell) {
        Sending sending = spell.sentLike(usual.sending());
        try (HttpCluster other = sending.equals(usual.sending()) ? null : usual.sending(sending)) {
            return say("", time(other == null ? usual : other, spell.perS(), LEAD_IN_MILLIS, spell.seconds()));
        }
    }

    private Step holdUntilWarm(Spell spell, List<Step> steps) {
        int tries = 0;
        do {
            steps.add(hold(spell));
        } while (!steps.getLast().warm() && ++tries < MOST_TRIES);
        return steps.getLast();
    }

    /** Raises the rate by half until a step breaks the bounds, and then halves the gap three times. */
    private void rise(double firstRate, List<Step> steps) {
        double best = 0;
        double tooMuch = Double.POSITIVE_INFINITY;
        double rate = firstRate;
        for (int halvings = 0; halvings <= HALVINGS; halvings += Double.isFinite(tooMuch) ? 1 : 0) {
            if (holdUntilWarm(new Spell(rate, RISING_STEP_SECONDS, null), steps).insideBounds()) {
                best = rate;
            } else {
                tooMuch = rate;
            }
            rate = Math.rint(Double.isFinite(tooMuch) ? (best + tooMuch) / 2 : rate * RISE) + 1;
        }
    }

    private Step time(HttpCluster http, double rate, long leadInMillis, long seconds) {
        Schedule schedule = new Schedule(http, timeline);
        Scenario calm = Traffic.atRate(world.scenario(), rate).withEvents(List.of());
        long fromMillis = schedule.nowNanos() / 1_000_000 + REST_MILLIS;
        long countedMillis = fromMillis + leadInMillis;
        Traffic traffic = new Traffic(
                calm, world.city(), fromMillis, countedMillis + seconds * 1000, sampledPerSecond / rate, Slot.ONLY);
        Books books = new Books(timeline.unixMillis(countedMillis));
        CompletableFuture<Void> sent = QuerySender.send(schedule, traffic, books);

        http.await(schedule.at(countedMillis));
        long beganNanos = System.nanoTime();
        List<ThreadMeter> meters = new ArrayList<>();
        pids.get().forEach(pid -> meters.add(new ThreadMeter(PROC, pid, true)));
        meters.add(new ThreadMeter(PROC, ProcessHandle.current().pid(), false));
        long firstBytes = http.tally().answerBytes();
        long firstWithoutConnection = http.tally().withoutConnection();
        long nanos = 0;
        for (int second = 1; second <= seconds; second++) {
            http.await(schedule.at(countedMillis + second * 1000L));
            nanos = System.nanoTime() - beganNanos;
            meters.forEach(ThreadMeter::sample);
        }
        long bytes = http.tally().answerBytes() - firstBytes;
        long withoutConnection = http.tally().withoutConnection() - firstWithoutConnection;
        http.await(sent);

        List<Use> uses = new ArrayList<>();
        for (ThreadMeter meter : meters) {
            uses.add(meter.use(nanos));
        }
        LoadUse load = LoadUse.of(uses.removeLast(), rate, Latency.ofMicros(books.late), withoutConnection);
        String form =
                http.sending().gzip() ? "gzip" : WireNames.of(http.sending().format());
        return Step.of(rate, form, seconds, books.queries, bytes, uses, load);
    }

    private Step say(String prefix, Step step) {
        progress.accept(prefix + step.describe());
        return step;
    }

    /** Takes down the requests of one step that were due after its lead-in. */
    private final class Books implements Witness {
        final QueryBook queries = new QueryBook(new FaultLog());
        final Histogram late = Latency.newHistogram();
        private final long fromUnixMillis;

        Books(long fromUnixMillis) {
            this.fromUnixMillis = fromUnixMillis;
        }

        @Override
        public void left(long plannedMillis, long lateMicros) {
            if (plannedMillis >= fromUnixMillis) {
                late.recordValue(lateMicros);
            }
        }

        @Override
        public void outcome(Outcome outcome) {
            if (outcome.plannedMillis() >= fromUnixMillis) {
                queries.add(outcome);
            }
        }

        @Override
        public void exchange(QueryRecord exchange) {
            judge.exchange(exchange);
        }
    }
}
