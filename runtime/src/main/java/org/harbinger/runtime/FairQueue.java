package org.harbinger.runtime;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The one queue in which a loop's costly work waits. Confined to its loop, but for {@link Job#hold}, {@link #isBackedUp} and {@link #backlogNanos}.
 *
 * <p>Each app has a line for its small jobs and one for its large. The line that has used least of the loop's time goes
 * next (Goyal, Vin and Cheng, "Start-time fair queueing", 1996), in short turns between which the loop reads its
 * sockets. Nothing runs while the network has yet to carry what was sent before.
 *
 * <p>A {@link Burst} waits its turn. A line that stands without shrinking is an overload (after Nichols and Jacobson,
 * "Controlling queue delay", 2012), and until it has been calm again it takes only what it can start almost at once.
 * A job that has begun is never shed, since its work so far would be lost.
 */
public final class FairQueue {
    private static final Logger LOG = LoggerFactory.getLogger(FairQueue.class);
    private static final long TURN_NANOS = 1_000_000;
    /**
     * Refusals may take this many times as much of the loop as work does. A loop that falls behind with them makes every
     * caller late, those that it answers too.
     */
    private static final int SOCKET_SHARES = 2;

    /** One look takes in only so many sockets. After one in which this many requests were refused, more are probably waiting. */
    private static final int BUSY_LOOK_REFUSALS = NettyTransport.SOCKETS_A_LOOK / 2;

    private static final long LONGEST_TURN_NANOS = 16_000_000;
    /** What any step is charged, so that lines take turns on a clock that work does not move. */
    private static final long LEAST_STEP_NANOS = 5_000;

    /** A line whose first step has waited less is not standing. */
    private static final long SHORT_WAIT_NANOS = 20_000_000;

    /** Most of what the slowest 1% of searches may take. */
    private static final long BACKED_UP_WAIT_NANOS = 8_000_000;

    private static final long BACKED_UP_MEMORY_NANOS = 100_000_000;

    /** A line that has stood for this long is more than a pause's backlog, and counts as pressed for a while. */
    private static final long PRESSED_AFTER_NANOS = 100_000_000;

    private static final long PRESSED_FOR_NANOS = 1_000_000_000;

    /** A line that has run no step for this long has been held up, or its caller has. */
    private static final long PAUSE_NANOS = 100_000_000;
    /** A line that stands this soon afterwards may hold only what piled up meanwhile. */
    private static final long AFTER_PAUSE_NANOS = 500_000_000;

    /** Steps are costly when they take this many times what is usual in their line. */
    private static final double COSTLY_TIMES = 1.1;
    /** About how many steps the usual cost is a mean of, and how many the recent cost. */
    private static final int USUAL_STEPS = 4096;

    private static final int RECENT_STEPS = 256;

    /** A cold server's line would grow for longer than any caller waits, so it has only this much patience. */
    private static final long COLD_WAIT_NANOS = 300_000_000;

    /** The network counts as the limit for this long after it was last full. */
    private static final long NETWORK_BOUND_NANOS = 1_000_000_000;

    /** In an overload a line takes jobs that should start this soon. */
    private static final long OVERLOAD_WAIT_NANOS = 20_000_000;
    /** The network takes answers in bursts, and would idle between them with a shorter line. */
    private static final long NETWORK_OVERLOAD_WAIT_NANOS = 40_000_000;
    /** It sheds those that wait this long all the same. That should be rare, since it makes a refusal late. */
    private static final long OVERLOAD_TIMEOUT_NANOS = 50_000_000;

    /** An overload is over when nothing has been refused for this long. */
    private static final long CALM_NANOS = 750_000_000;

    private static final long NETWORK_CALM_NANOS = 4_000_000_000L;
    /** A step that gives way takes its place in line as if it had come this much later. */
    private static final long GIVING_WAY_NANOS = 20_000_000;

    private static final long PACE_PERIOD_NANOS = 100_000_000;
    private static final int FEWEST_ALLOWED_STEPS = 24;
    private static final int BEGUN_LINE_TIMES = 2;

    /** The answers that may be queued in a congested network: a tenth of a second of 100 Mbit/s. */
    private static final long WINDOW_BYTES = 1_000_000;

    private static final long WINDOW_LOOK_NANOS = 2_000_000;
    /** Of one line, those that wait for something else included. */
    private static final int MOST_JOBS = 16_384;
    /** Less is not counted: it is small beside what the request is charged for itself. */
    private static final int LEAST_COUNTED_BYTES = 2 << 10;

    /** A piece of a job. */
    public interface Step {
        void run();

        /** Called instead of {@link #run} if the job has been shed or closed. */
        void drop();

        /** {@link #run} has thrown, which ends this job and nothing else. */
        default void threw(RuntimeException bug) {
            LOG.error("A request failed", bug);
            drop();
        }
    }

    private record Queued(Job job, Step step, long sinceNanos) {}

    /** One line's steps, in the order in which they will run. */
    private static final class Steps {
        private final Deque<Queued> urgent = new ArrayDeque<>();
        private final Deque<Queued> givingWay = new ArrayDeque<>();

        void add(Queued step) {
            (step.job.givesWay ? givingWay : urgent).add(step);
        }

        Queued getFirst() {
            return next().getFirst();
        }

        Queued remove() {
            return next().remove();
        }

        int size() {
            return urgent.size() + givingWay.size();
        }

        boolean isEmpty() {
            return urgent.isEmpty() && givingWay.isEmpty();
        }

        private Deque<Queued> next() {
            if (urgent.isEmpty() || givingWay.isEmpty()) {
                return urgent.isEmpty() ? givingWay : urgent;
            }
            return urgent.getFirst().sinceNanos - givingWay.getFirst().sinceNanos > GIVING_WAY_NANOS
                    ? givingWay
                    : urgent;
        }
    }

    private final Loop loop;
    private final Clock clock;
    private final Uplink uplink;
    private final ByteBudget budget;
    /** By app. Only the operator makes apps, so it stays small. */
    private final Map<String, List<Line>> lines = new HashMap<>();

    private final List<Line> waiting = new ArrayList<>();
    private final Runnable turn = this::turn;
    private long leastUsedNanos;
    private long turnEndedNanos;
    /** Since when there has been work, and no turn. */
    private long waitingFromNanos;

    private long networkFullNanos;
    private volatile long backedUpUntilNanos;
    private volatile long backlogNanos;
    private volatile boolean cold;
    private int refusedInLook;
    private boolean turnDue;
    private boolean inStep;

    /** Its jobs may {@link Job#hold} what {@code budget} allows. */
    public FairQueue(Loop loop, Clock clock, Uplink uplink, ByteBudget budget) {
        this.loop = loop;
        this.clock = clock;
        this.uplink = uplink;
        this.budget = budget;
        this.backedUpUntilNanos = clock.monotonicNanos();
        this.networkFullNanos = clock.monotonicNanos() - NETWORK_BOUND_NANOS;
    }

    public Loop loop() {
        return loop;
    }

    public ByteBudget budget() {
        return budget;
    }

    /** Opens a job, or gives null if its line is overloaded. */
    public @Nullable Job admit(String app, boolean large) {
        return admit(app, large, false);
    }

    /** A job that another server has {@code begun} goes before new ones, since refusing it wastes that work too. */
    public @Nullable Job admit(String app, boolean large, boolean begun) {
        Line line = lineOf(app, large);
        return line.hasRoom(begun ? BEGUN_LINE_TIMES : 1, clock.monotonicNanos())
                ? new Job(line, budget.open(app, large ? ByteBudget.Share.LARGE : ByteBudget.Share.SMALL))
                : null;
    }

    /**
     * Opens a large job that is never refused or shed. It is for work that was admitted earlier and is repeated one job at a time,
     * and so slows down by itself in an overload.
     */
    public Job readmit(String app) {
        Job job = new Job(lineOf(app, true), budget.open(app, ByteBudget.Share.LARGE));
        job.line.coming--;
        job.begun = true;
        return job;
    }

    /** Whether even a small job would be refused, so that a request need not be read any further. It counts as refused. */
    public boolean turnsAway(String app) {
        return !lineOf(app, false).hasRoom(1, clock.monotonicNanos());
    }

    /** Whether a recent turn left work that had waited for long, so that other work should give way. Thread-safe. */
    public boolean isBackedUp() {
        return backedUpUntilNanos - clock.monotonicNanos() > 0;
    }

    /** About how long the steps would take that the last turn left waiting. Thread-safe. */
    public long backlogNanos() {
        return backlogNanos;
    }

    /**
     * While the server's code is still being compiled, a standing line is no burst. It then takes what it can start at once,
     * which is more with each second, and refuses the rest. Thread-safe.
     */
    public void setCold(boolean cold) {
        this.cold = cold;
    }

    /** Whether the caller runs inside a step, and so has had its turn. */
    public boolean inStep() {
        return inStep;
    }

    private Line lineOf(String app, boolean large) {
        List<Line> own = lines.get(app);
        if (own == null) {
            own = List.of(new Line(), new Line());
            lines.put(app, own);
        }
        return own.get(large ? 1 : 0);
    }

    /**
     * Takes a turn now, if work has waited for its share of the loop. Call it before each request is read: in a flood one
     * look at the sockets lasts so long that every job admitted during it would be shed, and nothing answered.
     */
    public void catchUp() {
        if (!inStep && isOwedTurn()) {
            work();
        }
    }

    private boolean isOwedTurn() {
        return !waiting.isEmpty() && clock.monotonicNanos() - waitingFromNanos >= SOCKET_SHARES * TURN_NANOS;
    }

    private void turn() {
        // A request that lies unread can be neither refused nor put before others, so the sockets get their full share.
        boolean socketsFirst = refusedInLook >= BUSY_LOOK_REFUSALS && !isOwedTurn();
        refusedInLook = 0;
        boolean networkFull = !socketsFirst && work();
        turnDue = !waiting.isEmpty();
        if (turnDue) {
            // A timer, unlike a queued task, runs after the loop has looked at its sockets.
            loop.schedule(networkFull ? WINDOW_LOOK_NANOS : 0, turn);
        }
    }

    /** Says whether it stopped because the network is full. */
    private boolean work() {
        long nowNanos = clock.monotonicNanos();
        long leftNanos = Math.clamp(
                turnEndedNanos == 0 ? 0 : (nowNanos - turnEndedNanos) / SOCKET_SHARES, TURN_NANOS, LONGEST_TURN_NANOS);
        boolean networkFull = false;
        while (leftNanos > 0 && !waiting.isEmpty()) {
            if (uplink.queuedBytes() >= WINDOW_BYTES) {
                networkFull = true;
                networkFullNanos = nowNanos;
                for (Line line : List.copyOf(waiting)) {
                    line.shed(nowNanos);
                }
                break;
            }
            Line line = leastUsed();
            line.runNext(nowNanos);
            long startedNanos = nowNanos;
            nowNanos = clock.monotonicNanos();
            long costNanos = Math.max(LEAST_STEP_NANOS, nowNanos - startedNanos);
            line.stepTook(costNanos);
            leftNanos -= costNanos;
        }
        turnEndedNanos = waiting.isEmpty() ? 0 : nowNanos;
        waitingFromNanos = nowNanos;
        if (!waiting.isEmpty() && waiting.getFirst().waitNanos(nowNanos) > BACKED_UP_WAIT_NANOS) {
            backedUpUntilNanos = nowNanos + BACKED_UP_MEMORY_NANOS;
        }
        publishBacklog();
        return networkFull;
    }

    private void publishBacklog() {
        long nanos = 0;
        for (Line line : waiting) {
            nanos += (long) line.workNanos();
        }
        backlogNanos = nanos;
    }

    private boolean isNetworkBound(long nowNanos) {
        return nowNanos - networkFullNanos < NETWORK_BOUND_NANOS;
    }

    private Line leastUsed() {
        Line least = waiting.getFirst();
        for (int i = 1; i < waiting.size(); i++) {
            least = waiting.get(i).usedNanos < least.usedNanos ? waiting.get(i) : least;
        }
        leastUsedNanos = least.usedNanos;
        return least;
    }

    private final class Line {
        private final Steps steps = new Steps();

        private long usedNanos;
        private int jobs;

        /** Null unless the line is standing. */
        private @Nullable Burst burst;
        /** The mean cost of a step while the line is not standing. */
        private double usualStepNanos;

        private int usualSteps;
        private double recentStepNanos;

        private long overloadedUntilNanos = clock.monotonicNanos();
        private long pacedFromNanos = overloadedUntilNanos;
        private long pressedUntilNanos = overloadedUntilNanos;
        private long ranNanos = overloadedUntilNanos;
        private long pauseEndedNanos = overloadedUntilNanos;
        private int stepsInPeriod;
        private int stepsInLastPeriod;

        /** Jobs lately admitted whose first step has yet to come. One look at the sockets can bring thousands. */
        private int coming;

        private long comingFromNanos = overloadedUntilNanos;

        boolean hasRoom(int times, long nowNanos) {
            long waitNanos = isNetworkBound(nowNanos) ? NETWORK_OVERLOAD_WAIT_NANOS : OVERLOAD_WAIT_NANOS;
            long allowed = Math.max(stepsInLastPeriod, stepsInPeriod) * waitNanos / PACE_PERIOD_NANOS;
            if (nowNanos - comingFromNanos >= OVERLOAD_TIMEOUT_NANOS) {
                comingFromNanos = nowNanos;
                coming = 0;
            }
            if (jobs < MOST_JOBS
                    && (!isOverloaded(nowNanos)
                            || steps.size() + coming < times * Math.max(FEWEST_ALLOWED_STEPS, allowed))) {
                return true;
            }
            noteOverload(nowNanos);
            refusedInLook++;
            return false;
        }

        void add(Queued step) {
            if (steps.isEmpty()) {
                // Time spent idle earns nothing.
                usedNanos = Math.max(usedNanos, leastUsedNanos);
                waitingFromNanos = waiting.isEmpty() ? step.sinceNanos : waitingFromNanos;
                waiting.add(this);
            }
            steps.add(step);
            coming = step.job.begun ? coming : Math.max(0, coming - 1);
        }

        void runNext(long nowNanos) {
            if (nowNanos - ranNanos > PAUSE_NANOS) {
                pauseEndedNanos = nowNanos;
            }
            ranNanos = nowNanos;
            shed(nowNanos);
            if (steps.isEmpty()) {
                return;
            }
            if (nowNanos - pacedFromNanos >= PACE_PERIOD_NANOS) {
                stepsInLastPeriod = (int) (stepsInPeriod * PACE_PERIOD_NANOS / (nowNanos - pacedFromNanos));
                stepsInPeriod = 0;
                pacedFromNanos = nowNanos;
            }
            stepsInPeriod++;
            Queued next = remove();
            next.job.begun = true;
            inStep = true;
            try {
                next.step.run();
            } catch (RuntimeException bug) {
                next.step.threw(bug);
                next.job.close();
            }
            inStep = false;
        }

        void stepTook(long costNanos) {
            usedNanos += costNanos;
            recentStepNanos += (costNanos - recentStepNanos) / RECENT_STEPS;
            if (burst == null) {
                usualSteps = Math.min(usualSteps + 1, USUAL_STEPS);
                usualStepNanos += (costNanos - usualStepNanos) / usualSteps;
            }
        }

        /** About how long its waiting steps would take. */
        double workNanos() {
            return steps.size() * recentStepNanos;
        }

        private void lookForOverload(long nowNanos) {
            long waitNanos = waitNanos(nowNanos);
            if (waitNanos <= SHORT_WAIT_NANOS) {
                burst = null;
                return;
            }
            if (burst == null) {
                burst = new Burst(nowNanos, waitNanos);
            }
            if (nowNanos - pauseEndedNanos < AFTER_PAUSE_NANOS) {
                burst.notePause();
            }
            if (burst.lastedNanos(nowNanos) > PRESSED_AFTER_NANOS) {
                notePressure(nowNanos);
            }
            burst.noteSize(jobs, steps.size(), workNanos(), nowNanos);
            if (recentStepNanos > COSTLY_TIMES * usualStepNanos && workNanos() < Burst.TIMEOUT_NANOS) {
                burst.noteCostlySteps(steps.getFirst().sinceNanos, nowNanos);
            }
            if (burst.isOverload(
                    jobs, steps.size(), waitNanos, cold ? COLD_WAIT_NANOS : Burst.TIMEOUT_NANOS, nowNanos)) {
                noteOverload(nowNanos);
            }
        }

        /** Drops the steps at the front that nobody wants, or that have waited too long. */
        void shed(long nowNanos) {
            lookForOverload(nowNanos);
            while (!steps.isEmpty()) {
                Job first = steps.getFirst().job;
                boolean late = isOverloaded(nowNanos) && !first.begun && waitNanos(nowNanos) > OVERLOAD_TIMEOUT_NANOS;
                if (!late && !first.closed) {
                    return;
                }
                first.close();
                remove().step.drop();
            }
        }

        private Queued remove() {
            Queued first = steps.remove();
            if (steps.isEmpty()) {
                waiting.remove(this);
                burst = null;
            }
            return first;
        }

        private long waitNanos(long nowNanos) {
            return steps.isEmpty() ? 0 : nowNanos - steps.getFirst().sinceNanos;
        }

        private void noteOverload(long nowNanos) {
            overloadedUntilNanos = nowNanos + (isNetworkBound(nowNanos) ? NETWORK_CALM_NANOS : CALM_NANOS);
            notePressure(nowNanos);
        }

        private void notePressure(long nowNanos) {
            if (!isNetworkBound(nowNanos)) {
                pressedUntilNanos = nowNanos + PRESSED_FOR_NANOS;
            }
        }

        private boolean isOverloaded(long nowNanos) {
            return overloadedUntilNanos - nowNanos > 0;
        }
    }

    /** One request's place. Close it when the request ends, or its caller leaves. */
    public final class Job {
        private final Line line;
        private boolean begun;
        private boolean givesWay;
        private volatile boolean closed;
        private final ByteBudget.Charge held;

        private Job(Line line, ByteBudget.Charge held) {
            this.held = held;
            this.line = line;
            line.jobs++;
            line.coming++;
        }

        public Loop loop() {
            return loop;
        }

        /** Runs or drops a step later, never inside this call. */
        public void queue(Step step) {
            line.add(new Queued(this, step, clock.monotonicNanos()));
            if (!turnDue) {
                turnDue = true;
                loop.execute(turn);
            }
        }

        /** Whether the steps that it queues from now on let others of their line go first, for a short while. */
        public void setGivesWay(boolean givesWay) {
            this.givesWay = givesWay;
        }

        /** Whether its line has lately had more work than the loop could do, so that it should leave out what it can. */
        public boolean isPressed() {
            return line.pressedUntilNanos - clock.monotonicNanos() > 0;
        }

        /** Charges the job's line for work that will be done outside any step. */
        public void charge(long nanos) {
            line.usedNanos += nanos;
        }

        /**
         * Counts memory until the job is closed. If this gives false, let go of it and fail the request. Any thread.
         */
        public boolean hold(long more) {
            return more < LEAST_COUNTED_BYTES || held.add(more);
        }

        /** Stops counting memory, as it was given to {@link #hold}. */
        public void release(long bytes) {
            held.force(bytes < LEAST_COUNTED_BYTES ? 0 : -bytes);
        }

        /** As much of this as it can be asked to hold, and still have three quarters left of what it could hold if it were alone. */
        public long affordable(long bytes) {
            return Math.max(0, Math.min(bytes, held.mostBytes() / 4 - held.bytes()));
        }

        /** The most that it could hold if it were alone. */
        public long mostBytes() {
            return held.mostBytes();
        }

        public boolean isClosed() {
            return closed;
        }

        public void close() {
            if (!closed) {
                closed = true;
                line.jobs--;
                held.close();
            }
        }
    }
}
